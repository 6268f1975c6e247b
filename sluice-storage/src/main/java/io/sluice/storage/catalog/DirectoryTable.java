package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.catalog.ListedFiles.ListedFile;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.HivePartitions;
import io.sluice.storage.source.ReadFailure;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the table that is made of the Parquet files below one directory. Not thread-safe.
 *
 * <p>A truncated file and one that is being written have the same bytes, so history decides. A file
 * without a trailer is left out if it was never readable, and appeared or changed within {@link
 * #WRITE_TIMEOUT}. Any other is unreadable.
 */
final class DirectoryTable {
  static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

  /**
   * How long a refresh waits for a file without a trailer that may have a writer: one that was
   * readable, or that the first listing found.
   */
  private static final Duration OBSERVATION_TIMEOUT = Duration.ofMillis(1500);

  /** A temporary file that stays unchanged for this time may hold rows that no other file has. */
  static final Duration TEMPORARY_FILE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration OBSERVATION_INTERVAL = Duration.ofMillis(20);
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryTable.class);

  private final TableContext context;
  private final ObjectStore store;
  private final DirectoryListing<FileState> listing;
  private final NullColumnResolver nullColumns;
  private final BackgroundHasher hasher;
  private boolean isFirstListing = true;
  private boolean isStateStale;
  private TableState state = TableState.EMPTY;

  /** The merger of the files of {@link #state}. */
  private @Nullable SchemaMerger merger;

  /** Null unless files have only been added since {@link #state} was built. */
  private @Nullable Arrivals arrivals;

  private static final class Arrivals {
    final List<TableFile.Parsed> files = new ArrayList<>();
    int skippedCountChange;

    /**
     * Returns false if the change of a file from {@code previous} to {@code next} is no arrival.
     */
    boolean tryAddChange(@Nullable FileState previous, FileState next) {
      if (previous != null && !(previous instanceof Incomplete)) {
        return false;
      } else if (next instanceof Included(_, TableFile.Parsed file, _)) {
        files.add(file);
        skippedCountChange -= previous == null ? 0 : 1;
        return true;
      }
      skippedCountChange += previous == null ? 1 : 0;
      return next instanceof Incomplete;
    }
  }

  private sealed interface FileState extends ListedFiles.ReadOutcome {
    @Override
    default boolean hasRows() {
      return this instanceof Included(_, TableFile.Parsed _, _);
    }

    @Override
    default boolean hasVanished() {
      return false;
    }
  }

  private record Included(StoredObject listed, TableFile file, boolean wasReadable)
      implements FileState {}

  private record Incomplete(StoredObject listed, long deadlineNanos, boolean hasVanished)
      implements FileState {}

  /**
   * A file that is not part of the table.
   *
   * @param checkNanos when to find out whether it is a complete Parquet file, or null if known
   */
  private record Skipped(StoredObject listed, @Nullable Long checkNanos, boolean isParquet)
      implements FileState {}

  DirectoryTable(TableContext context) {
    this.context = context;
    this.store = context.footers().getStore();
    this.nullColumns = new NullColumnResolver(context);
    this.hasher = new BackgroundHasher(store);
    this.listing = new DirectoryListing<>(context, store);
  }

  /** Lists the table's directory. If this throws, the next call repeats the unfinished work. */
  TableState refreshState() {
    arrivals = isStateStale ? null : new Arrivals();
    hasher.hashObjects(
        listing
            .getFiles()
            .streamUndeferredFiles()
            .filter(this::lacksHash)
            .map(ListedFile::getObject));
    Set<ListedFile<FileState>> observedFiles = ConcurrentHashMap.newKeySet();
    try {
      readChanges(observedFiles);
    } catch (QueryException failure) {
      if (failure.getSqlState() != SqlState.SNAPSHOT_TOO_OLD) {
        throw failure;
      }
      return buildPartialState(failure, observedFiles);
    }
    long deadlineNanos = System.nanoTime() + OBSERVATION_TIMEOUT.toNanos();
    while (!observedFiles.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(OBSERVATION_INTERVAL.toNanos());
      observedFiles.removeIf(file -> file.state instanceof Incomplete);
      readChanges(observedFiles);
      observedFiles.retainAll(
          listing
              .getFiles()
              .streamFiles()
              .filter(observedFiles::contains)
              .collect(Collectors.toSet()));
    }
    if (nullColumns.pollNewResult() || (arrivals != null && context.isStateOutdated())) {
      isStateStale = true;
    } else if (isStateStale && arrivals != null && tryAppendFiles(arrivals)) {
      isStateStale = false;
    }
    arrivals = null;
    if (isStateStale) {
      TableState built = buildState(streamIncludedFiles());
      state =
          nullColumns.addConflicts(built, streamIncludedFiles())
              ? buildState(streamIncludedFiles())
              : built;
      isStateStale = false;
    }
    return state;
  }

  /** Adds the files to the state without visiting the others, unless they affect those. */
  private boolean tryAppendFiles(Arrivals added) {
    TableSnapshot previous = state.snapshot();
    if (previous == null || merger == null || state.isPartial() || nullColumns.hasConflicts()) {
      return false;
    }
    added.files.sort(Comparator.comparing(file -> file.object().location()));
    added.files.forEach(file -> ForeignFormats.checkContent(context.location(), file));
    if (added.files.stream().allMatch(merger::tryInsertFile)
        && merger.buildColumns(context.tenantColumn()).equals(previous.getColumns())
        && merger.getUncertainKeys().isEmpty()
        && context.stateBuilder().tryAppendFiles(previous, added.files)
            instanceof TableSnapshot next) {
      state =
          new TableState(next, state.defects(), 0)
              .withSkippedFiles(
                  state.skippedFileCount() + added.skippedCountChange, state.warning());
      return true;
    }
    return false;
  }

  /**
   * Reads the changed files, and keeps those that need another listing in {@code observedFiles}.
   */
  private void readChanges(Set<ListedFile<FileState>> observedFiles) {
    releaseUnusedFooters();
    listing.updateFiles(files -> readFiles(files, observedFiles), this::handleRemoval);
  }

  private void handleRemoval() {
    arrivals = null;
    isStateStale = true;
    releaseUnusedFooters();
  }

  /**
   * Builds a state in which the files that were removed during the listing are unreadable with
   * {@code timeout}. It gives an exact answer to each query that excludes their partitions.
   */
  private TableState buildPartialState(
      QueryException timeout, Set<ListedFile<FileState>> observedFiles) {
    Set<String> uncertainLocations =
        listing.listDespiteRemovals(files -> readFiles(files, observedFiles), this::handleRemoval);
    isStateStale = true;
    if (uncertainLocations == null
        || uncertainLocations.stream()
            .anyMatch(
                location -> HivePartitions.parsePath(context.location(), location).isEmpty())) {
      throw timeout;
    }
    long failureNanos = context.clock().getNanos();
    ReadFailure failure = ReadFailure.summarizeException(timeout);
    Stream<TableFile> uncertainFiles =
        uncertainLocations.stream()
            .map(location ->
                new TableFile.Unreadable(
                    new StoredObject(location, 0, ""),
                    failure,
                    failureNanos,
                    FileOverlay.NONE,
                    Map.of()));
    TableState built =
        buildState(
            Stream.concat(
                streamIncludedFiles()
                    .filter(file -> !uncertainLocations.contains(file.object().location())),
                uncertainFiles));
    return uncertainLocations.isEmpty() ? built : built.markPartial();
  }

  /** Returns whether the rows of a file were replaced. */
  private boolean readFiles(
      Stream<ListedFile<FileState>> files, Set<ListedFile<FileState>> observedFiles) {
    AtomicBoolean hasReplacement = new AtomicBoolean();
    files
        .filter(this::needsReading)
        // A read reserves its footer, which the next refresh must release even if no read succeeds.
        .peek(_ -> isStateStale = true)
        .gather(
            CatalogReads.mapUnorderedReads(
                TableFile.CONCURRENT_FOOTER_READS,
                file -> Map.entry(file, readState(file, observedFiles))))
        .forEach(result -> {
          if (result.getKey().state instanceof Included(_, TableFile.Parsed previous, _)
              && !(result.getValue() instanceof Included next && next.file().equals(previous))) {
            hasReplacement.set(true);
          }
          if (arrivals != null
              && !arrivals.tryAddChange(result.getKey().state, result.getValue())) {
            arrivals = null;
          }
          result.getKey().state = result.getValue();
          isStateStale = true;
        });
    isFirstListing = false;
    return hasReplacement.get();
  }

  private boolean needsReading(ListedFile<FileState> file) {
    return switch (file.state) {
      case null -> true;
      case FileState known when !known.listed().equals(file.getObject()) -> true;
      case Incomplete incomplete ->
          incomplete.hasVanished() || context.clock().getNanos() - incomplete.deadlineNanos() >= 0;
      case Included(_, TableFile.Unreadable unreadable, _) ->
          TableFile.isTransient(unreadable.failure().sqlState());
      case Included _ -> lacksHash(file) && hasher.isHashed(file.getObject());
      case Skipped(_, Long checkNanos, _) when checkNanos != null ->
          context.clock().getNanos() - checkNanos >= 0;
      default -> false;
    };
  }

  private boolean lacksHash(ListedFile<FileState> file) {
    return file.state instanceof Included(_, TableFile.Parsed parsed, _)
        && !store.isIdentified(parsed.object());
  }

  private FileState readState(
      ListedFile<FileState> file, Set<ListedFile<FileState>> observedFiles) {
    StoredObject listed = file.getObject();
    TableFile previous = file.state instanceof Included included ? included.file() : null;
    boolean wasReadable = file.state instanceof Included included && included.wasReadable();
    boolean wasObserved = observedFiles.remove(file);
    try {
      if (wasReadable || DataFileDetector.isDataFile(store, listed)) {
        return new Included(listed, readFile(listed, previous), true);
      } else if (listed.size() > 0
          && !(file.state instanceof Skipped skipped && skipped.listed().size() > 0)) {
        LOGGER.warn("skipping file \"{}\", which is temporary or not Parquet", listed.location());
      }
      return skipFile(file);
    } catch (QueryException failure) {
      TableFile.rethrowRefusal(failure);
      boolean hasVanished = failure.getSqlState() == SqlState.UNDEFINED_FILE;
      boolean mayHaveWriter =
          hasVanished || (failure.getSqlState() == SqlState.DATA_CORRUPTED && lacksTrailer(listed));
      boolean hasChanged =
          file.state == null ? !isFirstListing : !file.state.listed().equals(listed);
      boolean isIncomplete =
          mayHaveWriter && !wasReadable && (hasChanged || (hasVanished && file.state == null));
      boolean wasIncomplete = file.state instanceof Incomplete;
      if (isIncomplete) {
        return new Incomplete(
            listed, context.clock().getNanos() + WRITE_TIMEOUT.toNanos(), hasVanished);
      }
      boolean isFirstFailure = !wasIncomplete && !(previous instanceof TableFile.Unreadable);
      if (mayHaveWriter && (isFirstFailure || wasObserved)) {
        observedFiles.add(file);
      }
      long failureNanos = TableFile.Unreadable.getFirstFailureNanos(previous, context.clock());
      return new Included(
          listed,
          new TableFile.Unreadable(
              listed,
              TableFile.retainFailure(failure, context),
              failureNanos,
              FileOverlay.NONE,
              Map.of()),
          wasReadable);
    }
  }

  private TableFile readFile(StoredObject listed, @Nullable TableFile previous) {
    StoredObject previousObject = previous instanceof TableFile.Parsed ? previous.object() : null;
    StoredObject object = store.identifyContent(listed, previousObject);
    return previous != null && object.equals(previousObject)
        ? previous
        : TableFile.readFooter(object, context);
  }

  private Skipped skipFile(ListedFile<FileState> file) {
    StoredObject listed = file.getObject();
    if (!DataFileDetector.hasTemporaryName(listed.location())) {
      return new Skipped(listed, null, false);
    } else if (!isFirstListing && (file.state == null || !file.state.listed().equals(listed))) {
      return new Skipped(
          listed, context.clock().getNanos() + TEMPORARY_FILE_TIMEOUT.toNanos(), false);
    }
    return new Skipped(listed, null, !lacksTrailer(listed));
  }

  private @Nullable SkipWarning findWarning() {
    List<String> locations =
        listing
            .getFiles()
            .streamFiles()
            .filter(file -> file.state instanceof Skipped skipped && skipped.isParquet())
            .map(file -> file.getObject().location())
            .toList();
    return locations.isEmpty()
        ? null
        : new SkipWarning(
            "complete Parquet files that are named as temporary files or backups",
            locations.size(),
            locations.getFirst());
  }

  private boolean lacksTrailer(StoredObject object) {
    try (ParquetFile file = new ParquetFile(object, store.openObject(object))) {
      return !file.hasTrailer();
    } catch (QueryException failure) {
      return failure.getSqlState() == SqlState.UNDEFINED_FILE;
    }
  }

  private void releaseUnusedFooters() {
    if (isStateStale) {
      context.reservation().retainFooters(streamIncludedFiles());
    }
  }

  private Stream<TableFile> streamIncludedFiles() {
    return listing
        .getFiles()
        .streamFiles()
        .map(file -> file.state instanceof Included included ? included.file() : null)
        .filter(Objects::nonNull);
  }

  private TableState buildState(Stream<TableFile> includedFiles) {
    List<TableFile> files = nullColumns.resolveFiles(includedFiles.toList());
    files.forEach(file -> ForeignFormats.checkContent(context.location(), file));
    int skippedFileCount =
        (int) (listing.getFiles().streamFiles().count() - streamIncludedFiles().count());
    merger = new SchemaMerger(context.location());
    files.forEach(merger::addFile);
    List<Column> columns = merger.buildColumns(context.tenantColumn());
    nullColumns.setUncertainKeys(merger.getUncertainKeys());
    TableSnapshot previous = state.snapshot();
    if (files.isEmpty()) {
      if (previous == null) {
        return TableState.EMPTY;
      }
      checkDirectoryExists();
    }
    if (columns.isEmpty() && previous != null) {
      // A table without a readable file keeps its columns, so its state shows which files are gone.
      columns = previous.getColumns();
    }
    return context
        .stateBuilder()
        .buildState(columns, List.of(), Set.of(), files, List.of())
        .withSkippedFiles(skippedFileCount, findWarning());
  }

  /** An S3 prefix whose keys were all deleted is not an empty table. */
  private void checkDirectoryExists() {
    String location = context.location();
    int separator = location.lastIndexOf('/');
    if (!store
        .listDirectories(location.substring(0, separator))
        .contains(location.substring(separator + 1))) {
      throw ObjectStore.createVanishedError(location);
    }
  }
}
