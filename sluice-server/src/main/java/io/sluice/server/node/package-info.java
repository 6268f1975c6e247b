/** Assembles a node: the cluster's coordinator and worker, and the client ports. */
package io.sluice.server.node;
