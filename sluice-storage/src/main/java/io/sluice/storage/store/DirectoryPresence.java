package io.sluice.storage.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a deleted local directory from one whose file system is absent: the nearest ancestor of a
 * deleted one is on the device that the directory had. Thread-safe. Calls block.
 */
public final class DirectoryPresence {
  /** Null for a location that is no local path. */
  private final @Nullable Path directory;

  private volatile @Nullable FileStatus lastStatus;

  public DirectoryPresence(String location) {
    this.directory = location.contains("://") ? null : Path.of(location).toAbsolutePath();
  }

  /** Remembers the directory's device, if it exists. */
  public void recordDevice() {
    if (directory != null && FileStatus.readStatus(directory) instanceof FileStatus status) {
      lastStatus = status;
    }
  }

  /** Returns whether the directory has been deleted since {@link #recordDevice}. */
  public boolean isDeleted() {
    FileStatus known = lastStatus;
    for (Path path = directory; known != null && path != null; path = path.getParent()) {
      if (FileStatus.readStatus(path) instanceof FileStatus status) {
        return !path.equals(directory)
            && status.device() == known.device()
            && !hasChild(path, known);
      }
    }
    return false;
  }

  /** Returns whether {@code parent} still has the directory, under any name, or cannot be read. */
  private static boolean hasChild(Path parent, FileStatus known) {
    try (Stream<Path> children = Files.list(parent)) {
      return children
          .map(FileStatus::readStatus)
          .anyMatch(child ->
              child != null
                  && child.inode() == known.inode()
                  && child.creationNanos() == known.creationNanos());
    } catch (IOException | UncheckedIOException _) {
      return true;
    }
  }
}
