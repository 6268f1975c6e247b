/** Generates seeded random queries, and compares their results with DuckDB's and PostgreSQL's. */
package io.sluice.bench.fuzz;
