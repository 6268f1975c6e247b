package io.sluice.ingest.commit;

import io.sluice.ingest.table.TableFormat;
import io.sluice.storage.store.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of one table: a log-structured set of {@link KeyRun}s, whose list changes in
 * the same commit as the rows. Only 4 bytes of each key are in memory. Not thread-safe.
 */
public final class KeyIndex {
  /** A smaller run is rewritten with the next commit's records. */
  static final int MIN_RUN_RECORD_COUNT = 256;

  /** Bounds the time and memory that a merge adds to a commit. */
  private static final int MAX_RUN_RECORD_COUNT = 32 << 10;

  private static final int MERGE_BYTES_PER_RECORD = 192;

  private final MemoryBudget memory;
  private final Map<KeyRun, int[]> prefixesByRun = new HashMap<>();

  /** The text of the property that {@link #runs} was parsed from. */
  private String runsText = "";

  private List<KeyRun> runs = List.of();

  public KeyIndex(MemoryBudget memory) {
    this.memory = memory;
  }

  /** Returns the names of the files that {@code metadata} needs. */
  public static List<String> listFileNames(TableMetadata metadata) {
    return KeyRun.listRuns(metadata).stream().map(KeyRun::name).toList();
  }

  /** Returns the record of {@code key} in the base of {@code stage}, unless it has expired. */
  public @Nullable KeyRecord findRecord(StagedCommit stage, KeyRecord.Key key, long nowSeconds) {
    loadRuns(stage.getBase());
    int prefix = key.getPrefix();
    for (KeyRun run : runs.reversed()) {
      if (run.expirySeconds() <= nowSeconds) {
        continue;
      }
      int[] prefixes = getPrefixes(stage, run);
      int start = Arrays.binarySearch(prefixes, prefix);
      if (start < 0) {
        continue;
      }
      int end = start + 1;
      while (start > 0 && prefixes[start - 1] == prefix) {
        start--;
      }
      while (end < prefixes.length && prefixes[end] == prefix) {
        end++;
      }
      for (KeyRecord record : run.readRecords(stage.getBase(), stage.getIo(), start, end)) {
        if (record.key().equals(key) && record.expirySeconds() > nowSeconds) {
          return record;
        }
      }
    }
    return null;
  }

  /** Stages new {@code records} and the removal of expired runs. */
  public void addRecords(StagedCommit stage, List<KeyRecord> records, long nowSeconds) {
    TableMetadata base = stage.getBase();
    loadRuns(base);
    List<KeyRun> kept = new ArrayList<>(runs);
    kept.removeIf(run -> run.expirySeconds() <= nowSeconds);
    if (!records.isEmpty()) {
      int mergedCount = records.size();
      List<KeyRun> inputs = new ArrayList<>();
      while (!kept.isEmpty() && isMergeable(kept.getLast(), mergedCount)) {
        mergedCount += kept.getLast().recordCount();
        inputs.add(kept.removeLast());
      }
      long mergeBytes = (long) MERGE_BYTES_PER_RECORD * mergedCount;
      memory.reserve(mergeBytes);
      try {
        kept.add(mergeRuns(stage, records, inputs, nowSeconds));
      } finally {
        memory.release(mergeBytes);
      }
    }
    if (!kept.equals(runs)) {
      stage.setProperty(TableFormat.KEY_RUNS_PROPERTY, KeyRun.formatRuns(kept));
      Set<KeyRun> keptRuns = new HashSet<>(kept);
      runs.stream()
          .filter(run -> !keptRuns.contains(run))
          .forEach(run -> stage.markObsolete(run.getLocation(base)));
    }
  }

  private static boolean isMergeable(KeyRun run, int mergedCount) {
    return run.recordCount() <= Math.max(MIN_RUN_RECORD_COUNT, 2 * mergedCount)
        && run.recordCount() + mergedCount <= MAX_RUN_RECORD_COUNT;
  }

  /** The {@code inputs} begin with the newest, and a key's newest record wins. */
  private static KeyRun mergeRuns(
      StagedCommit stage, List<KeyRecord> records, List<KeyRun> inputs, long nowSeconds) {
    Map<KeyRecord.Key, KeyRecord> merged = new TreeMap<>();
    records.forEach(record -> merged.put(record.key(), record));
    for (KeyRun run : inputs) {
      for (KeyRecord record :
          run.readRecords(stage.getBase(), stage.getIo(), 0, run.recordCount())) {
        if (record.expirySeconds() > nowSeconds) {
          merged.putIfAbsent(record.key(), record);
        }
      }
    }
    return KeyRun.writeRun(stage, merged.values());
  }

  private void loadRuns(TableMetadata metadata) {
    String text = metadata.property(TableFormat.KEY_RUNS_PROPERTY, "");
    if (!text.equals(runsText)) {
      runs = KeyRun.listRuns(metadata);
      runsText = text;
      retainRuns(new HashSet<>(runs));
    }
  }

  private void retainRuns(Set<KeyRun> retained) {
    for (KeyRun run : List.copyOf(prefixesByRun.keySet())) {
      if (!retained.contains(run)) {
        prefixesByRun.remove(run);
        memory.release((long) Integer.BYTES * run.recordCount());
      }
    }
  }

  private int[] getPrefixes(StagedCommit stage, KeyRun run) {
    return prefixesByRun.computeIfAbsent(
        run,
        _ -> {
          int[] prefixes = run.readPrefixes(stage.getBase(), stage.getIo());
          memory.reserve((long) Integer.BYTES * prefixes.length);
          return prefixes;
        });
  }
}
