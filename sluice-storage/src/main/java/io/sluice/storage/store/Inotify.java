package io.sluice.storage.store;

import static io.sluice.storage.store.NativeCalls.CLOSE_ON_EXEC;
import static io.sluice.storage.store.NativeCalls.ENOENT;
import static io.sluice.storage.store.NativeCalls.callFunction;
import static io.sluice.storage.store.NativeCalls.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * An inotify instance of Linux. Not thread-safe.
 *
 * <p>{@link java.nio.file.WatchService} reads its events on another thread, so it cannot tell that
 * no event is pending. It also drops all but 512 events of a directory.
 */
final class Inotify implements AutoCloseable {
  static final int MODIFY = 0x2;
  static final int ATTRIB = 0x4;
  static final int CLOSE_WRITE = 0x8;
  static final int MOVED_FROM = 0x40;
  static final int MOVED_TO = 0x80;
  static final int CREATE = 0x100;
  static final int DELETE = 0x200;
  static final int DELETE_SELF = 0x400;
  static final int MOVE_SELF = 0x800;
  static final int UNMOUNT = 0x2000;
  static final int QUEUE_OVERFLOW = 0x4000;
  static final int IS_DIRECTORY = 0x4000_0000;

  private static final int ONLY_DIRECTORY = 0x100_0000;
  private static final int EXCLUDE_UNLINKED = 0x400_0000;
  private static final int WATCH_MASK =
      MODIFY
          | ATTRIB
          | CLOSE_WRITE
          | MOVED_FROM
          | MOVED_TO
          | CREATE
          | DELETE
          | DELETE_SELF
          | MOVE_SELF
          | ONLY_DIRECTORY
          | EXCLUDE_UNLINKED;
  private static final int NONBLOCKING = 0x800;
  private static final int EAGAIN = 11;
  private static final int ENOTDIR = 20;

  /** The offsets in {@code struct inotify_event}, which starts with the watch descriptor. */
  private static final int MASK_OFFSET = 4;

  private static final int NAME_LENGTH_OFFSET = 12;
  private static final int NAME_OFFSET = 16;
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final int MAX_EVENT_BYTES = NAME_OFFSET + 256;

  private static final MethodHandle INIT = linkFunction("inotify_init1", JAVA_INT, JAVA_INT);
  private static final MethodHandle ADD_WATCH =
      linkFunction("inotify_add_watch", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle READ =
      linkFunction("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);

  private final Arena arena = Arena.ofConfined();
  private final MemorySegment callState = NativeCalls.allocateCallState(arena);
  private final MemorySegment buffer = arena.allocate(BUFFER_BYTES, Integer.BYTES);
  private final int descriptor;

  /** Receives one event. Its {@code name} is empty if it concerns the watched directory itself. */
  @FunctionalInterface
  interface EventConsumer {
    void acceptEvent(int watchDescriptor, int mask, String name);
  }

  Inotify() throws IOException {
    descriptor = (int) callFunction(INIT, callState, NONBLOCKING | CLOSE_ON_EXEC);
    if (descriptor < 0) {
      IOException failure = createFailure("inotify_init1", getErrorNumber());
      arena.close();
      throw failure;
    }
  }

  /** Returns the watch descriptor of the directory at {@code path}, or -1 if there is none. */
  int addWatch(String path) throws IOException {
    return PlatformCall.runCall(() -> {
      try (Arena callArena = Arena.ofConfined()) {
        MemorySegment state = NativeCalls.allocateCallState(callArena);
        int watchDescriptor =
            (int)
                callFunction(
                    ADD_WATCH, state, descriptor, callArena.allocateFrom(path), WATCH_MASK);
        int errorNumber = NativeCalls.getErrorNumber(state);
        if (watchDescriptor < 0 && errorNumber != ENOENT && errorNumber != ENOTDIR) {
          throw createFailure("inotify_add_watch", errorNumber);
        }
        return watchDescriptor;
      }
    });
  }

  /** Reports all events that were queued before the call, in their order. Does not block. */
  void readEvents(EventConsumer consumer) throws IOException {
    long byteCount;
    do {
      byteCount = callFunction(READ, callState, descriptor, buffer, (long) BUFFER_BYTES);
      if (byteCount < 0 && getErrorNumber() != EAGAIN) {
        throw createFailure("read", getErrorNumber());
      }
      for (long offset = 0; offset < byteCount; ) {
        int nameLength = buffer.get(JAVA_INT, offset + NAME_LENGTH_OFFSET);
        consumer.acceptEvent(
            buffer.get(JAVA_INT, offset),
            buffer.get(JAVA_INT, offset + MASK_OFFSET),
            nameLength == 0 ? "" : buffer.getString(offset + NAME_OFFSET));
        offset += NAME_OFFSET + nameLength;
      }
    } while (byteCount > BUFFER_BYTES - MAX_EVENT_BYTES);
  }

  /** The kernel waits for a grace period in {@code close}, so another thread calls it. */
  @Override
  public void close() {
    arena.close();
    Thread.ofPlatform()
        .daemon()
        .name("sluice-inotify-close")
        .start(() -> NativeCalls.closeDescriptor(descriptor));
  }

  private int getErrorNumber() {
    return NativeCalls.getErrorNumber(callState);
  }

  private static IOException createFailure(String functionName, int errorNumber) {
    return new IOException("%s failed with errno=%d".formatted(functionName, errorNumber));
  }
}
