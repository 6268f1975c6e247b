package io.sluice.ingest.file;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Files on a file system that has hard links. */
public final class LocalFileStore implements FileStore {
  /** Readers ignore such a file, and deleting one only makes its writer fail. */
  public static final String TEMPORARY_PREFIX = ".sluice-temporary-";

  /** The JDK copies each transfer through a direct buffer of the same size. */
  private static final int MAX_TRANSFER_BYTES = 64 << 10;

  /** The directories whose own entries, and those of their ancestors, are durable. */
  private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();

  @FunctionalInterface
  private interface FileCall<T extends @Nullable Object> {
    T runCall() throws IOException;
  }

  /** Returns the path of a local location. Iceberg does not escape the path of a URI. */
  public static Path parsePath(String location) {
    return Path.of(location.replaceFirst("^file:/+", "/"));
  }

  @Override
  public byte @Nullable [] readFile(String location) {
    return findResult(() -> {
      try (FileChannel channel = FileChannel.open(parsePath(location))) {
        return readBytes(channel, 0, Math.toIntExact(channel.size()));
      }
    });
  }

  @Override
  public byte @Nullable [] readRange(String location, long position, int length) {
    return findResult(() -> {
      try (FileChannel channel = FileChannel.open(parsePath(location))) {
        return readBytes(channel, position, length);
      }
    });
  }

  @Override
  public boolean hasFile(String location) {
    return findAttributes(parsePath(location)) != null;
  }

  @Override
  public void visitFiles(String directory, Consumer<FileEntry> visitor) {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(parsePath(directory))) {
      for (Path path : paths) {
        BasicFileAttributes attributes = findAttributes(path);
        // A file that vanishes is still reported: its successor may be missing from the listing.
        if (attributes == null || attributes.isRegularFile()) {
          visitor.accept(
              new FileEntry(
                  path.getFileName().toString(), attributes == null ? 0 : attributes.size()));
        }
      }
    } catch (NoSuchFileException _) {
      // A missing directory has no files.
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void writeFile(String location, byte[] content) {
    Path path = parsePath(location);
    changeDirectory(
        path,
        () -> {
          writeContent(path, content);
          return true;
        });
  }

  @Override
  public boolean createFileIfAbsent(String location, byte[] content) {
    Path path = parsePath(location);
    Path temporary = path.resolveSibling(TEMPORARY_PREFIX + UUID.randomUUID());
    return changeDirectory(
        path,
        () -> {
          try {
            writeContent(temporary, content);
            Files.createLink(path, temporary);
            return true;
          } catch (FileAlreadyExistsException _) {
            return false;
          } finally {
            Files.deleteIfExists(temporary);
          }
        });
  }

  @Override
  public void replaceFile(String location, byte[] content) {
    Path path = parsePath(location);
    Path temporary = path.resolveSibling(TEMPORARY_PREFIX + UUID.randomUUID());
    changeDirectory(
        path,
        () -> {
          try {
            writeContent(temporary, content);
            Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
            return true;
          } finally {
            Files.deleteIfExists(temporary);
          }
        });
  }

  @Override
  public void syncDirectory(String directory) {
    try {
      syncPath(parsePath(directory));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void deleteFile(String location) {
    var _ = findResult(() -> Files.deleteIfExists(parsePath(location)));
  }

  /** Runs {@code change} of the directory of {@code file}, and makes it durable. */
  private boolean changeDirectory(Path file, FileCall<Boolean> change) {
    Path directory = Objects.requireNonNull(file.getParent());
    try {
      if (!durableDirectories.contains(directory) || !Files.isDirectory(directory)) {
        createDirectory(directory);
      }
      boolean result = change.runCall();
      syncPath(directory);
      return result;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Another process may have created any writable ancestor without syncing it. */
  private void createDirectory(Path directory) throws IOException {
    durableDirectories.remove(directory);
    Files.createDirectories(directory);
    for (Path ancestor = directory.getParent();
        ancestor != null && Files.isWritable(ancestor) && Files.isReadable(ancestor);
        ancestor = ancestor.getParent()) {
      syncPath(ancestor);
    }
    durableDirectories.add(directory);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static void writeContent(Path path, byte[] content) throws IOException {
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (int offset = 0; offset < content.length; ) {
        offset +=
            channel.write(
                ByteBuffer.wrap(
                    content, offset, Math.min(MAX_TRANSFER_BYTES, content.length - offset)));
      }
      channel.force(true);
    }
  }

  private static byte[] readBytes(FileChannel channel, long position, int length)
      throws IOException {
    byte[] content = new byte[length];
    for (int offset = 0; offset < length; ) {
      int count =
          channel.read(
              ByteBuffer.wrap(content, offset, Math.min(MAX_TRANSFER_BYTES, length - offset)),
              position + offset);
      if (count < 0) {
        throw new EOFException("the file ends before position=" + (position + length));
      }
      offset += count;
    }
    return content;
  }

  private static @Nullable BasicFileAttributes findAttributes(Path path) {
    return findResult(() -> Files.readAttributes(path, BasicFileAttributes.class));
  }

  /** Returns null only if the file is missing. Any other error must not look like that. */
  private static <T> @Nullable T findResult(FileCall<T> call) {
    try {
      return call.runCall();
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
