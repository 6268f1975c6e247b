/** The disk tier: a log of checksummed records on the local disk of a worker. */
package io.sluice.storage.disk;
