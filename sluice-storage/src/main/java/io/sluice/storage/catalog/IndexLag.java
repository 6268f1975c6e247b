package io.sluice.storage.catalog;

/**
 * How far the segment store is behind one table.
 *
 * @param unindexedRowCount the rows that queries read from their files
 * @param uncompactedRowCount the rows of the level-0 batches that some partition has yet to compact
 */
public record IndexLag(long unindexedRowCount, long uncompactedRowCount) {}
