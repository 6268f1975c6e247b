/** Runs the phases of the production benchmark, with engines and clients on separate cores. */
package io.sluice.bench.production;
