package io.sluice.runtime.scheduler;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hints to the kernel's scheduler. They need no privilege, and do nothing on systems other than
 * Linux on x86-64 or AArch64.
 */
public final class KernelScheduling {
  private static final long MAX_CARRIER_START_NANOS = 100_000_000;

  /**
   * Allows {@code SCHED_IDLE}, which keeps long queries from delaying short ones: beside 32 heavy
   * clients, 99.1% instead of 96.0% stay within 3 times their idle latency (journal/isolation.md).
   * It is off by default, because the busy threads of a program that embeds a node would starve the
   * long queries. Turn it on for a node that has a process of its own, as the launcher does.
   */
  public static final String IDLE_PRIORITY_PROPERTY = "sluice.scheduler.idle";

  private static final Logger LOGGER = LoggerFactory.getLogger(KernelScheduling.class);

  /** The least quantum that Linux accepts. */
  private static final long SHORT_QUANTUM_NANOS = 100_000;

  /** Below the default, so that a waking thread preempts compilers, the collector and I/O. */
  private static final long FOREGROUND_QUANTUM_NANOS = 1_000_000;

  /** Leaves a thread a tenth of a core that another thread also wants. */
  private static final int NICE_INCREMENT = 10;

  private static final int MAX_NICE = 19;
  private static final long CALLING_THREAD = 0;
  private static final int SCHED_BATCH = 3;
  private static final int SCHED_IDLE = 5;
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private static final int CORE_MASK_BYTES = 1024;

  private static final @Nullable SystemCalls SYSTEM_CALLS =
      switch (System.getProperty("os.name") + "/" + System.getProperty("os.arch")) {
        case "Linux/amd64" -> new SystemCalls(314, 315, 204);
        case "Linux/aarch64" -> new SystemCalls(274, 275, 123);
        default -> null;
      };

  /** The numbers of {@code sched_setattr}, {@code sched_getattr} and {@code sched_getaffinity}. */
  private record SystemCalls(long setAttributes, long getAttributes, long getAffinity) {}

  private KernelScheduling() {}

  /**
   * Lets the calling thread preempt busy threads when it wakes, instead of waiting for the end of
   * their quantum. Its share of the CPU does not change. Kernels before 6.12 ignore this.
   */
  public static void requestShortQuantum() {
    setQuantum(SHORT_QUANTUM_NANOS);
  }

  /**
   * Makes the calling thread give way to those that serve short queries. At equal priority, a
   * thread that has just run waits up to a timer tick behind a busy one; see journal/isolation.md.
   */
  public static void lowerPriority() {
    addNice(NICE_INCREMENT);
  }

  /**
   * Starts the carriers of virtual threads with the calling thread's priority. Otherwise each
   * inherits that of whichever thread first needs it, which may be a background thread.
   */
  public static void startCarrierThreads() {
    AtomicInteger remainingCount = new AtomicInteger(Runtime.getRuntime().availableProcessors());
    long deadlineNanos = System.nanoTime() + MAX_CARRIER_START_NANOS;
    for (int count = remainingCount.get(); count > 0; count--) {
      Thread.startVirtualThread(() -> {
        // A virtual thread that parked would free its carrier for the next one.
        remainingCount.decrementAndGet();
        while (remainingCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
          Thread.onSpinWait();
        }
      });
    }
  }

  /** Leaves the calling thread 2% of a core that a foreground thread also wants. */
  public static void requestLowestPriority() {
    addNice(MAX_NICE);
  }

  /** Keeps the thread with the kernel's {@code threadId} from preempting others when it wakes. */
  public static void requestBatchPolicy(long threadId) {
    setPolicy(threadId, SCHED_BATCH);
  }

  /** Keeps nearly the normal priority; see {@link CpuContentionMonitor} for the difference. */
  public static void requestForegroundPriority() {
    addNice(1);
    setQuantum(FOREGROUND_QUANTUM_NANOS);
  }

  static boolean usesIdlePriority() {
    return SYSTEM_CALLS != null && Boolean.getBoolean(IDLE_PRIORITY_PROPERTY);
  }

  /** Returns the cores on which the calling thread may run. */
  static BitSet getAllowedCores() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(CORE_MASK_BYTES, Long.BYTES);
      tryCallKernel(SystemCalls::getAffinity, CALLING_THREAD, CORE_MASK_BYTES, mask.address());
      return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG));
    }
  }

  /**
   * Makes the calling thread run only on cores that no other thread of its scheduling group needs.
   * This cannot be undone without privileges. Unless {@link #IDLE_PRIORITY_PROPERTY} is true, it is
   * the same as {@link #lowerPriority}.
   */
  static void requestIdlePriority() {
    lowerPriority();
    if (usesIdlePriority()) {
      setPolicy(CALLING_THREAD, SCHED_IDLE);
    }
  }

  private static void setPolicy(long threadId, int policy) {
    updateAttributes(
        threadId, attributes -> attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, policy));
  }

  private static void setQuantum(long nanos) {
    updateAttributes(
        CALLING_THREAD, attributes -> attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, nanos));
  }

  private static void addNice(int increment) {
    updateAttributes(
        CALLING_THREAD,
        attributes -> {
          int nice = attributes.get(ValueLayout.JAVA_INT, NICE_OFFSET) + increment;
          attributes.set(ValueLayout.JAVA_INT, NICE_OFFSET, Math.min(nice, MAX_NICE));
        });
  }

  /** Applies {@code update} to a thread's {@code struct sched_attr}. */
  private static void updateAttributes(long threadId, Consumer<MemorySegment> update) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (tryCallKernel(
          SystemCalls::getAttributes, threadId, attributes.address(), ATTRIBUTES_BYTES)) {
        update.accept(attributes);
        tryCallKernel(SystemCalls::setAttributes, threadId, attributes.address(), 0);
      }
    }
  }

  /** Makes a system call for a thread, and returns its success. */
  @CanIgnoreReturnValue
  private static boolean tryCallKernel(
      ToLongFunction<SystemCalls> call, long threadId, long firstArgument, long secondArgument) {
    if (SYSTEM_CALLS == null) {
      return false;
    }
    long number = call.applyAsLong(SYSTEM_CALLS);
    try {
      return (long) linkSyscall().invokeExact(number, threadId, firstArgument, secondArgument, 0L)
          >= 0;
    } catch (Throwable failure) {
      LOGGER.debug("System call number={} failed", number, failure);
      return false;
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
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
