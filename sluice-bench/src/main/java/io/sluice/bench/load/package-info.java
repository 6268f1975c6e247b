/** Load generation, latency statistics, and recording of answers for a later check. */
package io.sluice.bench.load;
