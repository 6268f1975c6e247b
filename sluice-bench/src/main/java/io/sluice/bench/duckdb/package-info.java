/** Embedded DuckDB databases, which serve as data generator, oracle and peer engine. */
package io.sluice.bench.duckdb;
