package io.sluice.storage.disk;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that had certain dictionary tags during one pass over the index. Reading their keys
 * blocks, and omits those that have been deleted or moved since. Not thread-safe.
 */
public final class RecordSelection {
  private final Map<Integer, List<RecordIndex.Extent>> extentsByTag = new TreeMap<>();
  private final Function<RecordIndex.Extent, @Nullable RecordKey> keyReader;

  RecordSelection(Function<RecordIndex.Extent, @Nullable RecordKey> keyReader) {
    this.keyReader = keyReader;
  }

  void addExtent(RecordIndex.Extent extent) {
    extentsByTag.computeIfAbsent(extent.dictionaryTag(), _ -> new ArrayList<>()).add(extent);
  }

  /** Returns the keys of the records with {@code dictionaryTag}, in the order of the log. */
  public List<RecordKey> readKeys(int dictionaryTag) {
    return extentsByTag.getOrDefault(dictionaryTag, List.of()).stream()
        .sorted(Comparator.comparingLong(RecordIndex.Extent::position))
        .flatMap(extent -> Stream.ofNullable(keyReader.apply(extent)))
        .toList();
  }

  /** Returns the lengths of the records with each tag. */
  public Map<Integer, IntSummaryStatistics> summarizeLengths() {
    Map<Integer, IntSummaryStatistics> lengthsByTag = new TreeMap<>();
    extentsByTag.forEach((tag, extents) ->
        lengthsByTag.put(
            tag, extents.stream().mapToInt(RecordIndex.Extent::length).summaryStatistics()));
    return lengthsByTag;
  }

  public List<RecordKey> readAllKeys() {
    return extentsByTag.keySet().stream().flatMap(tag -> readKeys(tag).stream()).toList();
  }
}
