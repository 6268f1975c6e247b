/** Comparison of results with DuckDB's. */
package io.sluice.bench.oracle;
