package io.sluice.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A read-only mapping of the sparse in-memory file in which ZGC keeps its heap on Linux. It lives
 * as long as the process, and no method changes the file's content. Thread-safe.
 *
 * <p>By default Linux gives such files 4 KB pages, so {@code -XX:+UseTransparentHugePages} has no
 * effect on ZGC. {@code MADV_COLLAPSE}, from Linux 6.1, requests huge pages explicitly.
 */
final class HeapFile {
  static final long HUGE_PAGE_BYTES = 2 << 20;

  private static final long PAGE_BYTES = 4 << 10;
  private static final String NAME_PREFIX = "/memfd:java_heap";
  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MAP_SHARED_FIXED = 0x11;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_POPULATE_READ = 22;
  private static final int MADV_COLLAPSE = 25;

  /** A collapse fails while another thread faults on a page of its range. */
  private static final int MAX_COLLAPSE_ATTEMPTS = 3;

  private final MethodHandle mmap =
      linkFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private final MethodHandle madvise =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private final MemorySegment mapping;

  /** Maps the file of {@code descriptorPath}, which {@link #findDescriptorPath} has returned. */
  HeapFile(Path descriptorPath) throws IOException {
    int descriptor = Integer.parseInt(String.valueOf(descriptorPath.getFileName()));
    long sizeBytes = Math.min(Files.size(descriptorPath), Runtime.getRuntime().maxMemory());
    // Huge pages need an aligned address, which FileChannel.map does not provide.
    long reservedAddress =
        mapMemory(0, sizeBytes + HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1);
    long address = Math.ceilDiv(reservedAddress, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    mapping =
        MemorySegment.ofAddress(
                mapMemory(address, sizeBytes, PROT_READ, MAP_SHARED_FIXED, descriptor))
            .reinterpret(sizeBytes);
  }

  /** Returns the heap's entry in {@code /proc/self/fd}, or nothing unless ZGC runs on Linux. */
  static Optional<Path> findDescriptorPath() {
    try (Stream<Path> paths = Files.list(Path.of("/proc/self/fd"))) {
      return paths.filter(HeapFile::isHeapDescriptor).findFirst();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  long getSizeBytes() {
    return mapping.byteSize();
  }

  /** Backs 2 MB from {@code offset} with a huge page, or with small ones if none is available. */
  void allocateHugePage(long offset) throws IOException {
    MemorySegment page = mapping.asSlice(offset, HUGE_PAGE_BYTES);
    // The kernel does not collapse a range without any page.
    tryAdviseKernel(page.asSlice(0, PAGE_BYTES), MADV_POPULATE_READ);
    boolean isHuge = false;
    for (int attempt = 0; attempt < MAX_COLLAPSE_ATTEMPTS && !isHuge; attempt++) {
      isHuge = tryAdviseKernel(page, MADV_COLLAPSE);
    }
    tryAdviseKernel(page, MADV_POPULATE_READ);
    // The page would count twice as resident memory while both mappings hold it.
    tryAdviseKernel(page, MADV_DONTNEED);
  }

  private static boolean isHeapDescriptor(Path descriptorPath) {
    try {
      return Files.readSymbolicLink(descriptorPath).toString().startsWith(NAME_PREFIX);
    } catch (IOException _) {
      return false;
    }
  }

  private long mapMemory(long address, long sizeBytes, int protection, int flags, int descriptor)
      throws IOException {
    long result = callFunction(mmap, address, sizeBytes, protection, flags, descriptor, 0L);
    if (result == -1) {
      throw new IOException(
          "mmap failed for size_bytes=%d, descriptor=%d".formatted(sizeBytes, descriptor));
    }
    return result;
  }

  @CanIgnoreReturnValue
  private boolean tryAdviseKernel(MemorySegment range, int hint) throws IOException {
    return callFunction(madvise, range.address(), range.byteSize(), hint) == 0;
  }

  private static long callFunction(MethodHandle function, Object... arguments) throws IOException {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable failure) {
      throw new IOException(failure);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
