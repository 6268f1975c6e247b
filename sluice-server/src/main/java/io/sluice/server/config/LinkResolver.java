package io.sluice.server.config;

import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Resolves paths, and reads each symbolic link only once. All results therefore belong to one
 * target of a link, even while the link is being replaced. Not thread-safe.
 */
final class LinkResolver {
  /** The limit of Linux. */
  private static final int MAX_LINK_COUNT = 40;

  private final Map<Path, Path> resolvedPaths = new HashMap<>();
  private final List<Path> links = new ArrayList<>();

  /** Returns {@code path} without symbolic links. It need not exist. */
  Path resolvePath(Path path) throws IOException {
    return resolvePath(path.toAbsolutePath(), 0);
  }

  /** Returns the links that have been followed. */
  List<Path> getLinks() {
    return links;
  }

  private Path resolvePath(Path path, int linkCount) throws IOException {
    if (linkCount > MAX_LINK_COUNT) {
      throw new FileSystemLoopException(path.toString());
    }
    Path resolved = Objects.requireNonNull(path.getRoot());
    for (Path name : path) {
      Path entry = resolved.resolve(name).normalize();
      Path target = resolvedPaths.get(entry);
      if (target == null) {
        target = entry;
        if (Files.isSymbolicLink(entry)) {
          links.add(entry);
          target = resolvePath(resolved.resolve(Files.readSymbolicLink(entry)), linkCount + 1);
        }
        resolvedPaths.put(entry, target);
      }
      resolved = target;
    }
    return resolved;
  }
}
