/** Writes the data files of a table. */
package io.sluice.ingest.parquet;
