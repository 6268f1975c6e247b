/**
 * Assembles a node. {@link io.sluice.cluster.Node} is its logic, which runs on injected services,
 * and {@link io.sluice.cluster.ClusterNode} supplies real threads, sockets and disks.
 */
package io.sluice.cluster;
