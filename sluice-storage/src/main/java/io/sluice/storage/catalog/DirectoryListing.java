package io.sluice.storage.catalog;

import io.sluice.storage.store.ListingVisitor;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files below one directory, each with a state of type {@code S}. Not thread-safe.
 *
 * <p>A pass over a directory is not atomic: during a compaction it can miss both a deleted file and
 * the new one that holds its rows. Two rules make the result a state that the directory has had:
 *
 * <ul>
 *   <li>If the first pass finds only additions, those that happened during it are deferred.
 *   <li>Otherwise passes are repeated until one overlaps no change. If changes never pause, the
 *       result is the union of the last two passes, which lacks no row.
 * </ul>
 *
 * <p>A pass marks entries in place. Building a new map each time would make the collector copy an
 * object for every file, and pause the node's queries.
 */
final class DirectoryListing<S> {
  private static final int MAX_PASS_COUNT = 16;

  /** A third or later pass starts only within this time. */
  private static final Duration REPETITION_TIMEOUT = Duration.ofMillis(500);

  private final TableContext context;
  private final Map<String, ListedFile<S>> filesByLocation = new HashMap<>();
  private final List<ListedFile<S>> files = new ArrayList<>();
  private int passNumber;
  private boolean isLastUpdateComplete;
  private boolean isSorted;

  /** The latest listed version of a file. */
  static final class ListedFile<S> {
    @Nullable S state;
    private StoredObject object;
    private long fingerprint;
    private int passNumber;
    private boolean isDeferred;

    private ListedFile(StoredObject object) {
      this.object = object;
    }

    StoredObject getObject() {
      return object;
    }
  }

  DirectoryListing(TableContext context) {
    this.context = context;
  }

  /** Lists the directory, and returns whether files were removed. Blocks. */
  boolean updateFiles() {
    long deadlineNanos = context.clock().getNanos() + REPETITION_TIMEOUT.toNanos();
    // Without a complete earlier pass, a removal during this one would go unnoticed.
    boolean needsSecondPass = !isLastUpdateComplete;
    isLastUpdateComplete = false;
    try {
      boolean isExact = !runPass(true).hasRemoval && !needsSecondPass;
      for (int passCount = 1;
          !isExact
              && passCount < MAX_PASS_COUNT
              && (passCount < 2 || context.clock().getNanos() - deadlineNanos < 0);
          passCount++) {
        Pass pass = runPass(false);
        isExact = !pass.hasRemoval && !pass.hasConcurrentAddition;
      }
      isLastUpdateComplete = true;
      return removeFiles(file -> passNumber - file.passNumber > 1);
    } finally {
      if (!isLastUpdateComplete) {
        removeFiles(file -> file.state == null);
      }
      context.reservation().setFileCount(files.size());
    }
  }

  /** Returns the files in the order of their locations. */
  Stream<ListedFile<S>> streamFiles() {
    // Only the files that were added since the last call are out of order, so this is a merge.
    if (!isSorted) {
      files.sort(Comparator.comparing(file -> file.object.location()));
      isSorted = true;
    }
    return files.stream().filter(file -> !file.isDeferred);
  }

  private boolean removeFiles(Predicate<ListedFile<S>> filter) {
    return files.removeIf(
        file -> filter.test(file) && filesByLocation.remove(file.object.location(), file));
  }

  private Pass runPass(boolean defersAdditions) {
    Pass pass = new Pass(defersAdditions);
    passNumber++;
    context.footers().getStore().visitObjects(context.location(), pass);
    pass.hasRemoval |= files.stream().anyMatch(file -> passNumber - file.passNumber == 1);
    return pass;
  }

  private final class Pass implements ListingVisitor {
    private final boolean defersAdditions;

    /** Whether a version of the previous pass was deleted or replaced. */
    boolean hasRemoval;

    boolean hasConcurrentAddition;

    Pass(boolean defersAdditions) {
      this.defersAdditions = defersAdditions;
    }

    @Override
    public void visitObject(StoredObject object, boolean isConcurrent) {
      visitLazyObject(object.location(), 0, () -> object, isConcurrent);
    }

    @Override
    public void visitLazyObject(
        String location, long fingerprint, Supplier<StoredObject> object, boolean isConcurrent) {
      ListedFile<S> file = filesByLocation.get(location);
      boolean isConcurrentAddition = file == null && isConcurrent;
      if (file == null) {
        ForeignFormats.checkFile(context.location(), location);
        context.reservation().setFileCount(files.size() + 1);
        file = new ListedFile<>(object.get());
        filesByLocation.put(location, file);
        files.add(file);
        isSorted = false;
      } else if (fingerprint == 0 || fingerprint != file.fingerprint) {
        StoredObject listed = object.get();
        if (!file.object.equals(listed)) {
          file.object = listed;
          hasRemoval = true;
        }
      }
      file.fingerprint = fingerprint;
      file.passNumber = passNumber;
      file.isDeferred = isConcurrentAddition && defersAdditions;
      hasConcurrentAddition |= isConcurrentAddition;
    }

    @Override
    public void visitHidden(String location) {
      ForeignFormats.checkHiddenEntry(location);
    }
  }
}
