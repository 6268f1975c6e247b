package io.sluice.storage.segmentstore.index;

import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.Segment;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.source.Int64Range;
import java.util.List;

/**
 * The inputs of one commit of a partition's manifest.
 *
 * @param manifest the version that the commit must follow
 * @param segments those that are rewritten, unless they neither lose rows nor can grow
 * @param removedRowIds the rows that are dropped from the inputs
 * @param watermarks those of the table after the commit, without segments
 */
public record CompactionTask(
    PartitionId partition,
    PartitionManifest manifest,
    long tableId,
    List<StoredColumn> columns,
    List<Section> level0,
    List<Segment> segments,
    List<Int64Range> removedRowIds,
    TableSegments watermarks) {}
