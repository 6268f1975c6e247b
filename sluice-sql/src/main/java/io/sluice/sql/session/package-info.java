/** What planning reads from, and asks of, a client's session. */
package io.sluice.sql.session;
