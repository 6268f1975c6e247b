/** Measures the dashboard load through slow workers, restarts, a lost domain and upgrades. */
package io.sluice.bench.resilience;
