package io.sluice.storage.source;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.StoredObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds the unreadable delete files of one table on its coordinator, and those with wrong bounds. A
 * worker resolves the deletes of many data files together, so there one would fail the queries of
 * them all. Not thread-safe.
 */
public final class DeleteFileChecker {
  private static final int CONCURRENT_CHECKS = 32;

  /** A refresh waits only for the footer of a larger Parquet file. */
  private static final long MAX_READ_BYTES = 1 << 20;

  private final FooterCache footers;
  private final Set<FileOverlay.DeleteFile> readableFiles = new HashSet<>();
  private final Set<StoredObject> objectsWithWrongRanges = ConcurrentHashMap.newKeySet();
  private boolean hasFailures;

  private final Map<FileOverlay.DeleteFile, Future<Optional<QueryException>>> pageChecks =
      new HashMap<>();

  /** The files whose last finished check has found a damaged page. */
  private final Map<FileOverlay.DeleteFile, ReadFailure> pageFailures = new HashMap<>();

  /** Decoding never yields the carrier of a virtual thread, which other refreshes need. */
  private final ExecutorService pageCheckExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("sluice-delete-check").factory());

  public DeleteFileChecker(FooterCache footers) {
    this.footers = footers;
  }

  /**
   * Returns the failures among all delete files of a snapshot. Blocks while it reads new ones.
   *
   * @param rangesByFile the files, with the ranges of {@link DeleteResolver#readFile}
   * @param failureListener receives each new failure before it is held, and may refuse it
   */
  public Map<FileOverlay.DeleteFile, ReadFailure> findFailures(
      Map<FileOverlay.DeleteFile, Map<Integer, FileDefect.ValueRange>> rangesByFile,
      FileBinder binder,
      Consumer<ReadFailure> failureListener) {
    Set<FileOverlay.DeleteFile> files = rangesByFile.keySet();
    readableFiles.retainAll(files);
    collectPageChecks(rangesByFile, binder);
    Map<FileOverlay.DeleteFile, ReadFailure> failures = new HashMap<>(pageFailures);
    files.stream()
        .filter(file -> !readableFiles.contains(file))
        .gather(
            CatalogReads.mapReads(
                CONCURRENT_CHECKS,
                file ->
                    Map.entry(
                        file, checkFile(file, requireNonNull(rangesByFile.get(file)), binder))))
        .forEach(result -> {
          FileOverlay.DeleteFile file = result.getKey();
          Map<Integer, FileDefect.ValueRange> ranges = requireNonNull(rangesByFile.get(file));
          QueryException failure = result.getValue().orElse(null);
          // A worker may have the memory that this node lacks.
          if (failure != null && failure.getSqlState() != SqlState.OUT_OF_MEMORY) {
            ReadFailure summary = ReadFailure.summarizeException(failure);
            failureListener.accept(summary);
            failures.put(file, summary);
          } else {
            readableFiles.add(file);
            if (isLarge(file) || (failure != null && !ranges.isEmpty())) {
              startPageCheck(file, ranges, binder);
            }
          }
        });
    hasFailures = !failures.isEmpty();
    return failures;
  }

  /** Returns whether another call of {@link #findFailures} may have another result. */
  public boolean hasPendingChecks() {
    return hasFailures || !pageChecks.isEmpty();
  }

  /** Returns the files that have a row outside their ranges. */
  public Set<StoredObject> listObjectsWithWrongRanges() {
    return Set.copyOf(objectsWithWrongRanges);
  }

  private void startPageCheck(
      FileOverlay.DeleteFile file, Map<Integer, FileDefect.ValueRange> ranges, FileBinder binder) {
    pageChecks.put(file, pageCheckExecutor.submit(() -> checkPages(file, ranges, binder)));
  }

  /**
   * A damaged file is checked again, because it may be restored. Any other failure is left to the
   * workers, but a temporary one repeats the check, since no worker compares the ranges.
   */
  private void collectPageChecks(
      Map<FileOverlay.DeleteFile, Map<Integer, FileDefect.ValueRange>> rangesByFile,
      FileBinder binder) {
    pageFailures.keySet().retainAll(rangesByFile.keySet());
    for (FileOverlay.DeleteFile file : List.copyOf(pageChecks.keySet())) {
      Map<Integer, FileDefect.ValueRange> ranges = rangesByFile.get(file);
      if (ranges == null) {
        requireNonNull(pageChecks.remove(file)).cancel(false);
      } else if (requireNonNull(pageChecks.get(file)).isDone()) {
        pageFailures.remove(file);
        requireNonNull(pageChecks.remove(file))
            .resultNow()
            .ifPresent(failure -> {
              SqlState state = failure.getSqlState();
              if (state == SqlState.DATA_CORRUPTED) {
                pageFailures.put(file, ReadFailure.summarizeException(failure));
                readableFiles.remove(file);
              } else if (!ranges.isEmpty()
                  && (state.isRetryable()
                      || state == SqlState.IO_ERROR
                      || state == SqlState.OUT_OF_MEMORY)) {
                startPageCheck(file, ranges, binder);
              }
            });
      }
    }
  }

  private Optional<QueryException> checkPages(
      FileOverlay.DeleteFile file, Map<Integer, FileDefect.ValueRange> ranges, FileBinder binder) {
    try (DeleteResolver resolver = new DeleteResolver(binder, footers)) {
      if (!resolver.verifyPages(file, ranges)) {
        objectsWithWrongRanges.add(file.object());
      }
      return Optional.empty();
    } catch (QueryException failure) {
      return Optional.of(failure);
    }
  }

  private static boolean isLarge(FileOverlay.DeleteFile file) {
    return !(file instanceof FileOverlay.DeletionVector) && file.object().size() > MAX_READ_BYTES;
  }

  private Optional<QueryException> checkFile(
      FileOverlay.DeleteFile file, Map<Integer, FileDefect.ValueRange> ranges, FileBinder binder) {
    try (DeleteResolver resolver = new DeleteResolver(binder, footers)) {
      if (isLarge(file)) {
        var _ = footers.getFooter(file.object());
      } else if (!resolver.readFile(file, ranges)) {
        objectsWithWrongRanges.add(file.object());
      }
      return Optional.empty();
    } catch (QueryException failure) {
      return Optional.of(failure);
    }
  }
}
