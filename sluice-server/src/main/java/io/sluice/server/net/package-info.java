/** Socket plumbing that the PostgreSQL and HTTP protocols share. */
package io.sluice.server.net;
