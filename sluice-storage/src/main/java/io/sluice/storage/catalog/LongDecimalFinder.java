package io.sluice.storage.catalog;

import io.sluice.columnar.Batch;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.NullColumnProbe;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Searches the numbers without bounds, and the decimals between short ones, for one that a double
 * cannot hold. That can take hours, so it runs in the background, and each refresh takes what has
 * been found. The final result depends only on the files. Not thread-safe.
 */
final class LongDecimalFinder {
  /** A refresh waits for this much reading, which suffices for a small table. */
  static final int AWAITED_ROW_COUNT = 1 << 21;

  /** What opening a file counts as. */
  private static final int ROWS_PER_FILE = 1 << 16;

  /** A run starts no file after this time, so that it ends if the table was dropped. */
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(1);

  private final Set<String> foldedNames;
  private final FooterCache footers;

  /** The indexes of the leaves with a long value, for each file that has been read. */
  private final Map<StoredObject, BitSet> exactLeavesByObject = new ConcurrentHashMap<>();

  private final AtomicBoolean hasNewValue = new AtomicBoolean();
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private List<StoredObject> objects = List.of();

  LongDecimalFinder(Set<String> foldedNames, FooterCache footers) {
    this.foldedNames = Set.copyOf(foldedNames);
    this.footers = footers;
  }

  /**
   * Sets the files to search. Unless a run is in progress, starts one and waits for its first rows.
   */
  void searchFiles(List<StoredObject> nextObjects) {
    objects = nextObjects;
    exactLeavesByObject.keySet().retainAll(Set.copyOf(objects));
    startRun().join();
    hasNewValue.set(false);
  }

  /** Continues the search, and returns whether it has found a value since {@link #searchFiles}. */
  boolean pollNewValue() {
    var _ = startRun();
    return hasNewValue.get();
  }

  /** Returns a copy of what has been found in {@code object} so far. */
  BitSet getExactLeaves(StoredObject object) {
    return (BitSet) exactLeavesByObject.getOrDefault(object, new BitSet()).clone();
  }

  /** The result completes after {@link #AWAITED_ROW_COUNT} rows, or if no run was started. */
  private CompletableFuture<Void> startRun() {
    List<StoredObject> unreadObjects =
        isRunning.get()
            ? List.of()
            : objects.stream()
                .filter(object -> !exactLeavesByObject.containsKey(object))
                .sorted(Comparator.comparingLong(StoredObject::size))
                .toList();
    if (unreadObjects.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Run run = new Run();
    isRunning.set(true);
    // Decoding never yields the carrier of a virtual thread, which other refreshes need.
    Thread.ofPlatform()
        .daemon()
        .name("sluice-decimal-search")
        .start(() -> run.readObjects(unreadObjects));
    return run.awaitedRows;
  }

  private final class Run {
    final CompletableFuture<Void> awaitedRows = new CompletableFuture<>();
    private long readRowCount;

    void readObjects(List<StoredObject> unreadObjects) {
      long deadlineNanos = System.nanoTime() + RUN_TIMEOUT.toNanos();
      try {
        unreadObjects.stream()
            .takeWhile(_ -> System.nanoTime() - deadlineNanos < 0)
            .forEach(this::readObject);
      } finally {
        isRunning.set(false);
        awaitedRows.complete(null);
      }
    }

    private void readObject(StoredObject object) {
      try {
        BitSet exactLeaves =
            NullColumnProbe.findExactLeaves(
                object, foldedNames, () -> countRows(Batch.MAX_ROW_COUNT), footers);
        exactLeavesByObject.put(object, exactLeaves);
        if (!exactLeaves.isEmpty()) {
          hasNewValue.set(true);
        }
      } catch (QueryException failure) {
        // The next run repeats a transient failure. Any other also fails the column's queries.
        if (!TableFile.isTransient(failure) && failure.getSqlState() != SqlState.OUT_OF_MEMORY) {
          exactLeavesByObject.put(object, new BitSet());
        }
      }
      countRows(ROWS_PER_FILE);
    }

    private void countRows(int rowCount) {
      readRowCount += rowCount;
      if (readRowCount >= AWAITED_ROW_COUNT) {
        awaitedRows.complete(null);
      }
    }
  }
}
