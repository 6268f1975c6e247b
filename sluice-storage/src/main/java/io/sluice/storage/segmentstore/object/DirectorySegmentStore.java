package io.sluice.storage.segmentstore.object;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.BlockingCalls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A store in a directory that only its owner can read. Several processes may share it.
 *
 * <p>A put writes and syncs a file under {@link #UPLOAD_PREFIX}, and then links it to its name,
 * which fails if that exists. What a crash leaves under that prefix is garbage like any other
 * object.
 */
public final class DirectorySegmentStore implements SegmentStore {
  public static final String UPLOAD_PREFIX = "uploads/";

  private static final FileAttribute<?> DIRECTORY_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
  private static final FileAttribute<?> FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private final Path root;

  /** The first put creates {@code root}. */
  public DirectorySegmentStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  @Override
  public String getLocation() {
    return root.toString();
  }

  @Override
  public boolean isRemote() {
    return false;
  }

  @Override
  public boolean putIfAbsent(ObjectKey key, List<ByteBuffer> content) {
    BlockingCalls.checkMonitors();
    Path target = root.resolve(key.path());
    Path upload = root.resolve(UPLOAD_PREFIX + UUID.randomUUID());
    try {
      Path directory = requireNonNull(target.getParent());
      createDirectory(root.resolve(UPLOAD_PREFIX));
      createDirectory(directory);
      try {
        writeFile(upload, content);
        return tryLink(target, upload, directory);
      } finally {
        Files.deleteIfExists(upload);
      }
    } catch (IOException failure) {
      throw createIoError("write", key.path(), failure);
    }
  }

  @Override
  public void readRange(ObjectKey key, long offset, List<ByteBuffer> targets) {
    BlockingCalls.checkMonitors();
    try (FileChannel channel = FileChannel.open(root.resolve(key.path()))) {
      long position = offset;
      for (ByteBuffer target : targets) {
        int length = target.remaining();
        if (!FileTransfers.tryReadFully(channel, position, target)) {
          throw createDamageError(key, "ends before offset=" + (position + length));
        }
        position += length;
      }
    } catch (NoSuchFileException _) {
      throw createDamageError(key, "is missing");
    } catch (IOException failure) {
      throw createIoError("read", key.path(), failure);
    }
  }

  @Override
  public byte @Nullable [] readObject(ObjectKey key) {
    BlockingCalls.checkMonitors();
    try (FileChannel channel = FileChannel.open(root.resolve(key.path()))) {
      byte[] bytes = new byte[Math.toIntExact(channel.size())];
      if (!FileTransfers.tryReadFully(channel, 0, ByteBuffer.wrap(bytes))) {
        throw createDamageError(key, "ends before offset=" + bytes.length);
      }
      return bytes;
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException failure) {
      throw createIoError("read", key.path(), failure);
    }
  }

  @Override
  public List<ListedObject> listObjects(String prefix) {
    BlockingCalls.checkMonitors();
    List<ListedObject> objects = new ArrayList<>();
    try {
      Files.walkFileTree(
          root.resolve(prefix.substring(0, prefix.lastIndexOf('/') + 1) + "."),
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              addFile(file, attributes.size());
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure)
                throws IOException {
              if (!(failure instanceof NoSuchFileException)) {
                throw failure;
              }
              // It existed when its directory was read, and what has replaced it may not have.
              addFile(file, 0);
              return FileVisitResult.CONTINUE;
            }

            private void addFile(Path file, long byteCount) {
              String path = root.relativize(file.normalize()).toString();
              if (path.startsWith(prefix) && ObjectKey.isValidPath(path)) {
                objects.add(new ListedObject(new ObjectKey(path), byteCount));
              }
            }
          });
    } catch (IOException failure) {
      throw createIoError("list", prefix, failure);
    }
    objects.sort(Comparator.comparing(ListedObject::key));
    return objects;
  }

  @Override
  public void deleteObject(ObjectKey key) {
    BlockingCalls.checkMonitors();
    try {
      Files.deleteIfExists(root.resolve(key.path()));
    } catch (IOException failure) {
      throw createIoError("delete", key.path(), failure);
    }
  }

  private static void writeFile(Path file, List<ByteBuffer> content) throws IOException {
    try (FileChannel channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), FILE_MODE)) {
      long position = 0;
      for (ByteBuffer part : content) {
        FileTransfers.writeFully(channel, position, part);
        position += part.remaining();
      }
      channel.force(false);
    }
  }

  private static boolean tryLink(Path target, Path upload, Path directory) throws IOException {
    try {
      Files.createLink(target, upload);
    } catch (FileAlreadyExistsException _) {
      return false;
    }
    syncDirectory(directory);
    return true;
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectories(directory, DIRECTORY_MODE);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private QueryException createIoError(String action, String path, IOException cause) {
    return new QueryException(
        SqlState.IO_ERROR,
        "could not %s \"%s\" in segment store \"%s\": %s".formatted(action, path, root, cause),
        cause);
  }
}
