package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.VectorHasher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The attributes of a local file that tell its versions apart. Programs can set the modification
 * time, but not the status change time.
 *
 * @param symlinkNanos the status change time of the symbolic link at {@code path}, or 0
 */
record FileStatus(
    Path path,
    int mode,
    long size,
    long device,
    long inode,
    long modificationNanos,
    long changeNanos,
    long creationNanos,
    int linkCount,
    long symlinkNanos) {

  private static final int TYPE_MASK = 0xF000;
  private static final int DIRECTORY_TYPE = 0x4000;
  private static final int REGULAR_TYPE = 0x8000;
  private static final int LINK_TYPE = 0xA000;

  /** Returns the status of {@code path} or its target, or null if it does not exist. */
  static @Nullable FileStatus readStatus(Path path) {
    FileStatus entry = readAttributes(path, path, 0, LinkOption.NOFOLLOW_LINKS);
    return entry != null
            && entry.isDanglingLink()
            && readAttributes(path, path, entry.changeNanos) instanceof FileStatus target
        ? target
        : entry;
  }

  /** Returns the status of the file of {@code descriptor}, which was at {@code path}. */
  static @Nullable FileStatus readStatus(Path path, PathDescriptor descriptor) {
    return readAttributes(path, descriptor.getStablePath(), 0);
  }

  /** Returns a hash that survives a rename, or 0 if the file has several names. */
  long computeFileId() {
    return linkCount > 1 || symlinkNanos != 0
        ? 0
        : VectorHasher.hashWords(modificationNanos, inode);
  }

  /** Returns a hash of all attributes that determine the file's listed size and version. */
  long computeFingerprint() {
    return VectorHasher.hashWords(hashModification(), changeNanos);
  }

  /** Returns a hash that a new hard link does not change. */
  long hashModification() {
    return VectorHasher.hashWords(VectorHasher.hashWords(modificationNanos, inode), size);
  }

  boolean isDirectory() {
    return (mode & TYPE_MASK) == DIRECTORY_TYPE;
  }

  boolean isRegularFile() {
    return (mode & TYPE_MASK) == REGULAR_TYPE;
  }

  boolean isDanglingLink() {
    return (mode & TYPE_MASK) == LINK_TYPE;
  }

  private static @Nullable FileStatus readAttributes(
      Path path, Path source, long symlinkNanos, LinkOption... options) {
    try {
      Map<String, Object> attributes =
          PlatformCall.runCall(() ->
              Files.readAttributes(
                  source,
                  "unix:mode,size,dev,ino,nlink,lastModifiedTime,ctime,creationTime",
                  options));
      Function<String, Object> getter = name -> requireNonNull(attributes.get(name));
      return new FileStatus(
          path,
          (int) getter.apply("mode"),
          (long) getter.apply("size"),
          (long) getter.apply("dev"),
          (long) getter.apply("ino"),
          ((FileTime) getter.apply("lastModifiedTime")).to(TimeUnit.NANOSECONDS),
          ((FileTime) getter.apply("ctime")).to(TimeUnit.NANOSECONDS),
          ((FileTime) getter.apply("creationTime")).to(TimeUnit.NANOSECONDS),
          (int) getter.apply("nlink"),
          symlinkNanos);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException exception) {
      throw ObjectStore.createIoError(path.toString(), exception);
    }
  }
}
