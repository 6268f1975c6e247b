package io.sluice.storage.store;

import io.netty.buffer.ByteBufUtil;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.store.ListingPass.Change;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a local directory tree, level by level. Afterwards the status of each directory
 * that was read is read again, which shows the changes that overlapped the pass. Not thread-safe.
 *
 * <p>A pass that follows another knows which directories are new, and offers its visitor to keep
 * the files of those that have not changed.
 */
final class LocalListing {
  static final int STATUS_BATCH_SIZE = 256;
  private static final int CONCURRENT_STATUS_BATCHES = 4;

  /** Linux stamps files with a clock that lags by up to this time. */
  private static final Duration CLOCK_TICK = Duration.ofMillis(10);

  /** A directory's status, path and entries in the maps of a pass or a watch. */
  private static final int BYTES_PER_DIRECTORY = 448;

  private final LocalVolume volume;
  private final Path root;
  private final @Nullable Tree previous;
  private final ListingVisitor visitor;
  private final long startNanos = getEpochNanos() - CLOCK_TICK.toNanos();
  private final List<Directory> directories = new ArrayList<>();
  private Change change = Change.NONE_KNOWN;
  private long directoryBytes;

  /** The directories of a finished pass. */
  record Tree(
      Map<Path, Directory> directoriesByPath, long startNanos, long endNanos, long byteCount)
      implements ListingPass.Continuation {}

  /** A directory with its status from before its entries were read. */
  static final class Directory {
    private final FileStatus status;
    private final @Nullable FileStatus parentStatus;
    private final List<Path> subdirectories = new ArrayList<>(0);

    /** When it or an ancestor appeared, if a pass has missed that; otherwise 0. */
    private final long arrivalNanos;

    /** Whether it or an ancestor was created during the previous pass, and modified after it. */
    private boolean spansPreviousEnd;

    private boolean isSkipped;

    private Directory(FileStatus status, @Nullable FileStatus parentStatus, long arrivalNanos) {
      this.status = status;
      this.parentStatus = parentStatus;
      this.arrivalNanos = arrivalNanos;
    }
  }

  private record Entry(Path path, Directory parent) {}

  private record Result<T>(T item, @Nullable FileStatus status) {}

  LocalListing(LocalVolume volume, Path root, @Nullable Tree previous, ListingVisitor visitor) {
    this.volume = volume;
    this.root = root;
    this.previous = previous;
    this.visitor = visitor;
  }

  ListingPass runPass() {
    FileStatus parentStatus =
        FileStatus.readStatus(Objects.requireNonNullElse(root.getParent(), root));
    FileStatus status = FileStatus.readStatus(root);
    PathComponents components = status == null ? null : new PathComponents(root);
    if (status == null || !status.isDirectory()) {
      recordChange(Change.ROOT_MISSING);
    } else {
      directories.add(new Directory(status, parentStatus, findArrival(status)));
    }
    for (int visitedCount = 0; visitedCount < directories.size(); ) {
      List<Directory> level = List.copyOf(directories.subList(visitedCount, directories.size()));
      visitedCount = directories.size();
      readStatuses(level.stream().mapMulti(this::listEntries), Entry::path, this::visitEntry);
    }
    readStatuses(
        directories.stream().filter(directory -> !directory.isSkipped),
        directory -> directory.status.path(),
        this::checkDirectory);
    if (components != null && components.hasChanged()) {
      recordChange(Change.DIRECTORY_MOVED);
    }
    Map<Path, Directory> directoriesByPath = HashMap.newHashMap(directories.size());
    directories.forEach(directory -> directoriesByPath.put(directory.status.path(), directory));
    Tree tree = new Tree(directoriesByPath, startNanos, getEpochNanos(), directoryBytes);
    // A file server stamps files with its own clock.
    return volume.isNetwork()
        ? new ListingPass(change, ListingPass.UNKNOWN_TIME, ListingPass.UNKNOWN_TIME, tree)
        : new ListingPass(change, startNanos, tree.endNanos(), tree);
  }

  /** A path has its bytes and its string. */
  static long estimateDirectoryBytes(String location) {
    return BYTES_PER_DIRECTORY + 2L * ByteBufUtil.utf8Bytes(location);
  }

  /** File times come from the operating system's clock. */
  private static long getEpochNanos() {
    return TimeUnit.MICROSECONDS.toNanos(Clock.SYSTEM.getEpochMicros() + 1);
  }

  static <T> void readStatuses(
      Stream<T> items, Function<T, Path> pathGetter, BiConsumer<T, @Nullable FileStatus> consumer) {
    items
        .gather(Gatherers.windowFixed(STATUS_BATCH_SIZE))
        .gather(
            CatalogReads.mapReads(
                CONCURRENT_STATUS_BATCHES,
                batch ->
                    PlatformCall.runCall(() ->
                        batch.stream()
                            .map(item ->
                                new Result<>(item, FileStatus.readStatus(pathGetter.apply(item))))
                            .toList())))
        .flatMap(List::stream)
        .forEach(result -> consumer.accept(result.item(), result.status()));
  }

  private void listEntries(Directory directory, Consumer<Entry> consumer) {
    Path path = directory.status.path();
    // The client of a file server may report an old status of a directory.
    Directory known = volume.isNetwork() ? null : findKnown(directory.status);
    if (known != null && isUnchanged(known, directory) && visitor.tryKeepFiles(path.toString())) {
      directory.isSkipped = true;
      known.subdirectories.forEach(child -> consumer.accept(new Entry(child, directory)));
      return;
    }
    if (!readDirectory(
        root, path, visitor, child -> consumer.accept(new Entry(child, directory)))) {
      recordChange(path.equals(root) ? Change.ROOT_MISSING : Change.DIRECTORY_MOVED);
    }
  }

  /** Passes the visible children of {@code path} on. Returns false if it is no directory. */
  static boolean readDirectory(
      Path root, Path path, ListingVisitor visitor, Consumer<Path> consumer) {
    try (DirectoryReader children = new DirectoryReader(path)) {
      while (children.readChild() instanceof Path child) {
        // The path caches its string, whereas getFileName() would parse and decode it again.
        String location = child.toString();
        if (ObjectStore.isHiddenName(location.substring(location.lastIndexOf('/') + 1))) {
          visitor.visitHidden(location);
        } else {
          consumer.accept(child);
        }
      }
      return true;
    } catch (NoSuchFileException | NotDirectoryException _) {
      return false;
    } catch (IOException | DirectoryIteratorException exception) {
      // Writers such as rsync set the permissions of a new subdirectory last.
      throw exception instanceof AccessDeniedException && path.equals(root)
          ? ObjectStore.createAccessError(path.toString(), exception)
          : ObjectStore.createIoError(path.toString(), exception);
    }
  }

  /** A second change within one tick leaves the time as it is. */
  private boolean isUnchanged(Directory known, Directory directory) {
    return previous != null
        && known.status.equals(directory.status)
        && known.status.changeNanos() < previous.startNanos();
  }

  private void visitEntry(Entry entry, @Nullable FileStatus status) {
    String location = entry.path().toString();
    Directory parent = entry.parent();
    if (status == null) {
      visitor.visitVanished(location);
    } else if (status.isDirectory()) {
      directoryBytes += estimateDirectoryBytes(location);
      visitor.reserveDirectoryBytes(directoryBytes + (previous == null ? 0 : previous.byteCount()));
      parent.subdirectories.add(entry.path());
      Directory child =
          new Directory(status, parent.status, Math.max(parent.arrivalNanos, findArrival(status)));
      child.spansPreviousEnd = parent.spansPreviousEnd || spansPreviousEnd(status);
      directories.add(child);
    } else if (status.isRegularFile() || status.isDanglingLink()) {
      if (parent.spansPreviousEnd
          && previous != null
          && status.changeNanos() <= previous.endNanos()) {
        // It has arrived before that pass's end if it was written in place, and else after it.
        recordChange(Change.DIRECTORY_MOVED);
      }
      long arrivalNanos =
          Math.max(parent.arrivalNanos, Math.max(status.symlinkNanos(), status.changeNanos()));
      visitFile(
          volume,
          visitor,
          status,
          arrivalNanos > startNanos && !volume.isNetwork() && arrivalNanos > getEpochNanos()
              ? ListingPass.UNKNOWN_TIME
              : arrivalNanos);
    }
  }

  static void visitFile(
      LocalVolume volume, ListingVisitor visitor, FileStatus status, long arrivalNanos) {
    String location = status.path().toString();
    visitor.visitObject(
        location,
        () -> volume.describeStatus(status).describeObject(location, status.size()),
        status.computeFingerprint(),
        status.computeFileId(),
        arrivalNanos);
  }

  private @Nullable Directory findKnown(FileStatus status) {
    Directory known = previous == null ? null : previous.directoriesByPath().get(status.path());
    return known != null && isSameDirectory(known.status, status) ? known : null;
  }

  private boolean isSameDirectory(FileStatus first, FileStatus second) {
    return (first.inode() == second.inode() || volume.isNetwork())
        && first.symlinkNanos() == second.symlinkNanos();
  }

  /** A rename changes no time of a directory's files, so they arrive with its last change. */
  private long findArrival(FileStatus status) {
    if (previous == null) {
      return 0;
    } else if (findKnown(status) instanceof Directory known) {
      return known.arrivalNanos;
    } else if (status.symlinkNanos() != 0) {
      return status.symlinkNanos();
    }
    return status.changeNanos();
  }

  private boolean spansPreviousEnd(FileStatus status) {
    return previous != null
        && findKnown(status) == null
        && status.changeNanos() > previous.endNanos()
        && status.changeNanos() == status.modificationNanos()
        && status.creationNanos() <= previous.endNanos();
  }

  private void checkDirectory(Directory directory, @Nullable FileStatus current) {
    if (current == null
        || !isSameDirectory(directory.status, current)
        || wasMovedAndMovedBack(directory.status, directory.parentStatus, current)) {
      recordChange(Change.DIRECTORY_MOVED);
    } else if (current.changeNanos() != directory.status.changeNanos()
        || (current.changeNanos() >= startNanos && current.changeNanos() <= getEpochNanos())) {
      recordChange(Change.ENTRY_CHANGED);
    }
  }

  /** A rename changes only a directory's status, as {@code chmod} does, but modifies its parent. */
  static boolean wasMovedAndMovedBack(
      FileStatus known, @Nullable FileStatus parent, FileStatus current) {
    return current.changeNanos() != known.changeNanos()
        && current.modificationNanos() == known.modificationNanos()
        && parent != null
        && !(FileStatus.readStatus(parent.path()) instanceof FileStatus currentParent
            && currentParent.modificationNanos() == parent.modificationNanos());
  }

  private void recordChange(Change found) {
    change = found.compareTo(change) > 0 ? found : change;
  }
}
