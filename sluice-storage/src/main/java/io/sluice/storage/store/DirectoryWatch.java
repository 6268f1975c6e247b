package io.sluice.storage.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists a local directory tree, and then only the paths that the kernel reports as changed. Once no
 * event is pending, the visitor has the state of the tree at that instant. For use by one thread.
 *
 * <p>Each directory is watched before it is read. An event only marks its path as outdated, and the
 * status of the path decides. Reading the status of a name that a rename has just removed waits for
 * the lock of its directory, under which the kernel queues both events of the rename.
 *
 * <p>Methods throw {@link UncheckedIOException} if a directory cannot be watched.
 */
public final class DirectoryWatch implements AutoCloseable {
  /** The file systems that only this kernel can change. */
  private static final Set<String> WATCHABLE_TYPES =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "overlay");

  /** The kernel queues 16,384 events by default, so a long scan reads them in between. */
  private static final int ENTRIES_PER_EVENT_READ = 256;

  private static final int SELF_REMOVAL = Inotify.DELETE_SELF | Inotify.MOVE_SELF | Inotify.UNMOUNT;
  private static final int REMOVAL = Inotify.DELETE | Inotify.MOVED_FROM | SELF_REMOVAL;
  private static final int ARRIVAL = Inotify.CREATE | Inotify.MOVED_TO;
  private static final int NO_EVENT = 0;
  private static final int NO_WATCH = -1;

  private final LocalVolume volume;
  private final Path root;
  private final Visitor visitor;
  private final Inotify inotify;
  private final Set<Long> watchableDevices = new HashSet<>();
  private final NavigableMap<String, Integer> watchesByDirectory = new TreeMap<>();

  /** Symbolic links can give a directory several locations. */
  private final Map<Integer, List<String>> directoriesByWatch = new HashMap<>();

  /** The mask of the last event of each path whose status must be read again. */
  private final NavigableMap<String, Integer> outdatedPaths = new TreeMap<>();

  /** The paths that are missing although no event has reported their removal yet. */
  private final NavigableMap<String, Boolean> missingPaths = new TreeMap<>();

  /** The files that were modified and have not been closed since. */
  private final NavigableMap<String, FileStatus> openFiles = new TreeMap<>();

  /** The root and the links, which can change without an event, with a hash of their status. */
  private final NavigableMap<String, Long> linkHashes = new TreeMap<>();

  private @Nullable PathComponents rootComponents;
  private long scannedEntryCount;
  private long directoryBytes;
  private boolean isRootMissing;

  /** Receives a file again after each change, and possibly without one. */
  public interface Visitor extends ListingVisitor {
    /** The file at {@code location}, if there was one, is gone unless it is visited again. */
    void visitRemovedFile(String location);

    /** The same for all files directly in {@code directory}. */
    void visitRemovedDirectory(String directory);
  }

  private DirectoryWatch(LocalVolume volume, Path root, Visitor visitor) throws IOException {
    this.volume = volume;
    this.root = root;
    this.visitor = visitor;
    this.inotify = new Inotify();
    outdatedPaths.put(root.toString(), NO_EVENT);
  }

  /** Returns null if the file system of {@code root} may change without events. */
  static @Nullable DirectoryWatch openWatch(LocalVolume volume, Path root, Visitor visitor) {
    try {
      return isWatchable(root) ? new DirectoryWatch(volume, root, visitor) : null;
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Visits the outdated paths, which is the whole tree in the first call. Returns whether no path
   * is outdated any more, so that the visitor has the current state apart from {@link
   * #verifyLinks}.
   */
  public boolean visitChanges() {
    readEvents();
    for (int count = outdatedPaths.size(); count > 0 && !outdatedPaths.isEmpty(); count--) {
      Map.Entry<String, Integer> outdated = outdatedPaths.pollFirstEntry();
      visitPath(outdated.getKey(), outdated.getValue());
    }
    readEvents();
    if (outdatedPaths.isEmpty() && !missingPaths.isEmpty()) {
      // A link or an ancestor of the root has changed.
      outdatedPaths.put(root.toString(), NO_EVENT);
    }
    return outdatedPaths.isEmpty();
  }

  public boolean isRootMissing() {
    return isRootMissing;
  }

  /**
   * Returns whether a writer had the file open at its last visit, and has modified it since. It was
   * then incomplete.
   */
  public boolean isBeingWritten(String location) {
    return openFiles.get(location) instanceof FileStatus visited
        && FileStatus.readStatus(visited.path()) instanceof FileStatus current
        && current.inode() == visited.inode()
        && (current.size() > visited.size()
            || current.modificationNanos() != visited.modificationNanos());
  }

  /** Makes the next call of {@link #visitChanges} visit {@code location}. */
  public void markOutdated(String location) {
    outdatedPaths.putIfAbsent(location, NO_EVENT);
  }

  /** Returns false if the root or the target of a link has changed without an event. */
  public boolean verifyLinks() {
    List<String> changedLocations = new ArrayList<>();
    BiConsumer<Map.Entry<String, Long>, @Nullable FileStatus> linkCheck =
        (link, status) -> {
          if (status == null || hashLink(status) != link.getValue()) {
            changedLocations.add(link.getKey());
          }
        };
    boolean hasManyLinks = linkHashes.size() > LocalListing.STATUS_BATCH_SIZE;
    if (hasManyLinks) {
      LocalListing.readStatuses(
          linkHashes.entrySet().stream(), link -> Path.of(link.getKey()), linkCheck);
    }
    // The refresh of an idle table switches threads only for this call.
    PlatformCall.runAction(() -> {
      if (!hasManyLinks) {
        linkHashes
            .entrySet()
            .forEach(link -> linkCheck.accept(link, FileStatus.readStatus(Path.of(link.getKey()))));
      }
      if (rootComponents != null && rootComponents.hasChanged()) {
        changedLocations.add(root.toString());
      }
    });
    readEvents();
    changedLocations.removeIf(location ->
        !watchesByDirectory.containsKey(location)
            && outdatedPaths.getOrDefault(location, NO_EVENT) != NO_EVENT);
    changedLocations.forEach(this::markOutdated);
    return changedLocations.isEmpty();
  }

  @Override
  public void close() {
    inotify.close();
  }

  private static boolean isWatchable(Path directory) throws IOException {
    return WATCHABLE_TYPES.contains(
        PlatformCall.runCall(() -> Files.getFileStore(directory)).type());
  }

  /**
   * A new or deleted hard link moves the change time of a file, and a new entry that of a
   * directory.
   */
  private static long hashLink(FileStatus status) {
    return status.symlinkNanos()
        + (status.isDirectory() ? status.inode() : status.hashModification());
  }

  private void visitPath(String location, int mask) {
    forgetPath(location);
    Path path = Path.of(location);
    FileStatus status = FileStatus.readStatus(path);
    if (path.equals(root)) {
      isRootMissing = status == null || !status.isDirectory();
      if (isRootMissing) {
        return;
      }
      rootComponents = new PathComponents(root);
    }
    if (status == null && (mask & REMOVAL) != 0) {
      return;
    } else if (status != null && (mask & Inotify.MODIFY) != 0) {
      openFiles.put(location, status);
    }
    List<FileStatus> directories = new ArrayList<>(0);
    visitEntry(path, status, directories);
    while (!directories.isEmpty()) {
      List<FileStatus> level = List.copyOf(directories);
      directories.clear();
      LocalListing.readStatuses(
          level.stream().mapMulti(this::listEntries),
          child -> child,
          (child, childStatus) -> {
            visitEntry(child, childStatus, directories);
            if (++scannedEntryCount % ENTRIES_PER_EVENT_READ == 0) {
              readEvents();
            }
          });
    }
  }

  /**
   * Forgets {@code location} and all below it. Their watches stay, but their events are ignored.
   */
  private void forgetPath(String location) {
    visitor.visitRemovedFile(location);
    if (watchesByDirectory.get(location) instanceof Integer watchDescriptor) {
      forgetDirectory(location, watchDescriptor);
      getDescendants(watchesByDirectory, location).forEach(this::forgetDirectory);
    }
    for (NavigableMap<String, ?> paths :
        List.of(watchesByDirectory, outdatedPaths, missingPaths, openFiles, linkHashes)) {
      paths.remove(location);
      getDescendants(paths, location).clear();
    }
  }

  private void forgetDirectory(String location, int watchDescriptor) {
    visitor.visitRemovedDirectory(location);
    directoryBytes -= LocalListing.estimateDirectoryBytes(location);
    if (directoriesByWatch.get(watchDescriptor) instanceof List<String> locations) {
      locations.remove(location);
    }
  }

  private static <T> Map<String, T> getDescendants(NavigableMap<String, T> paths, String location) {
    return paths.subMap(location + '/', location + (char) ('/' + 1));
  }

  private void visitEntry(Path path, @Nullable FileStatus status, List<FileStatus> directories) {
    String location = path.toString();
    if (status == null) {
      missingPaths.put(location, true);
      return;
    } else if (status.symlinkNanos() != 0
        || status.isDanglingLink()
        || (status.isDirectory() ? path.equals(root) : status.linkCount() > 1)) {
      linkHashes.put(location, hashLink(status));
    }
    checkName(location);
    if (status.isDirectory()) {
      directoryBytes += LocalListing.estimateDirectoryBytes(location);
      visitor.reserveDirectoryBytes(directoryBytes);
      directories.add(status);
    } else if (status.isRegularFile() || status.isDanglingLink()) {
      LocalListing.visitFile(volume, visitor, status, ListingPass.UNKNOWN_TIME);
    }
  }

  private void listEntries(FileStatus directory, Consumer<Path> consumer) {
    String location = directory.path().toString();
    int watchDescriptor = addWatch(directory);
    watchesByDirectory.put(location, watchDescriptor);
    if (watchDescriptor != NO_WATCH) {
      directoriesByWatch.computeIfAbsent(watchDescriptor, _ -> new ArrayList<>(1)).add(location);
    }
    if (watchDescriptor == NO_WATCH
        || !LocalListing.readDirectory(root, directory.path(), visitor, consumer)) {
      missingPaths.put(location, true);
    }
  }

  private int addWatch(FileStatus directory) {
    try {
      if (!watchableDevices.contains(directory.device()) && !isWatchable(directory.path())) {
        throw new IOException("\"%s\" is on another file system".formatted(directory.path()));
      }
      watchableDevices.add(directory.device());
      return inotify.addWatch(directory.path().toString());
    } catch (NoSuchFileException _) {
      return NO_WATCH;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void readEvents() {
    try {
      inotify.readEvents(this::recordEvent);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void recordEvent(int watchDescriptor, int mask, String name) {
    if ((mask & Inotify.QUEUE_OVERFLOW) != 0) {
      markOutdated(root.toString());
    }
    for (String directory : directoriesByWatch.getOrDefault(watchDescriptor, List.of())) {
      if (name.isEmpty()) {
        if ((mask & SELF_REMOVAL) != 0) {
          outdatedPaths.put(directory, mask);
        }
      } else if (ObjectStore.isHiddenName(name)) {
        if ((mask & ARRIVAL) != 0) {
          visitor.visitHidden(directory + '/' + name);
        }
      } else if ((mask & Inotify.IS_DIRECTORY) == 0 || (mask & (ARRIVAL | REMOVAL)) != 0) {
        checkName(name);
        outdatedPaths.put(directory + '/' + name, mask);
      }
    }
  }

  /** A name that is not UTF-8 cannot be restored from its string. */
  private static void checkName(String name) {
    if (name.indexOf(LocalObject.REPLACEMENT_CHARACTER) >= 0) {
      throw new UncheckedIOException(new IOException("\"%s\" is not UTF-8".formatted(name)));
    }
  }
}
