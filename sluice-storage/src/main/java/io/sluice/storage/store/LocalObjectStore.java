package io.sluice.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The local file system. Symbolic links are followed. */
final class LocalObjectStore implements ObjectStore {
  private static final int PREFERRED_READ_BYTES = 256 * 1024;

  private final LongAdder totalReadBytes = new LongAdder();

  @Override
  public long getReadBytes() {
    return totalReadBytes.sum();
  }

  @Override
  public List<String> listDirectories(String location) {
    try (Stream<Path> children = Files.list(toPath(location))) {
      return children
          .filter(Files::isDirectory)
          .map(path -> path.getFileName().toString())
          .filter(name -> !ObjectStore.isHiddenName(name))
          .toList();
    } catch (IOException exception) {
      throw ObjectStore.createIoError(location, exception);
    }
  }

  @Override
  public void visitObjects(String location, Consumer<StoredObject> visitor) {
    try {
      if (Files.isDirectory(toPath(location))) {
        visitDirectory(toPath(location), visitor);
      }
    } catch (IOException exception) {
      throw ObjectStore.createIoError(location, exception);
    }
  }

  @Override
  public long readSize(String location) {
    try {
      return Files.size(toPath(location));
    } catch (IOException exception) {
      throw ObjectStore.createIoError(location, exception);
    }
  }

  @Override
  public boolean isRemote(String location) {
    return false;
  }

  @Override
  public ReadableObject openObject(StoredObject object) {
    Path path = toPath(object.location());
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (attributes.size() != object.size()) {
        throw ObjectStore.createVanishedError(object.location());
      }
      return new LocalObject(
          object, getVersion(attributes), FileChannel.open(path), totalReadBytes);
    } catch (NoSuchFileException exception) {
      throw ObjectStore.createVanishedError(object.location());
    } catch (IOException exception) {
      throw ObjectStore.createIoError(object.location(), exception);
    }
  }

  private static void visitDirectory(Path directory, Consumer<StoredObject> visitor)
      throws IOException {
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        if (ObjectStore.isHiddenName(child.getFileName().toString())) {
          continue;
        }
        try {
          BasicFileAttributes attributes = Files.readAttributes(child, BasicFileAttributes.class);
          if (attributes.isDirectory()) {
            visitDirectory(child, visitor);
          } else if (attributes.isRegularFile()) {
            visitor.accept(
                new StoredObject(child.toString(), attributes.size(), getVersion(attributes)));
          }
        } catch (NoSuchFileException _) {
          // The entry was deleted after the directory was read, so it is not part of the listing.
        }
      }
    }
  }

  private static String getVersion(BasicFileAttributes attributes) {
    return Long.toString(
        attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS), Character.MAX_RADIX);
  }

  /** Iceberg writes local paths as {@code file:/path} or {@code file:///path}, without escapes. */
  private static Path toPath(String location) {
    return Path.of(location.startsWith("file:") ? location.substring("file:".length()) : location);
  }

  private record LocalObject(
      StoredObject object, String openedVersion, FileChannel channel, LongAdder totalReadBytes)
      implements ReadableObject {
    @Override
    public void readFully(long position, byte[] target, int offset, int length) {
      totalReadBytes.add(length);
      try {
        for (int readBytes = 0; readBytes < length; ) {
          // The JDK keeps a direct buffer of the largest read size for each thread.
          int requestBytes = Math.min(length - readBytes, PREFERRED_READ_BYTES);
          ByteBuffer buffer = ByteBuffer.wrap(target, offset + readBytes, requestBytes);
          int byteCount = channel.read(buffer, position + readBytes);
          if (byteCount < 0) {
            throw ObjectStore.createVanishedError(object.location());
          }
          readBytes += byteCount;
        }
      } catch (IOException exception) {
        throw ObjectStore.createIoError(object.location(), exception);
      }
    }

    @Override
    public int getPreferredReadBytes() {
      return PREFERRED_READ_BYTES;
    }

    @Override
    public boolean hasListedVersion() {
      return object.isImmutable() || openedVersion.equals(object.version());
    }

    @Override
    public void close() {
      try {
        channel.close();
        Path path = toPath(object.location());
        if (!getVersion(Files.readAttributes(path, BasicFileAttributes.class))
            .equals(openedVersion)) {
          throw ObjectStore.createVanishedError(object.location());
        }
      } catch (NoSuchFileException _) {
        // An open file keeps its content after it is unlinked, so the reads were valid.
      } catch (IOException exception) {
        throw ObjectStore.createIoError(object.location(), exception);
      }
    }
  }
}
