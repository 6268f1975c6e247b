package io.sluice.storage.catalog;

import io.sluice.storage.catalog.DirectoryListing.FileReader;
import io.sluice.storage.catalog.ListedFiles.ListedFile;
import io.sluice.storage.catalog.ListedFiles.ReadOutcome;
import io.sluice.storage.store.DirectoryWatch;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * One update of a {@link DirectoryListing} under a {@link DirectoryWatch}. After the full pass,
 * each round reads only what changed during the previous one, so the rounds shrink to microseconds.
 * Neither arrivals nor removals have to pause for longer. Not thread-safe.
 */
final class WatchedUpdate<S extends ReadOutcome> implements DirectoryWatch.Visitor {
  private static final Duration COMPACTION_TIMEOUT = Duration.ofMillis(500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** A compaction counts as finished once no file has been removed for this time. */
  private static final Duration COMPACTION_END_DELAY = Duration.ofMillis(10);

  private final DirectoryListing<S> listing;
  private final ListedFiles<S> files;
  private final FileReader<S> reader;
  private final Runnable removalListener;

  /** The files that were visited since the first read, and whose version may lack its state. */
  private final Set<ListedFile<S>> unreadFiles = new LinkedHashSet<>();

  /** The locations that were added after the instant that {@link #awaitCompaction} has chosen. */
  private final Set<String> deferredLocations = new HashSet<>();

  /** The files that were removed since the last instant, and may have been visited again. */
  private final Set<String> removedLocations = new HashSet<>();

  private boolean defersArrivals;

  /** Whether a file that is not deferred was removed or changed. */
  private boolean hasChange;

  private boolean hasReadAllFiles;
  private long startNanos;
  private long deadlineNanos;

  WatchedUpdate(DirectoryListing<S> listing, FileReader<S> reader, Runnable removalListener) {
    this.listing = listing;
    this.files = listing.getFiles();
    this.reader = reader;
    this.removalListener = removalListener;
  }

  /** Makes the listing's files those of one instant. Blocks. */
  void runRounds(DirectoryWatch watch) {
    startNanos = System.nanoTime();
    visitChanges(watch);
    files.removeAbsentFiles(removalListener);
    reader.readFiles(files.streamUndeferredFiles());
    hasReadAllFiles = true;
    files.streamUndeferredFiles().filter(this::hasVanished).forEach(unreadFiles::add);
    long endNanos = System.nanoTime();
    deadlineNanos =
        endNanos
            + Math.max(
                DirectoryListing.UPDATE_TIMEOUT.toNanos(),
                DirectoryListing.MIN_PASS_COUNT * (endNanos - startNanos));
    followChanges(watch);
    if (files.losesNewFiles()) {
      awaitCompaction(watch);
    }
    while (!watch.verifyLinks()) {
      defersArrivals = false;
      deferredLocations.clear();
      checkDeadline();
      followChanges(watch);
    }
    deferredLocations.forEach(files::markAbsent);
    files.removeAbsentFiles(removalListener);
  }

  @Override
  public void visitObject(
      String location,
      Supplier<StoredObject> object,
      long fingerprint,
      long fileId,
      long arrivalNanos) {
    if (defersArrivals && !files.hasFile(location)) {
      deferredLocations.add(location);
    }
    ListedFile<S> file = files.markPresent(location, object, fingerprint, fileId);
    if (hasReadAllFiles) {
      unreadFiles.add(file);
    }
  }

  @Override
  public void visitHidden(String location) {
    ForeignFormats.checkHiddenEntry(location);
  }

  @Override
  public void reserveDirectoryBytes(long totalBytes) {
    listing.reserveDirectoryBytes(totalBytes);
  }

  @Override
  public void visitRemovedFile(String location) {
    if (hasReadAllFiles
        && files.hasFile(location)
        && !deferredLocations.contains(location)
        && !DataFileDetector.hasTemporaryName(location)) {
      hasChange = true;
      removedLocations.add(location);
    }
    files.markAbsent(location);
  }

  @Override
  public void visitRemovedDirectory(String directory) {
    hasChange = true;
    files.markDirectoryAbsent(directory);
  }

  /** Returns once the listing has the state of one instant. */
  private void followChanges(DirectoryWatch watch) {
    while (!(visitChanges(watch) && readChangedFiles(watch))) {
      checkDeadline();
    }
  }

  /**
   * Chooses the instant after the next compaction, if that comes soon. Any other has new files that
   * may be deleted before a worker can read them.
   */
  private void awaitCompaction(DirectoryWatch watch) {
    long timeoutNanos = System.nanoTime() + COMPACTION_TIMEOUT.toNanos();
    for (long endNanos = timeoutNanos; System.nanoTime() - endNanos < 0; ) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      hasChange = false;
      removedLocations.clear();
      followChanges(watch);
      if (hasChange) {
        deferredLocations.clear();
      }
      if (!removedLocations.stream().allMatch(files::hasFile)) {
        defersArrivals = true;
        long nowNanos = System.nanoTime();
        endNanos = nowNanos + Math.min(COMPACTION_END_DELAY.toNanos(), timeoutNanos - nowNanos);
      }
    }
  }

  private void checkDeadline() {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw listing.createTimeoutError(System.nanoTime() - startNanos);
    }
  }

  private boolean visitChanges(DirectoryWatch watch) {
    boolean isCurrent = watch.visitChanges();
    if (watch.isRootMissing()) {
      throw listing.createMissingRootError();
    }
    return isCurrent;
  }

  /** Returns false if a version that may have had rows was gone before it could be read. */
  private boolean readChangedFiles(DirectoryWatch watch) {
    unreadFiles.removeIf(file -> !files.isPresent(file));
    reader.readFiles(unreadFiles.stream());
    unreadFiles.removeIf(
        file -> !hasVanished(file) || watch.isBeingWritten(file.getObject().location()));
    unreadFiles.forEach(file -> watch.markOutdated(file.getObject().location()));
    return unreadFiles.isEmpty();
  }

  private boolean hasVanished(ListedFile<S> file) {
    return file.state != null && file.state.hasVanished();
  }
}
