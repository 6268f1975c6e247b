package io.sluice.runtime.scheduler;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hints to the kernel's scheduler. They need no privilege, and do nothing on systems other than
 * Linux on x86-64 or AArch64.
 */
public final class KernelScheduling {
  /**
   * Allows {@code SCHED_IDLE}, which keeps long queries from delaying short ones
   * (journal/isolation.md). The launcher sets it for every node. It is off for a node inside
   * another program, whose busy threads would starve the long queries.
   */
  public static final String IDLE_PRIORITY_PROPERTY = "sluice.scheduler.idle";

  private static final Logger LOGGER = LoggerFactory.getLogger(KernelScheduling.class);

  /** The least slice that Linux accepts. */
  private static final long SHORT_SLICE_NANOS = 100_000;

  /** Leaves a thread a tenth of a core that another thread also wants. */
  private static final int NICE_INCREMENT = 10;

  private static final int MAX_NICE = 19;
  private static final int SCHED_IDLE = 5;
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private KernelScheduling() {}

  /**
   * Lets the calling thread preempt busy threads when it wakes, instead of waiting for the end of
   * their slice. Its share of the CPU does not change. Kernels before 6.12 ignore this.
   */
  public static void requestShortSlice() {
    updateAttributes(
        attributes -> attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS));
  }

  /**
   * Makes the calling thread give way to those that serve short queries. At equal priority, a
   * thread that has just run waits up to a timer tick behind a busy one; see journal/isolation.md.
   */
  public static void lowerPriority() {
    updateAttributes(attributes -> {
      int nice = attributes.get(ValueLayout.JAVA_INT, NICE_OFFSET) + NICE_INCREMENT;
      attributes.set(ValueLayout.JAVA_INT, NICE_OFFSET, Math.min(nice, MAX_NICE));
    });
  }

  /**
   * Makes the calling thread run only on cores that no other thread of its scheduling group needs.
   * This cannot be undone without privileges. Unless {@link #IDLE_PRIORITY_PROPERTY} is true, it is
   * the same as {@link #lowerPriority}.
   */
  static void requestIdlePriority() {
    if (Boolean.getBoolean(IDLE_PRIORITY_PROPERTY)) {
      updateAttributes(
          attributes -> attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, SCHED_IDLE));
    } else {
      lowerPriority();
    }
  }

  /** Applies {@code update} to the calling thread's {@code struct sched_attr}. */
  private static void updateAttributes(Consumer<MemorySegment> update) {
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
        update.accept(attributes);
        long result = (long) syscall.invokeExact(setNumber, 0L, attributes, 0L, 0L);
        LOGGER.debug("sched_setattr returned result={}", result);
      }
    } catch (Throwable failure) {
      LOGGER.debug("Could not set the thread's scheduling attributes", failure);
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
