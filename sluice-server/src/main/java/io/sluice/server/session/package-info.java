/** Settings and running queries of a client, independent of its protocol. */
package io.sluice.server.session;
