package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.DirectoryWatch;
import io.sluice.storage.store.ListingPass;
import io.sluice.storage.store.ListingPass.Change;
import io.sluice.storage.store.ListingVisitor;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files below one directory, each with a state of type {@code S}. Not thread-safe.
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
 * <p>In a large table, later passes skip known files where the store offers that, so that a short
 * pause of removals suffices. A last pass then only checks that none of them had been overwritten.
 *
 * <p>A pass marks entries in place. Building a new map each time would make the collector copy an
 * object for every file, and pause the node's queries.
 */
final class DirectoryListing<S extends DirectoryListing.ReadOutcome> {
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

  /** For this many updates, the loss of a new file counts in {@link #losesNewFiles}. */
  private static final int MAX_LOSS_AGE = 4;

  /** Follows every {@link #MIN_PASS_COUNT}th pass, if that finds a change. */
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryListing.class);

  private final TableContext context;
  private final ObjectStore store;
  private final Map<String, ListedFile<S>> filesByLocation = new HashMap<>();
  private final List<ListedFile<S>> files = new ArrayList<>();
  private final Map<Long, Integer> removalPassesByFileId = new HashMap<>();
  private final Map<String, Parent> parentsByLocation = new HashMap<>();
  private int passNumber;

  /** The number of the current update, and of the last one that found a change. */
  private int updateNumber;

  private int changeUpdateNumber;
  private int updatePassCount;
  private long updateStartNanos;
  private int backdatedPassCount;

  /** The latest time that the last pass has listed, and the one before it. */
  private long lastListedNanos = ListingPass.BACKDATED_TIME;

  private long earlierListedNanos = ListingPass.BACKDATED_TIME;

  /** The last two updates that lacked a file which the update before each had added. */
  private int lossUpdateNumber = Integer.MIN_VALUE;

  private int previousLossUpdateNumber = Integer.MIN_VALUE;

  private int repeatedRemovalPassNumber = -MOVE_HISTORY_PASS_COUNT;
  private long longLocationBytes;
  private boolean isSorted;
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

  /** The outcome of reading one listed version of a file. */
  interface ReadOutcome {
    StoredObject listed();

    /** Returns whether the file's rows are part of the table. */
    boolean hasRows();

    /** Returns whether the file was gone, so that only another pass can tell what it was. */
    boolean hasVanished();
  }

  /** Reads the files that a pass has found. */
  @FunctionalInterface
  interface FileReader<S> {
    /** Updates the states of {@code files}. Returns whether rows were replaced. */
    boolean readFiles(Stream<ListedFile<S>> files);
  }

  /** The directory of some files, with the numbers of the passes that treat it specially. */
  private static final class Parent {
    int usePassNumber;
    int skipPassNumber;

    /** This pass must visit it, because one of its files may be being written. */
    int requiredPassNumber;

    /** Its files are absent. Those that are visited again get a new parent. */
    boolean isAbsent;
  }

  /** The latest listed version of a file. */
  static final class ListedFile<S> {
    @Nullable S state;
    private Parent parent;
    private StoredObject object;
    private long fingerprint;
    private long fileId;
    private long inode;
    private int passNumber;

    /** The update that added the location. */
    private int updateNumber;

    /** Whether {@link #object} arrived after the cutoff, so that {@link #state} stays as it is. */
    private boolean isDeferred;

    private ListedFile(StoredObject object, Parent parent) {
      this.parent = parent;
      this.object = object;
    }

    StoredObject getObject() {
      return object;
    }
  }

  DirectoryListing(TableContext context, ObjectStore store) {
    this.context = context;
    this.store = store;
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
    updateNumber++;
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
      passNumber++;
      previousPass = null;
      cutoffNanos = null;
      update.runRounds(watch);
      isPassUnfinished = false;
      isChanging = changeUpdateNumber == updateNumber;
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
        removeFiles(file -> file.state == null);
        context.reservation().setFileCount(files.size(), longLocationBytes);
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
        passNumber++;
        ListingPass outcome = visitFiles(pass, removalListener);
        previousPass = outcome;
        reader.readFiles(streamUndeferredFiles());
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
          streamUndeferredFiles()
              .filter(file -> file.state != null && file.state.hasVanished())
              .forEach(file -> uncertainLocations.add(file.object.location()));
          return uncertainLocations;
        }
      }
      return null;
    } finally {
      previousPass = null;
    }
  }

  /** Returns the files that have a state, in the order of their locations. */
  Stream<ListedFile<S>> streamFiles() {
    // Only the files that were added since the last call are out of order, so this is a merge.
    if (!isSorted) {
      files.sort(Comparator.comparing(file -> file.object.location()));
      isSorted = true;
    }
    return files.stream().filter(file -> file.state != null);
  }

  Stream<ListedFile<S>> streamUndeferredFiles() {
    return files.stream().filter(file -> !file.isDeferred);
  }

  /** Records the current version at {@code location}. */
  ListedFile<S> markPresent(
      String location, Supplier<StoredObject> object, long fingerprint, long fileId, long inode) {
    ListedFile<S> file = filesByLocation.get(location);
    if (file == null) {
      file = addFile(location, object.get());
    } else if (fingerprint != file.fingerprint) {
      file.object = object.get();
      changeUpdateNumber = updateNumber;
    }
    file.isDeferred = false;
    recordVisit(file, fingerprint, fileId, inode);
    return file;
  }

  void markAbsent(String location) {
    if (filesByLocation.get(location) instanceof ListedFile<S> file) {
      file.passNumber = 0;
    }
  }

  void markDirectoryAbsent(String directory) {
    if (parentsByLocation.remove(directory) instanceof Parent parent) {
      parent.isAbsent = true;
    }
  }

  boolean hasFile(String location) {
    return filesByLocation.get(location) instanceof ListedFile<S> file && isPresent(file);
  }

  /** Returns whether new files have repeatedly been removed before the next update. */
  boolean losesNewFiles() {
    return previousLossUpdateNumber >= updateNumber - MAX_LOSS_AGE;
  }

  boolean isPresent(ListedFile<S> file) {
    return file.passNumber == passNumber && !file.parent.isAbsent;
  }

  void removeAbsentFiles(Runnable removalListener) {
    if (lossUpdateNumber != updateNumber
        && files.stream()
            .anyMatch(file ->
                !isPresent(file) && isSettled(file) && file.updateNumber == updateNumber - 1)) {
      previousLossUpdateNumber = lossUpdateNumber;
      lossUpdateNumber = updateNumber;
    }
    if (removeFiles(file -> !isPresent(file))) {
      changeUpdateNumber = updateNumber;
      removalListener.run();
    }
    files.forEach(file -> file.parent.usePassNumber = passNumber);
    parentsByLocation.values().removeIf(parent -> parent.usePassNumber != passNumber);
    context.reservation().setFileCount(files.size(), longLocationBytes);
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

  private ListedFile<S> addFile(String location, StoredObject object) {
    ForeignFormats.checkFile(context.location(), location);
    long locationBytes = longLocationBytes + FileReservation.estimateLongLocationBytes(location);
    context.reservation().setFileCount(files.size() + 1, locationBytes);
    longLocationBytes = locationBytes;
    ListedFile<S> file = new ListedFile<>(object, getParent(location));
    file.updateNumber = updateNumber;
    changeUpdateNumber = updateNumber;
    filesByLocation.put(location, file);
    files.add(file);
    isSorted = false;
    return file;
  }

  private Parent getParent(String location) {
    return parentsByLocation.computeIfAbsent(
        location.substring(0, location.lastIndexOf('/')), _ -> new Parent());
  }

  private void recordVisit(ListedFile<S> file, long fingerprint, long fileId, long inode) {
    if (file.parent.isAbsent) {
      file.parent = getParent(file.object.location());
    }
    file.fingerprint = fingerprint;
    file.fileId = fileId;
    file.inode = inode;
    file.passNumber = passNumber;
  }

  /** Returns whether the pass has confirmed the set of files. */
  private boolean runPass(FileReader<S> reader, Runnable removalListener) {
    // The changes that a failed pass has found are not known any more.
    Pass pass = new Pass(isPassUnfinished);
    isPassUnfinished = true;
    passNumber++;
    updatePassCount++;
    if (skipsKnownFiles) {
      files.stream()
          .filter(file -> !isSettled(file))
          .forEach(file -> file.parent.requiredPassNumber = passNumber);
    }
    long startNanos = System.nanoTime();
    ListingPass outcome = visitFiles(pass, removalListener);
    long elapsedNanos = System.nanoTime() - startNanos;
    pass.hasRemoval |= reader.readFiles(streamUndeferredFiles());
    isPassUnfinished = false;
    previousPass = outcome;
    skipsKnownFiles = files.size() >= MIN_SKIPPING_FILE_COUNT;
    boolean needsNewCutoff = pass.hasRemoval || pass.breaksCutoff;
    if (needsNewCutoff || (cutoffNanos == null && pass.hasArrival)) {
      confirmingPassCount = 0;
      confirmingNanos = 0;
      // Only the next pass is sure to find all arrivals that preceded a removal.
      cutoffNanos =
          needsNewCutoff || updatePassCount == 1 || isStrictPass(updatePassCount + 1)
              ? null
              : chooseCutoff(pass, outcome);
      return false;
    }
    confirmingPassCount++;
    confirmingNanos += elapsedNanos;
    return (updatePassCount == 1 || confirmingPassCount > 1 || !isStrictPass(updatePassCount))
        && !pass.mayMissArrival(outcome)
        && streamUndeferredFiles().allMatch(file -> file.state != null && !file.state.hasVanished())
        && (outcome.change() == Change.NONE_KNOWN || isConfirmedDespiteChanges())
        && (!pass.hasSkippedFile || verifySkippedFiles());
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
        (location, _, fingerprint, _, _, _) -> {
          ListedFile<S> file = filesByLocation.get(location);
          if (file != null
              && file.parent.skipPassNumber == passNumber
              && fingerprint != file.fingerprint) {
            skipsKnownFiles = false;
          }
        });
    return skipsKnownFiles;
  }

  private boolean isSettled(ListedFile<S> file) {
    return file.state != null && file.state.hasRows();
  }

  private boolean isConfirmedDespiteChanges() {
    return passNumber - repeatedRemovalPassNumber >= MOVE_HISTORY_PASS_COUNT
        && (confirmingPassCount >= CONFIRMATION_PASS_COUNT
            || confirmingNanos >= CONFIRMATION_TIME.toNanos());
  }

  private ListingPass visitFiles(Pass pass, Runnable removalListener) {
    removalPassesByFileId
        .values()
        .removeIf(removalPass -> passNumber - removalPass > MOVE_HISTORY_PASS_COUNT);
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
      for (ListedFile<S> file : files) {
        if (file.parent.skipPassNumber == passNumber) {
          file.passNumber = passNumber;
        } else if (file.passNumber != passNumber && !isTemporary(file.object.location())) {
          pass.recordRemoval(file);
        }
      }
      removeAbsentFiles(removalListener);
      isComplete = true;
      return outcome;
    } finally {
      if (!isComplete) {
        removeFiles(file -> file.state == null);
      }
      context.reservation().setFileCount(files.size(), longLocationBytes);
    }
  }

  private boolean removeFiles(Predicate<ListedFile<S>> filter) {
    return files.removeIf(file -> {
      boolean isRemoved = filter.test(file) && filesByLocation.remove(file.object.location(), file);
      if (isRemoved) {
        longLocationBytes -= FileReservation.estimateLongLocationBytes(file.object.location());
      }
      return isRemoved;
    });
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
        long inode,
        long arrivalNanos) {
      ListedFile<S> file = filesByLocation.get(location);
      boolean isNewVersion = file == null;
      if (file == null) {
        file = addFile(location, object.get());
      } else if (file.passNumber == passNumber) {
        // Names that are not UTF-8 can have one location, which cannot be opened.
        return;
      } else if (fingerprint == 0 || fingerprint != file.fingerprint) {
        StoredObject listed = object.get();
        isNewVersion = !file.object.equals(listed);
        if (isNewVersion) {
          replaceVersion(file, listed, inode);
        }
      }
      recordVisit(file, fingerprint, fileId, inode);
      maxListedNanos = Math.max(maxListedNanos, arrivalNanos);
      boolean hasRows = file.state != null && file.state.hasRows();
      if ((isNewVersion || file.isDeferred) && !hasRows) {
        file.isDeferred = cutoffNanos != null && arrivalNanos > cutoffNanos;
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
      Parent parent = parentsByLocation.get(directory);
      if (!skipsKnownFiles || (parent != null && parent.requiredPassNumber == passNumber)) {
        return false;
      }
      if (parent != null) {
        parent.skipPassNumber = passNumber;
        hasSkippedFile = true;
      }
      return true;
    }

    @Override
    public void visitHidden(String location) {
      ForeignFormats.checkHiddenEntry(location);
    }

    @Override
    public void visitVanished(String location) {
      if (!isTemporary(location)) {
        hasRemoval = true;
        changedLocations.add(location);
      }
    }

    /**
     * A file that grows and keeps its inode is being written, and arrives with its last write. A
     * new hard link changes the version of a file without a {@code fileId}, so there the {@link
     * FileReader} decides. A file of the first pass may have been complete for long, so a larger
     * version replaces it.
     */
    private void replaceVersion(ListedFile<S> file, StoredObject listed, long inode) {
      if (file.state instanceof ReadOutcome state
          && (state.hasRows()
              ? file.fileId != 0
              : state.hasVanished()
                  && (file.fileId == 0
                      || inode != file.inode
                      || passNumber == 2
                      || listed.size() <= state.listed().size()))) {
        recordRemoval(file);
      }
      recordChange(file);
      file.object = listed;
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
            && previous != passNumber) {
          repeatedRemovalPassNumber = passNumber;
        }
        if (removalPassesByFileId.size() < MAX_MOVE_HISTORY_SIZE) {
          removalPassesByFileId.put(file.fileId, passNumber);
        }
      }
    }
  }
}
