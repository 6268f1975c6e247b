package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One version of a table's log. Only {@code parts} grows with the table's files.
 *
 * @param version the number of deltas that have been applied
 * @param rowIdLimit all row ids so far are below it
 * @param columns every column that any section may hold
 * @param level0 the batches that some partition has yet to consume, by row id
 * @param retiredRowIds for each partition that had sections in retired batches, the end of the last
 *     of those batches
 * @param removals the removed parts whose rows some partition may still hold, by version
 * @param retiredVersion the removals up to this version are no longer listed
 */
public record TableManifest(
    long version,
    long rowIdLimit,
    List<StoredColumn> columns,
    PartIndex parts,
    List<Level0Batch> level0,
    Map<PartitionId, Long> retiredRowIds,
    List<Removal> removals,
    long retiredVersion,
    TenantRowCounts tenantRowCounts) {
  public static final TableManifest EMPTY =
      new TableManifest(
          0,
          0,
          List.of(),
          PartIndex.EMPTY,
          List.of(),
          Map.of(),
          List.of(),
          0,
          TenantRowCounts.EMPTY);

  /** A part that the log has had before {@code version}, and whose rows are masked from then on. */
  public record Removal(long version, IndexedPart part) {}

  /** Returns the {@code consumedRowId} below which a manifest of {@code partition} is too old. */
  public long getRequiredRowId(PartitionId partition) {
    long rowId = 0;
    for (Map.Entry<PartitionId, Long> retired : retiredRowIds.entrySet()) {
      if (retired.getValue() > rowId && retired.getKey().overlapsPartition(partition)) {
        rowId = retired.getValue();
      }
    }
    return rowId;
  }

  public TableManifest applyDelta(TableDelta delta) {
    List<IndexedPart> removed =
        delta.removedParts().stream()
            .distinct()
            .filter(part -> part.equals(parts.findPart(part.partId())))
            .toList();
    PartIndex remaining = parts.replaceParts(removed, List.of());
    long newRetiredVersion = Math.max(retiredVersion, delta.retiredVersion());
    List<Removal> newRemovals = new ArrayList<>(removals);
    newRemovals.removeIf(removal -> removal.version() <= newRetiredVersion);
    removed.forEach(part -> newRemovals.add(new Removal(version + 1, part)));

    Map<PartitionId, Long> newRetiredRowIds = new LinkedHashMap<>(retiredRowIds);
    List<Level0Batch> newLevel0 = new ArrayList<>();
    for (Level0Batch batch : level0) {
      if (batch.endRowId() > delta.retiredRowId()) {
        newLevel0.add(batch);
      } else {
        batch
            .sections()
            .forEach(section -> newRetiredRowIds.put(section.partition(), batch.endRowId()));
      }
    }

    Map<Long, StoredColumn> newColumns = new LinkedHashMap<>();
    columns.forEach(column -> newColumns.put(column.id(), column));
    Set<Long> addedIds = new HashSet<>();
    List<IndexedPart> added = new ArrayList<>();
    long limit = rowIdLimit;
    for (IndexedBatch batch : delta.batches()) {
      long firstRowId = limit;
      limit += batch.getEndRowId();
      batch.columns().forEach(column -> newColumns.put(column.id(), column));
      for (IndexedPart part : batch.parts()) {
        if (remaining.findPart(part.partId()) == null && addedIds.add(part.partId())) {
          added.add(part.shiftRowIds(firstRowId));
        } else {
          newRemovals.add(new Removal(version + 1, part.shiftRowIds(firstRowId)));
        }
      }
      List<Section> sections =
          batch.sections().stream().map(section -> section.shiftRowIds(firstRowId)).toList();
      if (!sections.isEmpty()) {
        newLevel0.add(new Level0Batch(firstRowId, limit, sections));
      }
    }
    return new TableManifest(
        version + 1,
        limit,
        List.copyOf(newColumns.values()),
        remaining.replaceParts(List.of(), added),
        List.copyOf(newLevel0),
        Collections.unmodifiableMap(newRetiredRowIds),
        List.copyOf(newRemovals),
        newRetiredVersion,
        tenantRowCounts.addBatches(delta.batches()));
  }

  public void encode(ByteBuf output) {
    ColumnSet.Codec codec = new ColumnSet.Codec();
    output.writeLong(version).writeLong(rowIdLimit);
    WirePrimitives.writeList(output, columns, column -> column.encode(output));
    WirePrimitives.writeList(
        output, parts.streamParts().toList(), part -> part.encode(output, codec));
    WirePrimitives.writeList(output, level0, batch -> batch.encode(output));
    output.writeInt(retiredRowIds.size());
    retiredRowIds.forEach((partition, rowId) -> {
      partition.encode(output);
      output.writeLong(rowId);
    });
    WirePrimitives.writeList(
        output,
        removals,
        removal -> removal.part().encode(output.writeLong(removal.version()), codec));
    tenantRowCounts.encode(output.writeLong(retiredVersion));
  }

  public static TableManifest decode(ByteBuf input) {
    ColumnSet.Codec codec = new ColumnSet.Codec();
    return new TableManifest(
        input.readLong(),
        input.readLong(),
        WirePrimitives.readList(input, () -> StoredColumn.decode(input)),
        PartIndex.EMPTY.replaceParts(
            List.of(), WirePrimitives.readList(input, () -> IndexedPart.decode(input, codec))),
        WirePrimitives.readList(input, () -> Level0Batch.decode(input)),
        decodeRetiredRowIds(input),
        WirePrimitives.readList(
            input, () -> new Removal(input.readLong(), IndexedPart.decode(input, codec))),
        input.readLong(),
        TenantRowCounts.decode(input));
  }

  private static Map<PartitionId, Long> decodeRetiredRowIds(ByteBuf input) {
    Map<PartitionId, Long> rowIds = new LinkedHashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      rowIds.put(PartitionId.decode(input), input.readLong());
    }
    return Collections.unmodifiableMap(rowIds);
  }
}
