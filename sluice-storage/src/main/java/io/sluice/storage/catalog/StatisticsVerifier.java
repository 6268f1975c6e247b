package io.sluice.storage.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileVerifier;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.StatisticsContradiction;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has each file of one table {@linkplain FileVerifier#verifyRows verified} once. A refresh waits
 * for a bounded amount of new files, and the others follow in the background. Thread-safe.
 */
final class StatisticsVerifier {
  static final int AWAITED_ROW_COUNT = 1 << 21;

  /** What opening a file counts as. */
  private static final int MIN_ROWS_PER_FILE = 1 << 14;

  /** The least time between the starts of two passes over the files, which repeat failed reads. */
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(StatisticsVerifier.class);

  private final VerificationScheduler scheduler;
  private final FooterCache footers;
  private final Clock clock;
  private final Consumer<StatisticsContradiction> contradictionListener;
  private final Set<StoredObject> objectsWithWrongRanges = ConcurrentHashMap.newKeySet();

  /** Null if the table uses no statistic without a verification. */
  @GuardedBy("this")
  private @Nullable FileSet fileSet;

  /**
   * Whether each known file has been verified. An unchanged file keeps the instance of its object.
   */
  @GuardedBy("this")
  private IdentityHashMap<StoredObject, Boolean> isVerifiedByObject = new IdentityHashMap<>();

  /** The ids of all columns whose ranges have been requested. Delete files come and go. */
  @GuardedBy("this")
  private final Set<Long> rangeColumnIds = new HashSet<>();

  @GuardedBy("this")
  private long rowOrderId;

  @GuardedBy("this")
  private long generation;

  @GuardedBy("this")
  private int nextIndex;

  @GuardedBy("this")
  private long passStartNanos;

  private record FileSet(
      FileBinder binder, Set<Integer> rangeColumns, List<TableFile.Parsed> files) {}

  StatisticsVerifier(
      VerificationScheduler scheduler,
      FooterCache footers,
      Clock clock,
      Consumer<StatisticsContradiction> contradictionListener) {
    this.scheduler = scheduler;
    this.footers = footers;
    this.clock = clock;
    this.contradictionListener = contradictionListener;
    this.passStartNanos = clock.getNanos() - PASS_INTERVAL.toNanos();
  }

  /**
   * Sets the table's files, and waits for the first new ones.
   *
   * @param rangeColumns the indexes of the columns whose {@linkplain CatalogFile#ranges ranges}
   *     exclude delete files
   */
  void verifyFiles(FileBinder binder, Set<Integer> rangeColumns, List<TableFile.Parsed> files) {
    if (binder.layout().tenantColumnIndex() < 0 && rangeColumns.isEmpty()) {
      clearFiles();
    } else {
      scheduler.awaitReads(replaceFiles(new FileSet(binder, Set.copyOf(rangeColumns), files)));
    }
  }

  synchronized void clearFiles() {
    fileSet = null;
    isVerifiedByObject = new IdentityHashMap<>();
  }

  /** Returns the files that have a row outside their {@linkplain CatalogFile#ranges ranges}. */
  Set<StoredObject> listObjectsWithWrongRanges() {
    return Set.copyOf(objectsWithWrongRanges);
  }

  /** Returns the blocking read of the next file that has not been verified, if one is due. */
  synchronized @Nullable Runnable takeNextRead() {
    if (fileSet == null) {
      return null;
    }
    if (nextIndex >= fileSet.files().size()
        && clock.getNanos() - passStartNanos >= PASS_INTERVAL.toNanos()) {
      nextIndex = 0;
      passStartNanos = clock.getNanos();
    }
    while (nextIndex < fileSet.files().size()) {
      TableFile.Parsed file = fileSet.files().get(nextIndex++);
      if (!isVerifiedByObject.getOrDefault(file.object(), false)) {
        return createRead(fileSet, file);
      }
    }
    return null;
  }

  /** Returns the reads of those new files that fit in {@link #AWAITED_ROW_COUNT}. */
  private synchronized List<Runnable> replaceFiles(FileSet next) {
    TableDefinition table = TableDefinition.defineFileTable(next.binder());
    boolean hasNewColumn =
        rangeColumnIds.addAll(
            next.rangeColumns().stream()
                .map(table.getLayout()::getColumn)
                .map(table::computeColumnId)
                .toList());
    if (hasNewColumn || rowOrderId != table.getRowOrderId()) {
      rowOrderId = table.getRowOrderId();
      isVerifiedByObject.clear();
      generation++;
    }
    fileSet = next;
    List<Runnable> reads = new ArrayList<>();
    long remainingRowCount = AWAITED_ROW_COUNT;
    for (TableFile.Parsed file : next.files()) {
      long rowCount = Math.max(MIN_ROWS_PER_FILE, file.summary().rowCount());
      if (isVerifiedByObject.putIfAbsent(file.object(), false) == null
          && rowCount <= remainingRowCount) {
        remainingRowCount -= rowCount;
        reads.add(createRead(next, file));
      }
    }
    if (isVerifiedByObject.size() > next.files().size()) {
      IdentityHashMap<StoredObject, Boolean> retained = new IdentityHashMap<>(next.files().size());
      for (TableFile.Parsed file : next.files()) {
        retained.put(file.object(), isVerifiedByObject.get(file.object()));
      }
      isVerifiedByObject = retained;
    }
    return reads;
  }

  @GuardedBy("this")
  private Runnable createRead(FileSet files, TableFile.Parsed file) {
    long readGeneration = generation;
    return () -> {
      if (tryVerifyFile(files, file)) {
        recordVerification(file.object(), readGeneration);
      }
    };
  }

  private synchronized void recordVerification(StoredObject object, long readGeneration) {
    if (readGeneration == generation) {
      isVerifiedByObject.replace(object, true);
    }
  }

  /** Returns false after a failure that a later read may not have. */
  private boolean tryVerifyFile(FileSet files, TableFile.Parsed file) {
    Map<Integer, FileDefect.ValueRange> ranges = new HashMap<>(file.summary().ranges());
    ranges.keySet().retainAll(files.rangeColumns());
    try (FileVerifier verifier =
        new FileVerifier(
            files.binder(), file.object(), file.schema(), file.summary().overlay(), footers)) {
      if (!verifier.verifyRows(ranges)) {
        objectsWithWrongRanges.add(file.object());
      }
      return true;
    } catch (QueryException failure) {
      LOGGER.debug(
          "could not verify file \"{}\": {}", file.object().location(), failure.getMessage());
      if (StatisticsContradiction.parseError(failure)
          instanceof StatisticsContradiction contradiction) {
        contradictionListener.accept(contradiction);
      }
      return !TableFile.isTransient(failure) && failure.getSqlState() != SqlState.OUT_OF_MEMORY;
    }
  }
}
