/**
 * The immutable states of the segment store's logs, and their deltas.
 *
 * <p>A table's log gives each indexed row a row id. Ids ascend with commits and are never reused. A
 * snapshot of the table is therefore a limit, the masked ranges below it, and the parts that are
 * read from their files. A partition's rows below the limit are, exactly once each:
 *
 * <ol>
 *   <li>those of its segments, which have all ids below its {@code consumedRowId} and no others;
 *   <li>those of the level-0 batches from {@code consumedRowId} on.
 * </ol>
 *
 * <p>This holds for any version of the partition's manifest, and any version of the table's log
 * that has reached the limit, with two exceptions. If the log has retired batches that the manifest
 * has not consumed, the manifest must be read again. If the manifest has purged a removal that is
 * newer than the snapshot, the removed parts must be masked and read from their files.
 */
package io.sluice.storage.segmentstore.manifest;
