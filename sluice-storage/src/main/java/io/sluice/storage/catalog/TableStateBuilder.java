package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.source.DefectFinder;
import io.sluice.storage.source.FieldIdentity;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.StatisticsContradiction;
import io.sluice.storage.source.TableDefects;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a table's files into the snapshot of the readable ones and the defects. A file is
 * examined once for each schema of the table. Not thread-safe.
 */
final class TableStateBuilder {
  private static final int RETRIED_FILES_PER_REFRESH = 4;

  private final String location;
  private final TableAssembler assembler;
  private final FileReservation reservation;
  private final FooterCache footers;
  private final Clock clock;
  private final StatisticsVerifier verifier;
  private @Nullable DefectFinder defectFinder;

  /** The scopes of the defects in the last state that was not partial; null before the first. */
  private @Nullable Set<FileDefect.Scope> publishedScopes;

  private final Set<Long> untrustedWriters = new ConcurrentSkipListSet<>();
  private int builtUntrustedWriterCount;

  /** The id of the definition of the last state, and the rows of its readable files. */
  private long builtTableId;

  private long builtRowCount;

  /**
   * The files of the last state that have a footer, but were denied while their defects were
   * sought.
   */
  private final List<TableFile> deniedFiles = new ArrayList<>();

  private int deniedFileIndex;

  private IdentityHashMap<TableFile, List<FileDefect>> defectsByFile = new IdentityHashMap<>();

  TableStateBuilder(
      String location,
      TableAssembler assembler,
      FileReservation reservation,
      FooterCache footers,
      Clock clock,
      VerificationScheduler verificationScheduler) {
    this.location = location;
    this.assembler = assembler;
    this.reservation = reservation;
    this.footers = footers;
    this.clock = clock;
    this.verifier =
        new StatisticsVerifier(verificationScheduler, footers, clock, this::distrustWriter);
  }

  /**
   * Builds the state of {@code files}, some of which {@code upcomingFiles} will replace. Blocks.
   *
   * @param rangeColumns see {@link StatisticsVerifier#verifyFiles}
   */
  TableState buildState(
      List<Column> columns,
      List<FieldIdentity> identities,
      Set<Integer> rangeColumns,
      List<TableFile> files,
      List<TableFile> upcomingFiles) {
    List<Long> writerHashes = untrustedWriters.stream().toList();
    DefectFinder finder =
        new DefectFinder(
            new FileBinder(
                TableLayout.createLayout(columns, -1), location, identities, writerHashes),
            files.stream()
                .filter(TableFile.Parsed.class::isInstance)
                .flatMap(file -> ((TableFile.Parsed) file).summary().overriddenKeys().stream())
                .collect(Collectors.toSet()));
    QueryException recentError = findRecentReadError(finder, files);
    if (recentError != null && recentError.getSqlState() == SqlState.UNDEFINED_FILE) {
      // The tracker lists the files again at once.
      throw recentError;
    }
    IdentityHashMap<TableFile, List<FileDefect>> nextDefectsByFile =
        finder.equals(defectFinder) ? defectsByFile : new IdentityHashMap<>(files.size());
    List<TableFile.Parsed> readableFiles = new ArrayList<>(files.size());
    List<FileDefect> defects = new ArrayList<>();
    deniedFiles.clear();
    for (TableFile file : files) {
      if (file instanceof TableFile.Unreadable unreadable && columns.isEmpty()) {
        throw unreadable.failure().createException();
      }
      List<FileDefect> fileDefects =
          nextDefectsByFile.computeIfAbsent(file, _ -> findDefects(finder, file));
      if (file instanceof TableFile.Parsed && hasProvisionalDefect(fileDefects)) {
        deniedFiles.add(file);
      }
      fileDefects.forEach(defects::add);
      if (file instanceof TableFile.Parsed readable
          && (fileDefects.isEmpty() || fileDefects.getFirst().getColumnName() != null)) {
        readableFiles.add(readable);
      }
    }
    defectFinder = finder;

    defectsByFile = nextDefectsByFile;
    if (nextDefectsByFile.size() > files.size()) {
      // Drops the entries of removed files.
      defectsByFile = new IdentityHashMap<>(files.size());
      files.forEach(file -> defectsByFile.put(file, nextDefectsByFile.get(file)));
    }
    TableDefects tableDefects = new TableDefects(columns, defects);
    reservation.retainFooters(Stream.concat(files.stream(), upcomingFiles.stream()));
    reservation.setBoundCount((long) tableDefects.getFileCount() * columns.size());
    List<CatalogFile> upcoming =
        upcomingFiles.stream()
            .filter(file -> findDefects(finder, file).isEmpty())
            .map(file -> ((TableFile.Parsed) file).summary())
            .toList();
    List<CatalogFile> summaries = readableFiles.stream().map(TableFile.Parsed::summary).toList();
    long rowCount = summaries.stream().mapToLong(CatalogFile::rowCount).sum();
    FileBinder binder = assembler.createBinder(columns, identities, writerHashes, rowCount);
    verifier.verifyFiles(binder, rangeColumns, readableFiles);
    if (untrustedWriters.size() > writerHashes.size()) {
      return buildState(columns, identities, rangeColumns, files, upcomingFiles);
    }
    TableSnapshot snapshot = assembler.assembleTable(binder, summaries, upcoming, reservation);
    builtUntrustedWriterCount = writerHashes.size();
    builtTableId = TableDefinition.defineFileTable(binder).getId();
    builtRowCount = rowCount;
    TableState state = new TableState(snapshot, tableDefects, 0);
    if (recentError != null) {
      return state.markPartial();
    }
    publishedScopes = defects.stream().map(FileDefect::getScope).collect(Collectors.toSet());
    return state;
  }

  /**
   * Returns what {@link #buildState} would for the same columns and further {@code newFiles}, in
   * time that depends only on those. Blocks. After null or an exception, the next call must be that
   * one.
   *
   * @param previous the last snapshot, whose state was not partial and had no upcoming files
   * @return null if a new file has a defect, or changes how the others are read
   */
  @Nullable TableSnapshot tryAppendFiles(TableSnapshot previous, List<TableFile.Parsed> newFiles) {
    DefectFinder finder = requireNonNull(defectFinder);
    List<CatalogFile> summaries = newFiles.stream().map(TableFile.Parsed::summary).toList();
    long rowCount = builtRowCount + summaries.stream().mapToLong(CatalogFile::rowCount).sum();
    FileBinder binder =
        assembler.createBinder(
            previous.getColumns(),
            finder.binder().identities(),
            untrustedWriters.stream().toList(),
            rowCount);
    if (TableDefinition.defineFileTable(binder).getId() != builtTableId) {
      return null;
    }
    for (TableFile.Parsed file : newFiles) {
      if (!finder.overriddenKeys().containsAll(file.summary().overriddenKeys())
          || !defectsByFile.computeIfAbsent(file, _ -> findDefects(finder, file)).isEmpty()) {
        return null;
      }
    }
    verifier.verifyFurtherFiles(newFiles);
    if (untrustedWriters.size() > builtUntrustedWriterCount) {
      return null;
    }
    builtRowCount = rowCount;
    return assembler.appendFiles(binder, summaries, reservation);
  }

  /** Forgets all files. */
  void clearFiles() {
    defectsByFile = new IdentityHashMap<>();
    publishedScopes = null;
    deniedFiles.clear();
    assembler.clearManifests();
    verifier.clearFiles();
  }

  StatisticsVerifier getVerifier() {
    return verifier;
  }

  /** Makes later states ignore the writer's statistics, if the table is this one. Thread-safe. */
  void distrustWriter(StatisticsContradiction contradiction) {
    if (contradiction.tableHash() == StatisticsContradiction.hashTable(location)) {
      untrustedWriters.add(contradiction.writerHash());
    }
  }

  /**
   * Returns whether the last state uses statistics that have since been contradicted, or a denial
   * has ended. Blocks.
   */
  boolean isOutdated() {
    return builtUntrustedWriterCount != untrustedWriters.size() || retryDeniedFiles();
  }

  /**
   * Tries the next few denied files in turn. If one is readable again, returns true, and the next
   * state examines all anew.
   */
  private boolean retryDeniedFiles() {
    for (int count = Math.min(deniedFiles.size(), RETRIED_FILES_PER_REFRESH); count > 0; count--) {
      deniedFileIndex = (deniedFileIndex + 1) % deniedFiles.size();
      if (!hasProvisionalDefect(
          findDefects(requireNonNull(defectFinder), deniedFiles.get(deniedFileIndex)))) {
        deniedFiles.forEach(defectsByFile::remove);
        return true;
      }
    }
    return false;
  }

  private static boolean hasProvisionalDefect(List<FileDefect> defects) {
    return !defects.isEmpty() && defects.getFirst().isProvisional();
  }

  /** Builds a state whose scans fail with {@code failure}. Thread-safe. */
  TableState buildFailedState(TableState previous, QueryException failure) {
    TableSnapshot snapshot = previous.snapshot();
    return new TableState(
        assembler.assembleFailedTable(
            snapshot == null ? List.of() : snapshot.getColumns(), failure),
        TableDefects.NONE,
        0);
  }

  /**
   * Returns the oldest read error that would fail further queries, if it is recent enough to be
   * temporary. Later errors do not prolong the time for which the previous state serves instead.
   */
  private @Nullable QueryException findRecentReadError(DefectFinder finder, List<TableFile> files) {
    Set<FileDefect.Scope> knownScopes = publishedScopes;
    if (knownScopes == null) {
      return null;
    }
    long nowNanos = clock.getNanos();
    return files.stream()
        .filter(TableFile.Unreadable.class::isInstance)
        .map(TableFile.Unreadable.class::cast)
        .filter(file ->
            file.failure().sqlState() == SqlState.IO_ERROR
                || file.failure().sqlState() == SqlState.UNDEFINED_FILE)
        .filter(file -> !knownScopes.contains(findDefects(finder, file).getFirst().getScope()))
        .max(Comparator.comparingLong(file -> nowNanos - file.firstFailureNanos()))
        .filter(
            file -> nowNanos - file.firstFailureNanos() < TableFile.READ_ERROR_TIMEOUT.toNanos())
        .map(file -> file.failure().createException())
        .orElse(null);
  }

  private List<FileDefect> findDefects(DefectFinder finder, TableFile file) {
    return switch (file) {
      case TableFile.Unreadable unreadable ->
          List.of(
              finder.describeUnreadableFile(
                  file.object(), unreadable.overlay(), unreadable.ranges(), unreadable.failure()));
      case TableFile.Parsed(CatalogFile summary, FileSchema schema) ->
          finder.findDefects(file.object(), schema, summary.overlay(), footers);
    };
  }
}
