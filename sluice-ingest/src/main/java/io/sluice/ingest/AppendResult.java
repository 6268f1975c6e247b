package io.sluice.ingest;

/**
 * A batch that is durably committed.
 *
 * @param isDuplicate whether an earlier request with the same key committed it
 */
public record AppendResult(long rowCount, boolean isDuplicate) {}
