/**
 * Takes batches of rows into Iceberg tables, outside the path of queries.
 *
 * <p>{@link io.sluice.ingest.IngestService} parses a batch into vectors, and a table's {@code
 * TableAppender} writes all waiting batches as one Parquet file and one snapshot. Coordinators
 * share nothing but the table: each change is one compare-and-set of its metadata, and no safety
 * argument depends on a clock or a lease. See docs/ingestion.md and journal/ingestion.md.
 */
package io.sluice.ingest;
