/**
 * Records what each client of a cluster sends and receives, and checks that history against the
 * guarantees. All times are those of {@link System#nanoTime}.
 */
package io.sluice.bench.history;
