package io.sluice.storage.store;

import java.nio.file.Path;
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

  /** Returns whether the directory has been deleted or renamed since {@link #recordDevice}. */
  public boolean isDeleted() {
    FileStatus known = lastStatus;
    for (Path path = directory; known != null && path != null; path = path.getParent()) {
      if (FileStatus.readStatus(path) instanceof FileStatus status) {
        return !path.equals(directory) && status.device() == known.device();
      }
    }
    return false;
  }
}
