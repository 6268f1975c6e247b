/**
 * The programs of the benchmark on many machines (fleet/): its data generator, and an unsigned
 * stand-in for S3.
 *
 * <p>Each client machine runs an {@link io.sluice.bench.fleet.S3Gateway}, which stores nothing.
 * Objects lie in stripes on machines of their own, so that a large hot object loads all of those,
 * and the loss of a worker takes no object with it. The first of them also keeps the index.
 */
package io.sluice.bench.fleet;
