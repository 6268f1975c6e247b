package io.sluice.storage.catalog;

import io.sluice.storage.store.StoredObject;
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
 * The files below one directory, each with a state of type {@code S} and the number of the last
 * pass that has found it. Not thread-safe.
 *
 * <p>A pass marks entries in place. Building a new map each time would make the collector copy an
 * object for every file, and pause the node's queries.
 */
final class ListedFiles<S extends ListedFiles.ReadOutcome> {
  /** For this many updates, the loss of a new file counts in {@link #losesNewFiles}. */
  private static final int MAX_LOSS_AGE = 4;

  private final TableContext context;
  private final Map<String, ListedFile<S>> filesByLocation = new HashMap<>();
  private final List<ListedFile<S>> files = new ArrayList<>();
  private final Map<String, Parent> parentsByLocation = new HashMap<>();
  private int passNumber;

  /** The number of the current update, and of the last one that found a change. */
  private int updateNumber;

  private int changeUpdateNumber;

  /** The last two updates that lacked a file which the update before each had added. */
  private int lossUpdateNumber = Integer.MIN_VALUE;

  private int previousLossUpdateNumber = Integer.MIN_VALUE;

  private boolean replacesNewFiles;

  private long longLocationBytes;
  private boolean isSorted;

  /** The outcome of reading one listed version of a file. */
  interface ReadOutcome {
    StoredObject listed();

    /** Returns whether the file's rows are part of the table. */
    boolean hasRows();

    /** Returns whether the file was gone, so that only another pass can tell what it was. */
    boolean hasVanished();
  }

  /** The directory of some files, with the numbers of the passes that treat it specially. */
  static final class Parent {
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
    Parent parent;
    StoredObject object;
    long fingerprint;
    long fileId;
    int passNumber;

    /** The update that added the location. */
    private int updateNumber;

    /** Whether {@link #object} arrived after the cutoff, so that {@link #state} stays as it is. */
    boolean isDeferred;

    /** Whether the pass that found {@link #object} saw that it had no trailer. */
    boolean isUnfinished;

    private ListedFile(StoredObject object, Parent parent) {
      this.parent = parent;
      this.object = object;
    }

    StoredObject getObject() {
      return object;
    }
  }

  ListedFiles(TableContext context) {
    this.context = context;
  }

  void startUpdate() {
    updateNumber++;
  }

  /** Returns whether the current update has found a change. */
  boolean hasChanged() {
    return changeUpdateNumber == updateNumber;
  }

  /** Makes every file absent until it is visited again. */
  void startPass() {
    passNumber++;
  }

  int getPassNumber() {
    return passNumber;
  }

  /** Returns all entries, in no order. The caller may not modify the list. */
  List<ListedFile<S>> getEntries() {
    return files;
  }

  @Nullable ListedFile<S> findFile(String location) {
    return filesByLocation.get(location);
  }

  @Nullable Parent findParent(String directory) {
    return parentsByLocation.get(directory);
  }

  /** Removes the files that a failed pass has added but not read. */
  void removeUnreadFiles() {
    removeFiles(file -> file.state == null);
    updateReservation();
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
      String location, Supplier<StoredObject> object, long fingerprint, long fileId) {
    ListedFile<S> file = filesByLocation.get(location);
    if (file == null) {
      file = addFile(location, object.get());
    } else if (fingerprint != file.fingerprint) {
      file.object = object.get();
      file.isUnfinished = false;
      changeUpdateNumber = updateNumber;
    }
    file.isDeferred = false;
    recordVisit(file, fingerprint, fileId);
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

  void recordReplacement(ListedFile<S> file) {
    replacesNewFiles |= file.updateNumber >= updateNumber - 1;
  }

  /** Returns whether a file has ever been replaced in the update that added it, or the next. */
  boolean replacesNewFiles() {
    return replacesNewFiles;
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
    updateReservation();
  }

  ListedFile<S> addFile(String location, StoredObject object) {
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

  void recordVisit(ListedFile<S> file, long fingerprint, long fileId) {
    if (file.parent.isAbsent) {
      file.parent = getParent(file.object.location());
    }
    file.fingerprint = fingerprint;
    file.fileId = fileId;
    file.passNumber = passNumber;
  }

  boolean isSettled(ListedFile<S> file) {
    return file.state != null && file.state.hasRows();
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

  private void updateReservation() {
    context.reservation().setFileCount(files.size(), longLocationBytes);
  }
}
