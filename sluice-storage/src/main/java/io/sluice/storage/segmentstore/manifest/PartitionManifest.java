package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One version of a partition's log.
 *
 * @param version the number of deltas that have been applied
 * @param tables by table id
 * @param dictionaries those that a segment uses, by id and in the order of their creation
 */
public record PartitionManifest(
    long version, Map<Long, TableSegments> tables, Map<Long, StoredDictionary> dictionaries) {
  public static final PartitionManifest EMPTY = new PartitionManifest(0, Map.of(), Map.of());

  public TableSegments getTable(long tableId) {
    return tables.getOrDefault(tableId, TableSegments.EMPTY);
  }

  /** Returns the data objects that this version refers to. */
  public Set<Long> listObjectIds() {
    Set<Long> objectIds = new HashSet<>();
    for (TableSegments table : tables.values()) {
      table.segments().forEach(segment -> objectIds.add(segment.getObjectId()));
    }
    for (StoredDictionary dictionary : dictionaries.values()) {
      dictionary.chunks().forEach(chunk -> objectIds.add(chunk.extent().objectId()));
    }
    return objectIds;
  }

  public PartitionManifest applyDelta(PartitionDelta delta) {
    Set<Long> removedIds = Set.copyOf(delta.removedObjectIds());
    List<Segment> segments = new ArrayList<>(getTable(delta.tableId()).segments());
    segments.removeIf(segment -> removedIds.contains(segment.getObjectId()));
    TableSegments added = delta.added();
    segments.addAll(added.segments());
    Map<Long, TableSegments> newTables = new LinkedHashMap<>(tables);
    newTables.put(
        delta.tableId(),
        new TableSegments(
            added.consumedRowId(),
            added.purgedVersion(),
            added.cleanVersion(),
            List.copyOf(segments),
            added.tableVersion(),
            added.tableCommitId()));

    Map<Long, StoredDictionary> newDictionaries = new LinkedHashMap<>(dictionaries);
    delta.dictionaries().forEach(dictionary -> newDictionaries.put(dictionary.id(), dictionary));
    Set<Long> usedIds = new HashSet<>();
    for (TableSegments table : newTables.values()) {
      table.segments().forEach(segment -> usedIds.addAll(segment.dictionaryIds()));
    }
    newDictionaries.keySet().retainAll(usedIds);
    return new PartitionManifest(
        version + 1,
        Collections.unmodifiableMap(newTables),
        Collections.unmodifiableMap(newDictionaries));
  }

  public void encode(ByteBuf output) {
    output.writeLong(version).writeInt(tables.size());
    tables.forEach((tableId, table) -> table.encode(output.writeLong(tableId)));
    WirePrimitives.writeList(
        output, List.copyOf(dictionaries.values()), dictionary -> dictionary.encode(output));
  }

  public static PartitionManifest decode(ByteBuf input) {
    long version = input.readLong();
    Map<Long, TableSegments> tables = new LinkedHashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      tables.put(input.readLong(), TableSegments.decode(input));
    }
    Map<Long, StoredDictionary> dictionaries = new LinkedHashMap<>();
    WirePrimitives.readList(input, () -> StoredDictionary.decode(input))
        .forEach(dictionary -> dictionaries.put(dictionary.id(), dictionary));
    return new PartitionManifest(
        version, Collections.unmodifiableMap(tables), Collections.unmodifiableMap(dictionaries));
  }
}
