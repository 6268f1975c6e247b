package io.sluice.server.launcher;

import io.sluice.runtime.memory.HeapGuard;
import io.sluice.runtime.memory.HeapRegions;
import io.sluice.runtime.scheduler.KernelScheduling;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.MemoryLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Derives a node's JVM options from its memory cap, thread count and profile. */
public final class JvmOptions {
  /** Below this heap size the serial collector's pauses are short, and it needs no side tables. */
  private static final long SERIAL_COLLECTOR_HEAP_BYTES = 512 * ByteSize.MEBIBYTE;

  /**
   * From this heap size on, a concurrent collector has enough free heap to keep up with allocation.
   * Another one's pauses alone delay over 1% of light queries (journal/garbage-collector.md).
   */
  private static final long CONCURRENT_COLLECTOR_HEAP_BYTES = 2 * ByteSize.GIBIBYTE;

  /**
   * A node with so few threads spends its first minutes in the compiler, which less inlining
   * shortens by half (journal/jvm-options.md).
   */
  private static final int MAX_THREADS_WITH_MINIMAL_INLINING = 2;

  /** Up to this count, a milder limit saves a third of the warm-up and costs no throughput. */
  private static final int MAX_THREADS_WITH_LIMITED_INLINING = 8;

  /**
   * From this heap size on, the resident bound has room for the compiler's freed memory. Returning
   * it to the kernel blocks other threads for up to 20 ms.
   */
  private static final long RARELY_TRIMMED_HEAP_BYTES = 3 * ByteSize.GIBIBYTE;

  /**
   * Up to this heap size, classes and compiled code alone take most of what the resident bound
   * leaves beside the heap (journal/bugs/small-worker-exceeds-resident-bound.md).
   */
  private static final long LIMITED_NATIVE_MEMORY_HEAP_BYTES = 256 * ByteSize.MEBIBYTE;

  /** The resident bound of a smaller node has no room for the cached classes that it never uses. */
  private static final long MIN_AOT_CACHE_HEAP_BYTES = 256 * ByteSize.MEBIBYTE;

  /** ZGC gives an object above 4 MB its own page, in multiples of 2 MB. */
  private static final HeapRegions ZGC_REGIONS =
      new HeapRegions(2 * ByteSize.MEBIBYTE, 4 * ByteSize.MEBIBYTE - 1024);

  /** The system property in which {@code bin/sluice} names the directory that holds lib/. */
  static final String BUILD_PROPERTY = "sluice.build";

  /**
   * Plans are processed recursively, up to the depth of NestingLimit. Only used pages are resident.
   */
  static final String STACK_SIZE_OPTION = "-Xss16m";

  private JvmOptions() {}

  static String getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** Returns the options that precede the main class, the class path included. */
  public static List<String> createOptions(
      CommonOptions.Profile profile, ByteSize cap, int threadCount, String extraOptions) {
    MemoryLayout layout = MemoryLayout.divideCap(cap);
    List<String> options = new ArrayList<>();
    Collections.addAll(
        options,
        "--add-modules=jdk.incubator.vector",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Xmx" + layout.heapBytes() / ByteSize.MEBIBYTE + "m",
        "-XX:MaxDirectMemorySize=" + layout.directBytes(),
        STACK_SIZE_OPTION,
        "-XX:+UseCompactObjectHeaders",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:-UsePerfData",
        "-D" + KernelScheduling.IDLE_PRIORITY_PROPERTY + "=true",
        "-D" + HeapGuard.ENABLED_PROPERTY + "=true",
        // Netty passes TLS keys through a key store that exists only in memory.
        "-Dkeystore.pkcs12.keyPbeIterationCount=1",
        // The default allocator keeps megabytes per thread. This one sizes its arenas from the
        // limit on direct memory.
        "-Dio.netty.allocator.type=pooled",
        "-Dio.netty.allocator.maxOrder=7",
        "-Dio.netty.allocator.smallCacheSize=8",
        "-Dio.netty.allocator.normalCacheSize=4",
        "-Dio.netty.leakDetection.level=disabled");
    if (threadCount <= MAX_THREADS_WITH_MINIMAL_INLINING) {
      Collections.addAll(options, "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000");
    } else if (threadCount <= MAX_THREADS_WITH_LIMITED_INLINING) {
      options.add("-XX:FreqInlineSize=150");
    }
    boolean usesZgc =
        profile != CommonOptions.Profile.SMALL
            && layout.heapBytes() >= CONCURRENT_COLLECTOR_HEAP_BYTES;
    if (usesZgc) {
      Collections.addAll(options, "-XX:+UseZGC", "-Xms256m", "-XX:-ZUncommit");
      addRegionProperties(options, ZGC_REGIONS);
      options.add(
          "-XX:TrimNativeHeapInterval="
              + (layout.heapBytes() < RARELY_TRIMMED_HEAP_BYTES ? 5_000 : 30_000));
    } else {
      // The cache holds compressed pointers, which ZGC does not use.
      if (profile == CommonOptions.Profile.SMALL
          || layout.heapBytes() >= MIN_AOT_CACHE_HEAP_BYTES) {
        options.addAll(AotCache.listJvmOptions());
      }
      // Relocating the class archive would make all of it resident, and private to each process.
      Collections.addAll(options, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0");
      addPausingCollectorOptions(options, profile, layout, threadCount);
    }
    if (layout.heapBytes() <= LIMITED_NATIVE_MEMORY_HEAP_BYTES) {
      addNativeMemoryLimits(options);
    }
    if (!extraOptions.isBlank()) {
      Collections.addAll(options, extraOptions.strip().split("\\s+"));
    }
    Collections.addAll(options, "-cp", getClassPath());
    return options;
  }

  private static void addPausingCollectorOptions(
      List<String> options, CommonOptions.Profile profile, MemoryLayout layout, int threadCount) {
    if (profile == CommonOptions.Profile.SMALL) {
      Collections.addAll(
          options,
          "-XX:+UseSerialGC",
          "-Xms24m",
          "-Xmn12m",
          "-XX:ReservedCodeCacheSize=48m",
          "-XX:CICompilerCount=2",
          "-XX:ActiveProcessorCount=" + threadCount,
          "-XX:TrimNativeHeapInterval=5000");
    } else if (layout.heapBytes() <= SERIAL_COLLECTOR_HEAP_BYTES) {
      // The old generation holds the whole pool, and the young one the short-lived garbage.
      Collections.addAll(
          options,
          "-XX:+UseSerialGC",
          "-Xms" + layout.heapBytes() / ByteSize.MEBIBYTE + "m",
          "-Xmn" + layout.heapBytes() / 8,
          "-XX:CICompilerCount=2",
          // Profiled code of rarely called methods would take a small node past its resident bound.
          "-XX:Tier3InvocationThreshold=2000",
          "-XX:Tier3MinInvocationThreshold=1000",
          "-XX:Tier3CompileThreshold=6000",
          "-XX:TrimNativeHeapInterval=1000");
    } else {
      // The heap is a few large arrays, so compacting it costs less than G1's continuous marking.
      // The old generation holds the whole pool. The state of running queries dies in a survivor
      // space, which cached arrays leave early (journal/production-throughput.md).
      Collections.addAll(
          options,
          "-XX:+UseParallelGC",
          "-Xms" + layout.heapBytes() / ByteSize.MEBIBYTE + "m",
          "-Xmn" + layout.heapBytes() / 4,
          "-XX:-UseAdaptiveSizePolicy",
          "-XX:SurvivorRatio=3",
          "-XX:InitialTenuringThreshold=2",
          "-XX:MaxTenuringThreshold=2",
          "-XX:MarkSweepDeadRatio=0",
          "-XX:-UseGCOverheadLimit",
          "-XX:ParallelGCThreads=" + Math.max(2, threadCount),
          "-XX:+UseTransparentHugePages",
          "-XX:TrimNativeHeapInterval=5000");
    }
  }

  private static void addNativeMemoryLimits(List<String> options) {
    Collections.addAll(
        options,
        // Otherwise the buffers outside the heap grow with the machine's cores and the I/O threads.
        "-Dio.netty.allocator.numDirectArenas=1",
        "-Djdk.nio.maxCachedBufferSize=65536",
        // A method whose optimization needs more keeps the code of the first compiler.
        "-XX:CompileCommand=quiet",
        "-XX:CompileCommand=MemLimit,*.*,16m",
        // A node loads only its own jars. Verifying them loads classes that never run.
        "-XX:-BytecodeVerificationRemote");
  }

  private static void addRegionProperties(List<String> options, HeapRegions regions) {
    options.add("-D" + HeapRegions.REGION_PROPERTY + "=" + regions.regionBytes());
    options.add("-D" + HeapRegions.MAX_EXACT_PROPERTY + "=" + regions.maxExactBytes());
  }

  /** Returns the jars of the build that {@code bin/sluice} selected, else this JVM's class path. */
  private static String getClassPath() {
    String buildDirectory = System.getProperty(BUILD_PROPERTY);
    return buildDirectory == null
        ? System.getProperty("java.class.path")
        : Path.of(buildDirectory, "lib") + "/*";
  }
}
