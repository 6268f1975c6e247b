package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileVerifier;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.RowGroupRange;
import io.sluice.storage.source.StatisticsContradiction;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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

  /** An unchanged file keeps the instance of its object. */
  @GuardedBy("this")
  private IdentityHashMap<StoredObject, Progress> progressByObject = new IdentityHashMap<>();

  @GuardedBy("this")
  private long rowOrderId;

  @GuardedBy("this")
  private int nextIndex;

  @GuardedBy("this")
  private long passStartNanos;

  private record FileSet(
      FileBinder binder, Set<Integer> rangeColumns, List<TableFile.Parsed> files) {}

  /** The ranges of one file by column id, under the verifier's lock. Delete files come and go. */
  private static final class Progress {
    /** Those that may exclude a current delete file, or null before the first request. */
    @Nullable Map<Long, FileDefect.ValueRange> usedRanges;

    /** Those that reads have compared with the rows, or null before the first read has ended. */
    @Nullable Map<Long, FileDefect.ValueRange> verifiedRanges;

    boolean isVerified() {
      return verifiedRanges != null
          && verifiedRanges.entrySet().containsAll(requireNonNull(usedRanges).entrySet());
    }
  }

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
      scheduler.awaitReads(
          replaceFiles(new FileSet(binder, Set.copyOf(rangeColumns), new ArrayList<>(files))));
    }
  }

  /** Adds {@code newFiles} to the table's files, and waits for the first of them. */
  void verifyFurtherFiles(List<TableFile.Parsed> newFiles) {
    scheduler.awaitReads(appendFiles(newFiles));
  }

  private synchronized List<Runnable> appendFiles(List<TableFile.Parsed> newFiles) {
    if (fileSet == null) {
      return List.of();
    }
    fileSet.files().addAll(newFiles);
    return requestReads(fileSet, newFiles);
  }

  synchronized void clearFiles() {
    fileSet = null;
    progressByObject = new IdentityHashMap<>();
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
      Progress progress = requireNonNull(progressByObject.get(file.object()));
      if (!progress.isVerified()) {
        return createRead(fileSet, file, progress);
      }
    }
    return null;
  }

  private synchronized List<Runnable> replaceFiles(FileSet next) {
    TableDefinition table = TableDefinition.defineFileTable(next.binder());
    if (rowOrderId != table.getRowOrderId()) {
      rowOrderId = table.getRowOrderId();
      progressByObject.clear();
    }
    fileSet = next;
    List<Runnable> reads = requestReads(next, next.files());
    if (progressByObject.size() > next.files().size()) {
      IdentityHashMap<StoredObject, Progress> retained = new IdentityHashMap<>(next.files().size());
      for (TableFile.Parsed file : next.files()) {
        retained.put(file.object(), progressByObject.get(file.object()));
      }
      progressByObject = retained;
    }
    return reads;
  }

  /**
   * Returns the reads of those {@code files} that are new or have other ranges in use, as far as
   * they fit in {@link #AWAITED_ROW_COUNT}.
   */
  @GuardedBy("this")
  private List<Runnable> requestReads(FileSet next, List<TableFile.Parsed> files) {
    TableDefinition table = TableDefinition.defineFileTable(next.binder());
    Map<Integer, Long> columnIdsByIndex = new HashMap<>();
    for (int index : next.rangeColumns()) {
      columnIdsByIndex.put(index, table.computeColumnId(table.getLayout().getColumn(index)));
    }
    List<Runnable> reads = new ArrayList<>();
    long remainingRowCount = AWAITED_ROW_COUNT;
    for (TableFile.Parsed file : files) {
      Progress progress = progressByObject.computeIfAbsent(file.object(), _ -> new Progress());
      Map<Long, FileDefect.ValueRange> usedRanges = selectRanges(file, columnIdsByIndex);
      if (!usedRanges.equals(progress.usedRanges)) {
        progress.usedRanges = usedRanges;
        long rowCount = Math.max(MIN_ROWS_PER_FILE, file.summary().rowCount());
        if (!progress.isVerified() && rowCount <= remainingRowCount) {
          remainingRowCount -= rowCount;
          reads.add(createRead(next, file, progress));
        }
      }
    }
    return reads;
  }

  private static Map<Long, FileDefect.ValueRange> selectRanges(
      TableFile.Parsed file, Map<Integer, Long> columnIdsByIndex) {
    Map<Long, FileDefect.ValueRange> ranges = new HashMap<>();
    columnIdsByIndex.forEach(
        (index, id) -> ranges.compute(id, (_, _) -> file.summary().ranges().get(index)));
    return Map.copyOf(ranges);
  }

  @GuardedBy("this")
  private Runnable createRead(FileSet files, TableFile.Parsed file, Progress progress) {
    Map<Long, FileDefect.ValueRange> ranges = requireNonNull(progress.usedRanges);
    return () -> {
      if ((ranges.isEmpty() && isDecoded(files.binder(), file.summary()))
          || tryVerifyFile(files, file)) {
        recordVerification(progress, ranges);
      }
    };
  }

  /**
   * Returns whether {@code file} is one part, whose bounds an indexer has compared with its rows.
   */
  private boolean isDecoded(FileBinder binder, CatalogFile file) {
    RowGroupRange whole = file.selectRowGroups(0, file.rowGroupRowCounts().length);
    return file.rowCount() <= Integer.MAX_VALUE
        && scheduler.isDecodedPart(
            TableDefinition.defineFileTable(binder)
                .describeRange(whole, (int) file.rowCount())
                .id());
  }

  private synchronized void recordVerification(
      Progress progress, Map<Long, FileDefect.ValueRange> ranges) {
    if (progress.verifiedRanges == null || progress.verifiedRanges.isEmpty()) {
      progress.verifiedRanges = ranges;
    } else {
      Map<Long, FileDefect.ValueRange> united = new HashMap<>(progress.verifiedRanges);
      united.putAll(ranges);
      progress.verifiedRanges = Map.copyOf(united);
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
