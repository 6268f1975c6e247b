package io.sluice.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The directories and symbolic links through which a path is resolved. If one is swapped and
 * swapped back, the status of the path itself does not show that it led elsewhere meanwhile.
 */
final class PathComponents {
  private final Map<Path, FileStatus> statusesByPath = new HashMap<>();

  /** Reads the current status of the components of {@code path}. */
  PathComponents(Path path) {
    PlatformCall.runAction(() -> addComponents(path));
  }

  /** Returns whether a component has been replaced or moved since its status was read. */
  boolean hasChanged() {
    return PlatformCall.runCall(this::hasChangedComponent);
  }

  private boolean hasChangedComponent() {
    return statusesByPath.values().stream()
        .anyMatch(known ->
            !(FileStatus.readStatus(known.path()) instanceof FileStatus current)
                || current.inode() != known.inode()
                || current.symlinkNanos() != known.symlinkNanos()
                || LocalListing.wasMovedAndMovedBack(
                    known, statusesByPath.get(known.path().getParent()), current));
  }

  private void addComponents(Path path) {
    for (Path component = path; component != null; component = component.getParent()) {
      if (FileStatus.readStatus(component) instanceof FileStatus status
          && statusesByPath.putIfAbsent(component, status) == null
          && status.symlinkNanos() != 0) {
        addTarget(component);
      }
    }
  }

  private void addTarget(Path link) {
    try {
      addComponents(link.resolveSibling(Files.readSymbolicLink(link)));
    } catch (NoSuchFileException | NotLinkException _) {
      // The link has just been replaced, which its status shows.
    } catch (IOException exception) {
      throw ObjectStore.createIoError(link.toString(), exception);
    }
  }
}
