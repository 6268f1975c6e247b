package io.sluice.storage.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A state of type {@code S} for each file of a directory, through repeated listings. Not
 * thread-safe.
 *
 * <p>A listing marks the entries that it finds, in place. Building a new map for each listing would
 * make the collector copy an object for every file, and pause the node's queries.
 */
final class ListedFiles<S> {
  private final Map<String, FileEntry<S>> entriesByLocation = new HashMap<>();
  private final List<FileEntry<S>> entries = new ArrayList<>();
  private int listingNumber;

  private static final class FileEntry<S> {
    final String location;
    S state;
    int listingNumber;

    FileEntry(String location, S state) {
      this.location = location;
      this.state = state;
    }
  }

  int getFileCount() {
    return entries.size();
  }

  /** Clears the marks of all files. */
  void startListing() {
    listingNumber++;
  }

  /** Marks the file at {@code location} and returns its state, or returns null if it is new. */
  @Nullable S markFile(String location) {
    FileEntry<S> entry = entriesByLocation.get(location);
    if (entry == null) {
      return null;
    }
    entry.listingNumber = listingNumber;
    return entry.state;
  }

  /** Sets the state of the file at {@code location}, and marks the file. */
  void putState(String location, S state) {
    FileEntry<S> entry = entriesByLocation.get(location);
    if (entry == null) {
      entry = new FileEntry<>(location, state);
      entriesByLocation.put(location, entry);
      entries.add(entry);
    }
    entry.state = state;
    entry.listingNumber = listingNumber;
  }

  /** Removes the files without a mark, and returns whether there were any. */
  boolean removeUnmarkedFiles() {
    return entries.removeIf(entry ->
        entry.listingNumber != listingNumber && entriesByLocation.remove(entry.location, entry));
  }

  /** Returns the states in the order of their locations. */
  Stream<S> streamStates() {
    // Only the entries that were added since the last call are out of order, so this is a merge.
    entries.sort(Comparator.comparing(entry -> entry.location));
    return entries.stream().map(entry -> entry.state);
  }
}
