package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An open local file that returns only bytes of one version: each read is followed by a check of
 * the file's status. A small file whose status differs is verified by its hash instead.
 *
 * <p>A call that can wait for another machine or process is an {@link AbandonableCall}: each one on
 * a network file system, and the opening of a leased file.
 */
final class LocalObject implements ReadableObject {
  private static final int PREFERRED_READ_BYTES = 256 * 1024;
  static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private final StoredObject object;
  private final FileChannel channel;
  private final LongAdder totalReadBytes;
  private final StallMonitor stalls;
  private final FileStatus openedStatus;
  private final boolean isOnNetwork;
  private byte @Nullable [] verifiedContent;

  private record OpenFile(FileChannel channel, FileStatus status) {}

  /** Opens {@code object}, or fails with 58P01 if no file of its size exists. */
  LocalObject(
      StoredObject object, LongAdder totalReadBytes, StallMonitor stalls, boolean isOnNetwork) {
    this.isOnNetwork = isOnNetwork;
    this.stalls = stalls;
    this.object = object;
    this.totalReadBytes = totalReadBytes;
    OpenFile file = stalls.runOperation(object.location(), () -> openFile(object, isOnNetwork));
    this.channel = file.channel();
    this.openedStatus = file.status();
  }

  FileStatus getOpenedStatus() {
    return openedStatus;
  }

  /** Returns the {@link LocalVersion#tailHash} of the opened version. */
  String hashTail() {
    byte[] tail = readTail();
    checkUnmodified();
    return LocalVersion.hashBytes(tail);
  }

  /** Returns the {@link LocalVersion#contentHash} of the opened version. */
  String hashContent() {
    HashStream64 stream = Hashing.xxh3_64().hashStream();
    byte[] buffer = new byte[PREFERRED_READ_BYTES];
    for (long position = 0; position < object.size(); position += buffer.length) {
      int length = (int) Math.min(buffer.length, object.size() - position);
      readChannel(position, buffer, 0, length);
      stream.putBytes(buffer, 0, length);
    }
    checkUnmodified();
    return LocalVersion.formatHash(stream.getAsLong());
  }

  /** Fails with 58P01 unless the version's hash covers the whole file and matches it. */
  void verifyContent() {
    byte[] content = object.size() <= LocalVersion.TAIL_BYTES ? readTail() : null;
    if (content == null
        || !LocalVersion.hashBytes(content).equals(LocalVersion.parseVersion(object).tailHash())) {
      throw ObjectStore.createVanishedError(object.location());
    }
    verifiedContent = content;
  }

  @Override
  public void readFully(long position, byte[] target, int offset, int length) {
    if (verifiedContent == null) {
      readChannel(position, target, offset, length);
      if (!isModified()) {
        return;
      }
      verifyContent();
    }
    System.arraycopy(requireNonNull(verifiedContent), (int) position, target, offset, length);
  }

  @Override
  public int getPreferredReadBytes() {
    return PREFERRED_READ_BYTES;
  }

  /** The calls of a network file system each get a thread, so that their latencies overlap. */
  @Override
  public <T> T runReads(Supplier<T> reader) {
    return isOnNetwork ? reader.get() : PlatformCall.runCall(reader::get);
  }

  @Override
  public void close() {
    if (isOnNetwork) {
      // Closing a channel waits for its abandoned read.
      AbandonableCall.EXECUTOR.execute(() -> closeChannel(channel, object));
    } else {
      closeChannel(channel, object);
    }
  }

  private static void closeChannel(FileChannel channel, StoredObject object) {
    try {
      PlatformCall.runAction(channel::close);
    } catch (IOException exception) {
      throw ObjectStore.createIoError(object.location(), exception);
    }
  }

  private static OpenFile openFile(StoredObject object, boolean isOnNetwork) {
    return !isOnNetwork
            && PlatformCall.runCall(() -> Optional.ofNullable(tryOpenFile(object, true)))
                    .orElse(null)
                instanceof OpenFile file
        ? file
        : AbandonableCall.runCall(
            object,
            () -> requireNonNull(tryOpenFile(object, false)),
            abandoned -> closeChannel(abandoned.channel(), object));
  }

  /**
   * The channel and the status are those of one file, whatever is renamed meanwhile. Returns null
   * for a leased file if {@code refusesLease}.
   */
  private static @Nullable OpenFile tryOpenFile(StoredObject object, boolean refusesLease) {
    Path path = LocalObjectStore.toPath(object.location());
    try (PathDescriptor descriptor = new PathDescriptor(path, refusesLease)) {
      FileChannel channel = FileChannel.open(descriptor.getStablePath());
      try {
        FileStatus status =
            FileStatus.readStatus(Files.readSymbolicLink(descriptor.getStablePath()), descriptor);
        if (status == null || status.size() != object.size()) {
          throw ObjectStore.createVanishedError(object.location());
        }
        return new OpenFile(channel, status);
      } catch (QueryException | IOException failure) {
        channel.close();
        throw failure;
      }
    } catch (PathDescriptor.LeaseException _) {
      return null;
    } catch (IOException exception) {
      if (exception instanceof NoSuchFileException
          && object.location().indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new QueryException(
            SqlState.IO_ERROR,
            "could not read \"%s\": its path is not valid UTF-8".formatted(object.location()));
      }
      throw exception instanceof NoSuchFileException && !Files.isSymbolicLink(path)
          ? ObjectStore.createVanishedError(object.location())
          : ObjectStore.createIoError(object.location(), exception);
    }
  }

  private @Nullable FileStatus readStatus(Path path) {
    return runCall(() -> Optional.ofNullable(FileStatus.readStatus(path))).orElse(null);
  }

  private <T> T runCall(Supplier<T> call) {
    return stalls.runOperation(
        object.location(),
        isOnNetwork ? () -> AbandonableCall.runCall(object, call, _ -> {}) : call);
  }

  private void checkUnmodified() {
    if (isModified()) {
      throw ObjectStore.createVanishedError(object.location());
    }
  }

  /** An open file keeps its content after it is unlinked or another one takes its name. */
  private boolean isModified() {
    FileStatus status = object.isImmutable() ? null : readStatus(openedStatus.path());
    return status != null
        && status.inode() == openedStatus.inode()
        && (status.modificationNanos() != openedStatus.modificationNanos()
            || status.changeNanos() != openedStatus.changeNanos());
  }

  private byte[] readTail() {
    byte[] tail = new byte[(int) Math.min(object.size(), LocalVersion.TAIL_BYTES)];
    readChannel(object.size() - tail.length, tail, 0, tail.length);
    return tail;
  }

  private void readChannel(long position, byte[] target, int offset, int length) {
    totalReadBytes.add(length);
    for (int readBytes = 0; readBytes < length; ) {
      // The JDK keeps a direct buffer of the largest read size for each thread.
      int requestBytes = Math.min(length - readBytes, PREFERRED_READ_BYTES);
      ByteBuffer window = ByteBuffer.wrap(target, offset + readBytes, requestBytes);
      ByteBuffer buffer = isOnNetwork ? ByteBuffer.allocate(requestBytes) : window;
      long start = position + readBytes;
      int byteCount = runCall(() -> readBuffer(buffer, start));
      if (byteCount < 0) {
        throw ObjectStore.createVanishedError(object.location());
      }
      if (isOnNetwork) {
        window.put(buffer.flip());
      }
      readBytes += byteCount;
    }
  }

  private int readBuffer(ByteBuffer buffer, long position) {
    try {
      return PlatformCall.runCall(() -> channel.read(buffer, position));
    } catch (IOException exception) {
      throw ObjectStore.createIoError(object.location(), exception);
    }
  }
}
