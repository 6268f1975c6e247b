package io.sluice.storage.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A descriptor that gives a file a path that no rename can change. Java cannot read the status of a
 * channel, but it can open that path and read its status.
 */
final class PathDescriptor implements AutoCloseable {
  private static final int ONLY_PATH = 0x20_0000;
  private static final int READ_WITHOUT_WAITING = 0x800;
  private static final MethodHandle OPEN =
      NativeCalls.linkFunction("open", JAVA_INT, ADDRESS, JAVA_INT);

  private final int descriptor;

  /** Opening the file for reading would wait until another process gives up its lease. */
  static final class LeaseException extends IOException {}

  /**
   * Opens {@code path}.
   *
   * @param refusesLease whether to fail with {@link LeaseException} for a leased file. No write
   *     lease can then begin until this descriptor is closed.
   */
  PathDescriptor(Path path, boolean refusesLease) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment callState = NativeCalls.allocateCallState(arena);
      descriptor =
          (int)
              NativeCalls.callFunction(
                  OPEN,
                  callState,
                  arena.allocateFrom(path.toString()),
                  (refusesLease ? READ_WITHOUT_WAITING : ONLY_PATH) | NativeCalls.CLOSE_ON_EXEC);
      if (descriptor < 0) {
        int errorNumber = NativeCalls.getErrorNumber(callState);
        if (errorNumber == NativeCalls.EWOULDBLOCK) {
          throw new LeaseException();
        } else if (errorNumber == NativeCalls.EACCES) {
          throw new AccessDeniedException(
              path.toString(), null, NativeCalls.describeError(errorNumber));
        }
        throw errorNumber == NativeCalls.ENOENT
            ? new NoSuchFileException(path.toString())
            : new FileSystemException(
                path.toString(), null, NativeCalls.describeError(errorNumber));
      }
    }
  }

  Path getStablePath() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  @Override
  public void close() {
    NativeCalls.closeDescriptor(descriptor);
  }
}
