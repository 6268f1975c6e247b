/** Bounded sums over the ended queries of a coordinator: by shape and tenant, and by time. */
package io.sluice.cluster.statistics;
