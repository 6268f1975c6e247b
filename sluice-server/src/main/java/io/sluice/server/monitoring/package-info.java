/** Metrics, the node's log and the query log. */
package io.sluice.server.monitoring;
