package io.sluice.server.node;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the kernel back all of ZGC's heap with pages, once the node is in sustained use.
 *
 * <p>While heavy queries grow the heap, a light one that needs a new heap page waits milliseconds
 * for the kernel to provide it. {@code -XX:+AlwaysPreTouch} would avoid that too, but delays the
 * start by a second per gigabyte in a virtual machine (journal/garbage-collector.md).
 *
 * <p>On Linux, ZGC keeps its heap in a sparse in-memory file. The slow part comes first and takes
 * no lock that an allocation needs: reading a mapping of that file, which allocates its pages and
 * changes no content. Filling the heap with arrays once then makes ZGC commit and map those pages.
 */
public final class HeapPretoucher {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapPretoucher.class);
  private static final String HEAP_FILE_PREFIX = "/memfd:java_heap";
  private static final long MAPPING_BYTES = 8 << 20;

  /** A node that has never used this share of its heap does not take the rest. */
  private static final double START_SHARE = 0.1;

  /** The rest of the heap stays free, so that no allocation stalls while the arrays are held. */
  private static final double END_SHARE = 0.93;

  private static final int ARRAY_BYTES = 128 << 10;

  private final Path heapFile;
  private final AtomicLong nextOffset = new AtomicLong();

  private HeapPretoucher(Path heapFile) {
    this.heapFile = heapFile;
  }

  /** Starts {@code threadCount} threads that touch the heap and end, if ZGC manages it. */
  public static void startThreads(int threadCount) {
    findHeapFile()
        .map(HeapPretoucher::new)
        .ifPresent(pretoucher -> {
          for (int index = 0; index < threadCount; index++) {
            Thread.ofPlatform()
                .name("sluice-pretouch-" + index)
                .daemon()
                .start(pretoucher::touchHeap);
          }
        });
  }

  private static Optional<Path> findHeapFile() {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(HeapPretoucher::isHeapFile).findFirst();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static boolean isHeapFile(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith(HEAP_FILE_PREFIX);
    } catch (IOException _) {
      return false;
    }
  }

  private void touchHeap() {
    try {
      while (getCommittedShare() < START_SHARE) {
        waitForCollection();
      }
      allocateFilePages();
      commitHeap();
      // The arrays are in the old generation, which only a major collection frees.
      System.gc();
      LOGGER.info("heap pre-touched");
    } catch (IOException | InterruptedException exception) {
      LOGGER.atWarn().setCause(exception).log("cannot pre-touch the heap");
    }
  }

  private void allocateFilePages() throws IOException {
    try (FileChannel file = FileChannel.open(heapFile)) {
      long heapBytes = Math.min(file.size(), Runtime.getRuntime().maxMemory());
      for (long offset = nextOffset.getAndAdd(MAPPING_BYTES);
          offset < heapBytes;
          offset = nextOffset.getAndAdd(MAPPING_BYTES)) {
        try (Arena arena = Arena.ofConfined()) {
          long length = Math.min(MAPPING_BYTES, heapBytes - offset);
          file.map(FileChannel.MapMode.READ_ONLY, offset, length, arena).load();
        }
      }
    }
  }

  /** Holds the arrays softly, so that they can never cause an {@link OutOfMemoryError}. */
  private static void commitHeap() {
    List<SoftReference<byte[]>> arrays = new ArrayList<>();
    long maxArrayCount = Runtime.getRuntime().maxMemory() / ARRAY_BYTES;
    while (arrays.size() < maxArrayCount && getCommittedShare() < END_SHARE) {
      arrays.add(new SoftReference<>(new byte[ARRAY_BYTES]));
    }
  }

  private static double getCommittedShare() {
    return (double) Runtime.getRuntime().totalMemory() / Runtime.getRuntime().maxMemory();
  }

  private static void waitForCollection() throws InterruptedException {
    var queue = new ReferenceQueue<Object>();
    var reference = new WeakReference<>(new Object(), queue);
    try {
      queue.remove();
    } finally {
      Reference.reachabilityFence(reference);
    }
  }
}
