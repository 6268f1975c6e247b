/**
 * What a node offers to the client protocols. No method blocks, and every method is thread-safe.
 */
package io.sluice.cluster.api;
