/** Framed, checksummed messages between nodes, over one connection per pair opened on demand. */
package io.sluice.runtime.transport;
