package io.sluice.storage.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * An {@code O_PATH} descriptor, which gives a file a path that no rename can change. Java cannot
 * read the status of a channel, but it can open that path and read its status.
 */
final class PathDescriptor implements AutoCloseable {
  private static final int ONLY_PATH = 0x20_0000;
  private static final MethodHandle OPEN =
      NativeCalls.linkFunction("open", JAVA_INT, ADDRESS, JAVA_INT);

  private final int descriptor;

  PathDescriptor(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment callState = NativeCalls.allocateCallState(arena);
      descriptor =
          (int)
              NativeCalls.callFunction(
                  OPEN,
                  callState,
                  arena.allocateFrom(path.toString()),
                  ONLY_PATH | NativeCalls.CLOSE_ON_EXEC);
      if (descriptor < 0) {
        int errorNumber = NativeCalls.getErrorNumber(callState);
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
