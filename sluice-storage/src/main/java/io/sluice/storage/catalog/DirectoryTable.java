package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the table that is made of the Parquet files below one directory. Not thread-safe.
 *
 * <p>An unreadable file makes every scan of the table fail. The exception is a file that is still
 * being written: one without a trailer that was never readable, and that appeared or changed within
 * {@link #WRITE_TIMEOUT}.
 */
final class DirectoryTable {
  static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);
  static final int CONCURRENT_FOOTER_READS = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryTable.class);
  private static final Pattern PARQUET_EXTENSION = Pattern.compile("(?i)parquet|parq|pq");

  private final String location;
  private final FooterCache footers;
  private final Clock clock;
  private final TableAssembler assembler;
  private final Map<List<Column>, List<Column>> schemas = new ConcurrentHashMap<>();
  private final FileReservation reservation;
  private final ListedFiles<FileState> states = new ListedFiles<>();
  private boolean isSnapshotStale;
  private @Nullable TableSnapshot snapshot;

  /** The outcome of reading the footer of one version of a file. */
  private sealed interface FileState {
    StoredObject object();
  }

  private record Complete(StoredObject object, CatalogFile file) implements FileState {}

  private record Incomplete(StoredObject object, QueryException failure, long deadlineNanos)
      implements FileState {}

  private record Unreadable(StoredObject object, QueryException failure, boolean wasReadable)
      implements FileState {}

  /** A listed file whose footer must be read. */
  private record Change(StoredObject object, @Nullable FileState previous) {}

  DirectoryTable(
      String location,
      TableAssembler assembler,
      FileReservation reservation,
      FooterCache footers,
      Clock clock) {
    this.location = location;
    this.footers = footers;
    this.clock = clock;
    this.assembler = assembler;
    this.reservation = reservation;
  }

  /**
   * Lists the table's directory and returns its snapshot, or null if it has no files. If this
   * throws, the next call repeats the unfinished work.
   *
   * @param isFirstListing whether nothing is known about when the files appeared
   */
  @Nullable TableSnapshot refreshSnapshot(boolean isFirstListing) {
    try {
      listChanges().stream()
          .gather(
              Gatherers.mapConcurrent(
                  CONCURRENT_FOOTER_READS, change -> readState(change, isFirstListing)))
          .forEach(this::updateState);
      isSnapshotStale |= states.removeUnmarkedFiles();
    } finally {
      reservation.setFileCount(states.getFileCount());
    }
    if (isSnapshotStale) {
      snapshot = assembleSnapshot();
      isSnapshotStale = false;
    }
    return snapshot;
  }

  /** Returns whether a file lacks its trailer, and has not been seen to be written. */
  boolean hasUndecidedFile() {
    return states
        .streamStates()
        .anyMatch(state ->
            state instanceof Unreadable unreadable
                && !unreadable.wasReadable()
                && lacksTrailer(state.object()));
  }

  private List<Change> listChanges() {
    List<Change> changes = new ArrayList<>();
    states.startListing();
    footers
        .getStore()
        .visitObjects(
            location,
            object -> {
              if (!isDataFile(object)) {
                return;
              }
              FileState state = states.markFile(object.location());
              if (state == null || !state.object().equals(object) || hasTransientFailure(state)) {
                changes.add(new Change(object, state));
                reservation.setFileCount(states.getFileCount() + changes.size());
              } else if (state instanceof Incomplete incomplete
                  && clock.getNanos() - incomplete.deadlineNanos() >= 0) {
                updateState(new Unreadable(object, incomplete.failure(), false));
              }
            });
    return changes;
  }

  private void updateState(FileState state) {
    states.putState(state.object().location(), state);
    isSnapshotStale = true;
  }

  private @Nullable TableSnapshot assembleSnapshot() {
    List<CatalogFile> files = new ArrayList<>(states.getFileCount());
    QueryException failure = null;
    for (FileState state : states.streamStates().toList()) {
      if (state instanceof Complete readable) {
        files.add(readable.file());
      } else if (state instanceof Unreadable unreadable && failure == null) {
        failure = unreadable.failure();
      }
    }
    List<Column> columns = List.of();
    try {
      columns = SchemaMerger.mergeSchemas(location, files);
    } catch (QueryException exception) {
      failure = exception;
    }
    if (failure != null) {
      LOGGER.warn(failure.getMessage());
      return assembler.assembleFailedTable(columns, failure);
    }
    if (files.isEmpty()) {
      // A table whose files were all deleted keeps its columns while its directory exists.
      columns = snapshot == null ? List.of() : snapshot.getColumns();
    }
    return columns.isEmpty() ? null : assembler.assembleTable(columns, List.of(), files);
  }

  private FileState readState(Change change, boolean isFirstListing) {
    StoredObject object = change.object();
    FileState previous = change.previous();
    boolean wasReadable =
        previous instanceof Complete
            || (previous instanceof Unreadable unreadable && unreadable.wasReadable());
    try {
      ParquetFooter footer = footers.getFooter(object);
      List<Column> columns =
          footer.schema().members().stream()
              .map(member -> Column.createNested(member.name(), member.field().buildNestedType()))
              .toList();
      List<Column> sharedColumns = schemas.computeIfAbsent(columns, _ -> columns);
      return new Complete(object, CatalogFile.summarizeFooter(object, footer, sharedColumns));
    } catch (QueryException failure) {
      boolean isChanging = failure.getSqlState() == SqlState.UNDEFINED_FILE;
      if (!wasReadable && (isChanging || (!isFirstListing && lacksTrailer(object)))) {
        if (!(previous instanceof Incomplete)) {
          LOGGER.warn("leaving out file \"{}\" while it is being written", object.location());
        }
        return new Incomplete(object, failure, clock.getNanos() + WRITE_TIMEOUT.toNanos());
      }
      return new Unreadable(object, failure, wasReadable);
    }
  }

  private boolean lacksTrailer(StoredObject object) {
    try (ParquetFile file = new ParquetFile(object, footers.getStore().openObject(object))) {
      return !file.hasTrailer();
    } catch (QueryException failure) {
      return failure.getSqlState() == SqlState.UNDEFINED_FILE;
    }
  }

  /** Returns whether reading the same version of a file again may succeed. */
  static boolean isTransient(QueryException failure) {
    return failure.getSqlState() == SqlState.IO_ERROR
        || failure.getSqlState() == SqlState.UNDEFINED_FILE;
  }

  private static boolean hasTransientFailure(FileState state) {
    return state instanceof Unreadable unreadable && isTransient(unreadable.failure());
  }

  /** Hive and Trino write Parquet files without an extension; empty ones are markers. */
  private static boolean isDataFile(StoredObject object) {
    String fileName = object.location().substring(object.location().lastIndexOf('/') + 1);
    int separator = fileName.lastIndexOf('.');
    return separator < 0
        ? object.size() > 0
        : PARQUET_EXTENSION.matcher(fileName.substring(separator + 1)).matches();
  }
}
