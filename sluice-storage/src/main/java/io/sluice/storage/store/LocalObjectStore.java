package io.sluice.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.runtime.error.QueryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local file system. Symbolic links are followed.
 *
 * <p>A file is opened only in the {@link LocalVersion} that was listed: its status must be the
 * listed one, or its content must have the version's hash. Once a node with another copy of the
 * data is known, all versions get such a hash: nothing else shows that a copy is current.
 */
final class LocalObjectStore implements ObjectStore {
  private static final int MAX_TRACKED_FILES = 20_000;

  /** A larger file is not hashed to keep its version through a change such as {@code chmod -R}. */
  private static final long MAX_REHASHED_BYTES = 8L << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(LocalObjectStore.class);

  private final LocalVolume volume;
  private final LongAdder totalReadBytes = new LongAdder();
  private final StallMonitor stalls = new StallMonitor(StallMonitor.TICK_INTERVAL);
  private final AtomicBoolean hashesAllFiles = new AtomicBoolean();

  /** By {@link FileStatus#computeFingerprint}, which all hard links of a file share. */
  private final Cache<Long, ContentHash> contentHashes =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_TRACKED_FILES).build();

  LocalObjectStore(LocalVolume volume) {
    this.volume = volume;
  }

  @Override
  public long getReadBytes() {
    return totalReadBytes.sum();
  }

  @Override
  public List<String> listDirectories(String location) {
    return PlatformCall.runCall(() -> readDirectoryNames(location));
  }

  private static List<String> readDirectoryNames(String location) {
    try (Stream<Path> children = Files.list(toPath(location))) {
      return children
          .filter(Files::isDirectory)
          .map(path -> path.getFileName().toString())
          .toList();
    } catch (IOException | UncheckedIOException exception) {
      throw ObjectStore.createIoError(location, exception);
    }
  }

  @Override
  public ListingPass visitObjects(String location, ListingVisitor visitor) {
    return new LocalListing(volume, toPath(location), null, visitor).runPass();
  }

  @Override
  public ListingPass visitObjectsAgain(
      String location, ListingPass previous, ListingVisitor visitor) {
    return new LocalListing(
            volume, toPath(location), (LocalListing.Tree) previous.continuation(), visitor)
        .runPass();
  }

  @Override
  public @Nullable DirectoryWatch watchDirectory(String location, DirectoryWatch.Visitor visitor) {
    return DirectoryWatch.openWatch(volume, toPath(location), visitor);
  }

  @Override
  public StoredObject identifyContent(StoredObject listed, @Nullable StoredObject previous) {
    LocalObject input = new LocalObject(listed, totalReadBytes, stalls, volume.isNetwork());
    return input.runReads(() -> readVersion(input, listed, previous));
  }

  /** Closes {@code input}. */
  private StoredObject readVersion(
      LocalObject input, StoredObject listed, @Nullable StoredObject previous) {
    try (input) {
      LocalVersion opened = volume.describeStatus(input.getOpenedStatus());
      // Each new hard link moves the change time, so that may never stay as it was listed.
      if (input.getOpenedStatus().linkCount() > 1
          ? !opened.statusHash().equals(LocalVersion.parseVersion(listed).statusHash())
          : !opened.equals(LocalVersion.parseVersion(listed))) {
        throw ObjectStore.createVanishedError(listed.location());
      }
      LocalVersion version = opened.withTailHash(input.hashTail());
      LocalVersion known =
          previous != null && previous.size() == listed.size()
              ? LocalVersion.parseVersion(previous)
              : null;
      boolean mayEqualPrevious = known != null && known.tailHash().equals(version.tailHash());
      if (listed.size() > LocalVersion.TAIL_BYTES
          && (hashesAllFiles.get() || (mayEqualPrevious && listed.size() <= MAX_REHASHED_BYTES))) {
        version = version.withContentHash(getContentHash(input));
      }
      if (previous != null
          && known != null
          && mayEqualPrevious
          && coversContent(version, listed.size())
          && version.contentHash().equals(known.contentHash())) {
        return previous;
      }
      return version.describeObject(listed.location(), listed.size());
    }
  }

  @Override
  public boolean isIdentified(StoredObject object) {
    return !hashesAllFiles.get() || coversContent(LocalVersion.parseVersion(object), object.size());
  }

  @Override
  public String getOrigin() {
    return volume.identifyCopy();
  }

  @Override
  public StallMonitor getStallMonitor() {
    return stalls;
  }

  @Override
  public void addReaderOrigin(String origin) {
    if (!origin.equals(getOrigin()) && !hashesAllFiles.getAndSet(true)) {
      LOGGER.warn("a worker has its own copy of --data, so all files are read once to hash them");
    }
  }

  @Override
  public long readSize(String location) {
    FileStatus status = FileStatus.readStatus(toPath(location));
    if (status == null) {
      throw ObjectStore.createVanishedError(location);
    }
    return status.size();
  }

  @Override
  public byte @Nullable [] readCurrentTail(String location, int maxByteCount) {
    return PlatformCall.runCall(() -> Optional.ofNullable(readTail(location, maxByteCount)))
        .orElse(null);
  }

  private static byte @Nullable [] readTail(String location, int maxByteCount) {
    try (PathDescriptor descriptor = new PathDescriptor(toPath(location), true);
        FileChannel channel = FileChannel.open(descriptor.getStablePath())) {
      long size = channel.size();
      ByteBuffer tail = ByteBuffer.allocate((int) Math.min(size, maxByteCount));
      return channel.read(tail, size - tail.capacity()) == tail.capacity() ? tail.array() : null;
    } catch (IOException _) {
      return null;
    }
  }

  @Override
  public boolean isRemote(String location) {
    return false;
  }

  @Override
  public LocalObject openObject(StoredObject object) {
    LocalObject input = new LocalObject(object, totalReadBytes, stalls, volume.isNetwork());
    try {
      if (!object.isImmutable() && !hasVersion(input, object)) {
        input.verifyContent();
      }
      return input;
    } catch (QueryException failure) {
      input.close();
      throw failure;
    }
  }

  /** Iceberg writes local paths as {@code file:/path} or {@code file:///path}, without escapes. */
  static Path toPath(String location) {
    return Path.of(location.startsWith("file:") ? location.substring("file:".length()) : location);
  }

  private static boolean coversContent(LocalVersion version, long size) {
    return size <= LocalVersion.TAIL_BYTES || !version.contentHash().isEmpty();
  }

  private boolean hasVersion(LocalObject input, StoredObject object) {
    LocalVersion version = LocalVersion.parseVersion(object);
    LocalVersion opened = volume.describeStatus(input.getOpenedStatus());
    if (version.origin().equals(opened.origin())
        && version.statusHash().equals(opened.statusHash())
        && version.changeTime().equals(opened.changeTime())) {
      return true;
    }
    return !version.contentHash().isEmpty() && version.contentHash().equals(getContentHash(input));
  }

  private String getContentHash(LocalObject input) {
    return contentHashes
        .get(input.getOpenedStatus().computeFingerprint(), _ -> new ContentHash())
        .getHash(input);
  }

  /** Reads its file outside the cache's lock, which other files share. */
  private static final class ContentHash {
    private final ExclusiveRead read = new ExclusiveRead();
    private volatile String hash = "";

    String getHash(LocalObject input) {
      return read.runRead(() -> {
        if (hash.isEmpty()) {
          hash = input.hashContent();
        }
        return hash;
      });
    }
  }
}
