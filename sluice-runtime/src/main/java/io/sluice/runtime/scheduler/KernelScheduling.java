package io.sluice.runtime.scheduler;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hints to the kernel's scheduler. They need no privilege, and do nothing on systems other than
 * Linux 6.12 or later on x86-64 or AArch64.
 */
public final class KernelScheduling {
  private static final Logger LOGGER = LoggerFactory.getLogger(KernelScheduling.class);

  /** The least slice that Linux accepts. */
  private static final long SHORT_SLICE_NANOS = 100_000;

  private static final int ATTRIBUTES_BYTES = 48;
  private static final int RUNTIME_OFFSET = 24;

  private KernelScheduling() {}

  /**
   * Lets the calling thread preempt busy threads when it wakes, instead of waiting for the end of
   * their slice. Its share of the CPU does not change.
   */
  public static void requestShortSlice() {
    long setNumber =
        switch (System.getProperty("os.name") + "/" + System.getProperty("os.arch")) {
          case "Linux/amd64" -> 314;
          case "Linux/aarch64" -> 274;
          default -> -1;
        };
    if (setNumber < 0) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MethodHandle syscall = linkSyscall();
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      // sched_getattr follows sched_setattr on both architectures; it supplies policy and nice
      // value.
      if ((long) syscall.invokeExact(setNumber + 1, 0L, attributes, (long) ATTRIBUTES_BYTES, 0L)
          == 0) {
        attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
        long result = (long) syscall.invokeExact(setNumber, 0L, attributes, 0L, 0L);
        LOGGER.debug("sched_setattr returned result={}", result);
      }
    } catch (Throwable failure) {
      LOGGER.debug("Could not request a short slice", failure);
    }
  }

  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG,
            ValueLayout.ADDRESS,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
