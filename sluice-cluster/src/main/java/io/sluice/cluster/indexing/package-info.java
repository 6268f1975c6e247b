/** Runs the maintenance of a segment store on a cluster's coordinators and workers. */
package io.sluice.cluster.indexing;
