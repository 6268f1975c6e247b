package io.sluice.storage.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Calls of Linux's C library. The first argument of each receives its {@code errno}. */
final class NativeCalls {
  static final int ENOENT = 2;
  static final int EACCES = 13;
  static final int EWOULDBLOCK = 11;
  static final int CLOSE_ON_EXEC = 0x8_0000;

  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle STRERROR = linkFunction("strerror", JAVA_LONG, JAVA_INT);

  private NativeCalls() {}

  @SuppressWarnings("restricted")
  static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(result, parameters),
        Linker.Option.captureCallState("errno"));
  }

  static MemorySegment allocateCallState(Arena arena) {
    return arena.allocate(Linker.Option.captureStateLayout());
  }

  static long callFunction(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new AssertionError(failure);
    }
  }

  static int getErrorNumber(MemorySegment callState) {
    return callState.get(
        JAVA_INT,
        Linker.Option.captureStateLayout()
            .byteOffset(MemoryLayout.PathElement.groupElement("errno")));
  }

  @SuppressWarnings("restricted")
  static String describeError(int errorNumber) {
    try (Arena arena = Arena.ofConfined()) {
      long address = callFunction(STRERROR, allocateCallState(arena), errorNumber);
      return MemorySegment.ofAddress(address).reinterpret(Integer.MAX_VALUE).getString(0);
    }
  }

  static void closeDescriptor(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      callFunction(CLOSE, allocateCallState(arena), descriptor);
    }
  }
}
