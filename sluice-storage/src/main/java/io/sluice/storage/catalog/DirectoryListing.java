package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.catalog.ListedFiles.ListedFile;
import io.sluice.storage.catalog.ListedFiles.Parent;
import io.sluice.storage.catalog.ListedFiles.ReadOutcome;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.store.DirectoryWatch;
import io.sluice.storage.store.ListingPass;
import io.sluice.storage.store.ListingPass.Change;
import io.sluice.storage.store.ListingVisitor;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Updates the {@link ListedFiles} of one directory to a set that it has had. Not thread-safe.
 *
 * <p>A pass over a directory is not atomic: it can miss a file that is moved or compacted, see one
 * twice, or see an arrival without an earlier one. Where the store reports changes, a {@link
 * WatchedUpdate} follows them. Elsewhere a pass that finds arrivals only chooses a cutoff time, and
 * the result is the set of files at that time. A later pass must confirm it:
 *
 * <ul>
 *   <li>Files that arrive after the cutoff are deferred, so arrivals need not pause.
 *   <li>A newly found file that may have arrived during that pass, but is not deferred, needs a
 *       further pass.
 *   <li>A removal, a replacement or a moved directory needs a new cutoff.
 *   <li>So does a <em>backdated</em> file, whose time precedes its arrival. If those keep arriving,
 *       the result is what one pass has found, and all later files are deferred.
 * </ul>
 *
 * <p>A file can be removed before any pass has seen it. The first pass never chooses the cutoff, so
 * that only happens to one that lives for less than a pass. To be exact then too, the first passes
 * of an update choose none, and two of them must find no change.
 *
 * <p>A file that is replaced before any pass has seen it looks like a later arrival. A pass sees
 * each name that exists at its start, so that start is an exact cutoff if the pass has found no
 * later version. Once a new file has been replaced, only such a pass chooses one.
 *
 * <p>In a large table, later passes skip known files where the store offers that, so that a short
 * pause of removals suffices. A last pass then only checks that none of them had been overwritten.
 */
final class DirectoryListing<S extends ReadOutcome> {
  /** An update fails once it has taken this time and {@link #MIN_PASS_COUNT} passes. */
  static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(5);

  static final int MIN_PASS_COUNT = 6;

  /** This many passes of an update wait for a pause of all changes, within its timeout. */
  private static final int STRICT_PASS_COUNT = 3;

  /** After this many passes with a backdated arrival, an update stops comparing times. */
  private static final int MAX_BACKDATED_PASS_COUNT = 2;

  private static final int MIN_SKIPPING_FILE_COUNT = 1000;

  /**
   * A file that moves can escape consecutive passes. While directories change, confirmation
   * therefore takes this many passes, or as many as fit into {@link #CONFIRMATION_TIME}.
   */
  private static final int CONFIRMATION_PASS_COUNT = 3;

  private static final Duration CONFIRMATION_TIME = Duration.ofMillis(100);

  /** After a file was removed twice within this many passes, no directory may change in a pass. */
  private static final int MOVE_HISTORY_PASS_COUNT = 16;

  private static final int MAX_MOVE_HISTORY_SIZE = 1024;

  /** Follows every {@link #MIN_PASS_COUNT}th pass, if that finds a change. */
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryListing.class);

  private final TableContext context;
  private final ObjectStore store;
  private final ListedFiles<S> files;
  private final Map<Long, Integer> removalPassesByFileId = new HashMap<>();
  private int updatePassCount;
  private long updateStartNanos;
  private int backdatedPassCount;

  /** The latest time that the last pass has listed, and the one before it. */
  private long lastListedNanos = ListingPass.BACKDATED_TIME;

  private long earlierListedNanos = ListingPass.BACKDATED_TIME;

  private int repeatedRemovalPassNumber = -MOVE_HISTORY_PASS_COUNT;
  private boolean isPassUnfinished;
  private boolean hasLoggedWatchFailure;

  /** Whether the last update found a change. If not, one pass without a watch may suffice. */
  private boolean isChanging = true;

  /** Null before the first pass of an update. */
  private @Nullable ListingPass previousPass;

  private boolean skipsKnownFiles;

  /** Null if the next pass chooses the cutoff. */
  private @Nullable Long cutoffNanos;

  /** The number and the total duration of the passes since the last one that found a change. */
  private int confirmingPassCount;

  private long confirmingNanos;

  /** Reads the files that a pass has found. */
  @FunctionalInterface
  interface FileReader<S> {
    /** Updates the states of {@code files}. Returns whether rows were replaced. */
    boolean readFiles(Stream<ListedFile<S>> files);
  }

  DirectoryListing(TableContext context, ObjectStore store) {
    this.context = context;
    this.store = store;
    this.files = new ListedFiles<>(context);
  }

  ListedFiles<S> getFiles() {
    return files;
  }

  /**
   * Lists the directory until the states of the files are a set that it has had. Blocks.
   *
   * @param removalListener is called if a file is removed
   * @throws QueryException with 72000 if files keep being removed, or 58P01 without the directory
   */
  void updateFiles(FileReader<S> reader, Runnable removalListener) {
    cutoffNanos = null;
    skipsKnownFiles = false;
    files.startUpdate();
    updatePassCount = 0;
    backdatedPassCount = 0;
    updateStartNanos = System.nanoTime();
    try {
      if ((isChanging || !runPass(reader, removalListener))
          && !tryWatchedUpdate(reader, removalListener)) {
        repeatPasses(reader, removalListener);
        isChanging = false;
      }
    } finally {
      previousPass = null;
      context.reservation().releaseDirectoryBytes();
    }
  }

  /** Returns false if the directory cannot be watched. */
  private boolean tryWatchedUpdate(FileReader<S> reader, Runnable removalListener) {
    WatchedUpdate<S> update = new WatchedUpdate<>(this, reader, removalListener);
    try (DirectoryWatch watch = store.watchDirectory(context.location(), update)) {
      if (watch == null) {
        return false;
      }
      isPassUnfinished = true;
      files.startPass();
      previousPass = null;
      cutoffNanos = null;
      update.runRounds(watch);
      isPassUnfinished = false;
      isChanging = files.hasChanged();
      return true;
    } catch (UncheckedIOException failure) {
      if (!hasLoggedWatchFailure) {
        hasLoggedWatchFailure = true;
        LOGGER.warn(
            "cannot watch \"{}\", so its removals must pause for two listings: {}",
            context.location(),
            failure.getMessage());
      }
      return false;
    } finally {
      if (isPassUnfinished) {
        files.removeUnreadFiles();
      }
    }
  }

  private void repeatPasses(FileReader<S> reader, Runnable removalListener) {
    long startNanos = System.nanoTime();
    for (int passCount = 1; !runPass(reader, removalListener); passCount++) {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (passCount >= MIN_PASS_COUNT && elapsedNanos > UPDATE_TIMEOUT.toNanos()) {
        throw createTimeoutError(elapsedNanos);
      }
      if (confirmingPassCount == 0 && passCount % MIN_PASS_COUNT == 0) {
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        cutoffNanos = null;
      }
    }
  }

  /**
   * Lists the directory although removals do not pause, after {@link #updateFiles} has failed for
   * that reason. Blocks. The files are then those of one instant, apart from the returned
   * locations, which may have had any file at that instant. Returns null if not even that is known.
   */
  @Nullable Set<String> listDespiteRemovals(FileReader<S> reader, Runnable removalListener) {
    Set<String> uncertainLocations = new HashSet<>();
    cutoffNanos = null;
    skipsKnownFiles = false;
    isPassUnfinished = true;
    long startNanos = System.nanoTime();
    try {
      for (int passCount = 0;
          passCount < MIN_PASS_COUNT || System.nanoTime() - startNanos < UPDATE_TIMEOUT.toNanos();
          passCount++) {
        Pass pass = new Pass(false);
        files.startPass();
        ListingPass outcome = visitFiles(pass, removalListener);
        previousPass = outcome;
        reader.readFiles(files.streamUndeferredFiles());
        // What the first pass finds removed was gone before the instant.
        if (passCount == 0) {
          continue;
        } else if (outcome.change() == Change.DIRECTORY_MOVED) {
          return null;
        }
        uncertainLocations.addAll(pass.changedLocations);
        if (cutoffNanos == null) {
          cutoffNanos = chooseCutoff(pass, outcome);
        } else if (pass.breaksCutoff) {
          cutoffNanos = null;
        } else if (!pass.mayMissArrival(outcome)) {
          files
              .streamUndeferredFiles()
              .filter(file -> file.state != null && file.state.hasVanished())
              .forEach(file -> uncertainLocations.add(file.object.location()));
          return uncertainLocations;
        }
      }
      return null;
    } finally {
      previousPass = null;
      context.reservation().releaseDirectoryBytes();
    }
  }

  void reserveDirectoryBytes(long totalBytes) {
    context.reservation().reserveDirectoryBytes(totalBytes);
  }

  QueryException createTimeoutError(long elapsedNanos) {
    return new QueryException(
        SqlState.SNAPSHOT_TOO_OLD,
        "files in \"%s\" were removed, replaced or moved throughout listing_millis=%d"
            .formatted(context.location(), TimeUnit.NANOSECONDS.toMillis(elapsedNanos)));
  }

  QueryException createMissingRootError() {
    return new QueryException(
        SqlState.UNDEFINED_FILE,
        "could not read \"%s\": the directory does not exist".formatted(context.location()));
  }

  /** Returns whether the pass has confirmed the set of files. */
  private boolean runPass(FileReader<S> reader, Runnable removalListener) {
    // The changes that a failed pass has found are not known any more.
    Pass pass = new Pass(isPassUnfinished);
    isPassUnfinished = true;
    files.startPass();
    updatePassCount++;
    if (skipsKnownFiles) {
      files.getEntries().stream()
          .filter(file -> !files.isSettled(file))
          .forEach(file -> file.parent.requiredPassNumber = files.getPassNumber());
    }
    long startNanos = System.nanoTime();
    ListingPass outcome = visitFiles(pass, removalListener);
    long elapsedNanos = System.nanoTime() - startNanos;
    pass.hasRemoval |= reader.readFiles(files.streamUndeferredFiles());
    isPassUnfinished = false;
    previousPass = outcome;
    skipsKnownFiles = files.getEntries().size() >= MIN_SKIPPING_FILE_COUNT;
    boolean needsNewCutoff = pass.hasRemoval || pass.breaksCutoff;
    if (needsNewCutoff || (cutoffNanos == null && pass.hasArrival)) {
      confirmingPassCount = 0;
      confirmingNanos = 0;
      // Only the next pass is sure to find all arrivals that preceded a removal.
      cutoffNanos =
          needsNewCutoff || updatePassCount == 1 || isStrictPass(updatePassCount + 1)
              ? null
              : findCutoff(pass, outcome);
      return false;
    }
    confirmingPassCount++;
    confirmingNanos += elapsedNanos;
    return (updatePassCount == 1 || confirmingPassCount > 1 || !isStrictPass(updatePassCount))
        && !pass.mayMissArrival(outcome)
        && files
            .streamUndeferredFiles()
            .allMatch(file -> file.state != null && !file.state.hasVanished())
        && (outcome.change() == Change.NONE_KNOWN || isConfirmedDespiteChanges())
        && (!pass.hasSkippedFile || verifySkippedFiles());
  }

  /** Returns null if a later pass may give an exact cutoff, and this one cannot. */
  private @Nullable Long findCutoff(Pass pass, ListingPass outcome) {
    if (outcome.startNanos() == ListingPass.UNKNOWN_TIME) {
      return chooseCutoff(pass, outcome);
    } else if (!pass.hasUntimedArrival && pass.maxListedNanos < outcome.startNanos()) {
      return outcome.startNanos();
    }
    return files.replacesNewFiles() ? null : chooseCutoff(pass, outcome);
  }

  private long chooseCutoff(Pass pass, ListingPass outcome) {
    return backdatedPassCount >= MAX_BACKDATED_PASS_COUNT
        ? Long.MIN_VALUE
        : Math.max(outcome.endNanos(), pass.maxArrivalNanos);
  }

  private boolean isStrictPass(int passCount) {
    return passCount <= STRICT_PASS_COUNT
        && System.nanoTime() - updateStartNanos < UPDATE_TIMEOUT.toNanos();
  }

  /**
   * Returns false, and makes the next pass a full one, if a skipped file has changed. A late time
   * of its last change would not show that there was no earlier one.
   */
  private boolean verifySkippedFiles() {
    store.visitObjects(
        context.location(),
        (location, _, fingerprint, _, _) -> {
          ListedFile<S> file = files.findFile(location);
          if (file != null
              && file.parent.skipPassNumber == files.getPassNumber()
              && fingerprint != file.fingerprint) {
            skipsKnownFiles = false;
          }
        });
    return skipsKnownFiles;
  }

  private boolean isConfirmedDespiteChanges() {
    return files.getPassNumber() - repeatedRemovalPassNumber >= MOVE_HISTORY_PASS_COUNT
        && (confirmingPassCount >= CONFIRMATION_PASS_COUNT
            || confirmingNanos >= CONFIRMATION_TIME.toNanos());
  }

  private ListingPass visitFiles(Pass pass, Runnable removalListener) {
    removalPassesByFileId
        .values()
        .removeIf(removalPass -> files.getPassNumber() - removalPass > MOVE_HISTORY_PASS_COUNT);
    boolean isComplete = false;
    try {
      ListingPass outcome =
          previousPass == null
              ? store.visitObjects(context.location(), pass)
              : store.visitObjectsAgain(context.location(), previousPass, pass);
      if (outcome.change() == Change.ROOT_MISSING) {
        throw createMissingRootError();
      }
      pass.hasRemoval |= outcome.change() == Change.DIRECTORY_MOVED;
      backdatedPassCount += pass.hasBackdatedArrival ? 1 : 0;
      earlierListedNanos = lastListedNanos;
      lastListedNanos = pass.maxListedNanos;
      for (ListedFile<S> file : files.getEntries()) {
        if (file.parent.skipPassNumber == files.getPassNumber()) {
          file.passNumber = files.getPassNumber();
        } else if (file.passNumber != files.getPassNumber()
            && !isTemporary(file.object.location())) {
          pass.recordRemoval(file);
        }
      }
      files.removeAbsentFiles(removalListener);
      isComplete = true;
      return outcome;
    } finally {
      if (!isComplete) {
        files.removeUnreadFiles();
      }
    }
  }

  private static boolean isTemporary(String location) {
    return DataFileDetector.hasTemporaryName(location);
  }

  private final class Pass implements ListingVisitor {
    /** Whether a version that may have had rows was deleted, replaced or moved. */
    boolean hasRemoval;

    /** Where a file that is not deferred was removed or has changed. */
    final List<String> changedLocations = new ArrayList<>();

    boolean hasSkippedFile;

    /** These three describe the new versions that are not deferred. */
    boolean hasArrival;

    boolean hasUntimedArrival;
    long maxArrivalNanos = ListingPass.UNKNOWN_TIME;

    long maxListedNanos = ListingPass.BACKDATED_TIME;
    boolean hasBackdatedArrival;

    /** Whether a backdated file may have arrived after one that is deferred. */
    boolean breaksCutoff;

    Pass(boolean hasRemoval) {
      this.hasRemoval = hasRemoval;
    }

    @Override
    public void visitObject(
        String location,
        Supplier<StoredObject> object,
        long fingerprint,
        long fileId,
        long arrivalNanos) {
      ListedFile<S> file = files.findFile(location);
      boolean isNewVersion = file == null;
      if (file == null) {
        file = files.addFile(location, object.get());
      } else if (file.passNumber == files.getPassNumber()) {
        // Names that are not UTF-8 can have one location, which cannot be opened.
        return;
      } else if (fingerprint == 0 || fingerprint != file.fingerprint) {
        StoredObject listed = object.get();
        isNewVersion = !file.object.equals(listed);
        if (isNewVersion) {
          replaceVersion(file, listed);
        }
      }
      files.recordVisit(file, fingerprint, fileId);
      maxListedNanos = Math.max(maxListedNanos, arrivalNanos);
      boolean hasRows = file.state != null && file.state.hasRows();
      if ((isNewVersion || file.isDeferred) && !hasRows) {
        file.isDeferred = cutoffNanos != null && arrivalNanos > cutoffNanos;
        // The first pass finds most new files, and chooses no cutoff that a removal could void.
        file.isUnfinished =
            updatePassCount > 1 && !file.isDeferred && ParquetFile.isUnfinished(store, location);
        if (isNewVersion && isBackdated(arrivalNanos) && !isTemporary(location)) {
          hasBackdatedArrival = true;
          breaksCutoff |= cutoffNanos != null && !file.isDeferred;
        }
        if (!file.isDeferred && !isTemporary(location)) {
          hasArrival = true;
          hasUntimedArrival |= arrivalNanos == ListingPass.UNKNOWN_TIME;
          maxArrivalNanos = Math.max(maxArrivalNanos, arrivalNanos);
        }
      }
    }

    /** A file that the previous pass lacked has arrived after all files of the one before that. */
    private boolean isBackdated(long arrivalNanos) {
      return previousPass != null
          && previousPass.startNanos() == ListingPass.UNKNOWN_TIME
          && arrivalNanos != ListingPass.UNKNOWN_TIME
          && (arrivalNanos == ListingPass.BACKDATED_TIME || arrivalNanos < earlierListedNanos);
    }

    /** Returns whether a file from before the cutoff may have arrived behind this pass. */
    boolean mayMissArrival(ListingPass outcome) {
      return hasArrival && (hasUntimedArrival || maxArrivalNanos >= outcome.startNanos());
    }

    @Override
    public boolean tryKeepFiles(String directory) {
      Parent parent = files.findParent(directory);
      if (!skipsKnownFiles
          || (parent != null && parent.requiredPassNumber == files.getPassNumber())) {
        return false;
      }
      if (parent != null) {
        parent.skipPassNumber = files.getPassNumber();
        hasSkippedFile = true;
      }
      return true;
    }

    @Override
    public void visitHidden(String location) {
      ForeignFormats.checkHiddenEntry(location);
    }

    @Override
    public void reserveDirectoryBytes(long totalBytes) {
      DirectoryListing.this.reserveDirectoryBytes(totalBytes);
    }

    @Override
    public void visitVanished(String location) {
      if (!isTemporary(location)) {
        hasRemoval = true;
        changedLocations.add(location);
      }
    }

    /**
     * A version that changed before it was read may have had rows, unless it was seen unfinished.
     * Its size and inode prove nothing: inodes are reused, and files are rewritten in place. A new
     * hard link changes the version of a file without a {@code fileId}, so there the {@link
     * FileReader} decides.
     */
    private void replaceVersion(ListedFile<S> file, StoredObject listed) {
      if (file.state instanceof ReadOutcome state
          && (state.hasRows()
              ? file.fileId != 0
              : state.hasVanished() && !file.isUnfinished && !file.isDeferred)) {
        recordRemoval(file);
        files.recordReplacement(file);
      }
      recordChange(file);
      file.object = listed;
      file.isUnfinished = false;
    }

    private void recordChange(ListedFile<S> file) {
      if (!file.isDeferred && !isTemporary(file.object.location())) {
        changedLocations.add(file.object.location());
      }
    }

    void recordRemoval(ListedFile<S> file) {
      hasRemoval = true;
      recordChange(file);
      if (file.fileId != 0) {
        if (removalPassesByFileId.get(file.fileId) instanceof Integer previous
            && previous != files.getPassNumber()) {
          repeatedRemovalPassNumber = files.getPassNumber();
        }
        if (removalPassesByFileId.size() < MAX_MOVE_HISTORY_SIZE) {
          removalPassesByFileId.put(file.fileId, files.getPassNumber());
        }
      }
    }
  }
}
