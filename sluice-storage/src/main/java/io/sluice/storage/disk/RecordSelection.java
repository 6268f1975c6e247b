package io.sluice.storage.disk;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that had certain dictionary tags during one pass over the index. Reading their keys
 * blocks, and omits those that have been deleted or moved since. Not thread-safe.
 */
public final class RecordSelection {
  @FunctionalInterface
  interface KeyReader {
    @Nullable RecordKey readKey(RecordIndex.Extent extent, long hash);
  }

  private record Entry(RecordIndex.Extent extent, long hash) {}

  private final Map<Integer, List<Entry>> entriesByTag = new TreeMap<>();
  private final KeyReader keyReader;

  RecordSelection(KeyReader keyReader) {
    this.keyReader = keyReader;
  }

  void addRecord(RecordIndex.Extent extent, long hash) {
    entriesByTag
        .computeIfAbsent(extent.dictionaryTag(), _ -> new ArrayList<>())
        .add(new Entry(extent, hash));
  }

  /** Returns the keys of the records with {@code dictionaryTag}, in the order of the log. */
  public List<RecordKey> readKeys(int dictionaryTag) {
    return entriesByTag.getOrDefault(dictionaryTag, List.of()).stream()
        .sorted(Comparator.comparingLong(entry -> entry.extent().position()))
        .flatMap(entry -> Stream.ofNullable(keyReader.readKey(entry.extent(), entry.hash())))
        .toList();
  }

  /** Returns the lengths of the records with each tag. */
  public Map<Integer, IntSummaryStatistics> summarizeLengths() {
    Map<Integer, IntSummaryStatistics> lengthsByTag = new TreeMap<>();
    entriesByTag.forEach((tag, entries) ->
        lengthsByTag.put(
            tag, entries.stream().mapToInt(entry -> entry.extent().length()).summaryStatistics()));
    return lengthsByTag;
  }

  public List<RecordKey> readAllKeys() {
    return entriesByTag.keySet().stream().flatMap(tag -> readKeys(tag).stream()).toList();
  }
}
