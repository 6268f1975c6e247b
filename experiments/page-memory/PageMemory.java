import com.sun.management.OperatingSystemMXBean;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.segmentstore.object.*;
import io.sluice.storage.segmentstore.page.*;
import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;

// Compares three ways to keep pages, through the real cache. See journal/page-cache.md.
// Usage: java -Xmx2g -XX:+UseZGC --enable-native-access=ALL-UNNAMED -cp 'BUILD/lib/*' PageMemory.java pooled|fresh|native DATA_MEGABYTES

static final long POOL_BYTES = 1500L << 20;
static final int MAX_PAGE_BYTES = 512 << 10;
static final int READ_COUNT = 100_000;
static final Linker LINKER = Linker.nativeLinker();
static final MethodHandle MALLOC = LINKER.downcallHandle(
    LINKER.defaultLookup().findOrThrow("malloc"), FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG));
static final MethodHandle FREE = LINKER.downcallHandle(
    LINKER.defaultLookup().findOrThrow("free"), FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

final byte[] content = new byte[64 << 20];
final byte[] scratch = new byte[MAX_PAGE_BYTES];
long loadCount;
Object garbage;

void main(String[] arguments) throws Throwable {
  Random random = new Random(1);
  random.nextBytes(content);
  PageDecoder<Object> decoder = createDecoder(arguments[0]);
  List<PageRequest<Object>> requests = new ArrayList<>();
  for (long totalBytes = 0; totalBytes < Long.parseLong(arguments[1]) << 20; totalBytes += requests.getLast().key().length()) {
    int length = random.nextInt(64 << 10, MAX_PAGE_BYTES);
    int offset = random.nextInt(content.length - length);
    long checksum = Checksums.computeChecksum(content, offset, length);
    requests.add(new PageRequest<>(new PageKey(ObjectKey.createDataKey(random.nextLong()), offset, length, checksum), decoder));
  }
  TieredPageCache cache = new TieredPageCache(createStore(), new MemoryPool(POOL_BYTES), IoExecutor.DIRECT);
  readPages(cache, requests, random, READ_COUNT / 2);

  var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  var threads = ManagementFactory.getThreadMXBean();
  long[] start = {system.getProcessCpuTime(), threads.getCurrentThreadCpuTime(), System.nanoTime(), countCollections(), loadCount};
  readPages(cache, requests, random, READ_COUNT);
  double threadMicros = (threads.getCurrentThreadCpuTime() - start[1]) / 1e3 / READ_COUNT;
  System.out.printf("%s: miss_share=%.3f reader_micros=%.1f other_micros=%.1f elapsed_micros=%.1f collections=%d",
      String.join(" ", arguments), (double) (loadCount - start[4]) / READ_COUNT, threadMicros,
      (system.getProcessCpuTime() - start[0]) / 1e3 / READ_COUNT - threadMicros,
      (System.nanoTime() - start[2]) / 1e3 / READ_COUNT, countCollections() - start[3]);

  List<PageRequest<Object>> resident = List.copyOf(requests.subList(0, 256));
  long startNanos = threads.getCurrentThreadCpuTime();
  for (int count = 0; count < 10_000_000; count++) {
    if (cache.tryPinPage(resident.get(count & 255), PageAccess.RECURRING) instanceof Page<?> page) {
      page.releasePin();
    }
  }
  System.out.printf(" hit_nanos=%.0f%n", (threads.getCurrentThreadCpuTime() - startNanos) / 1e7);
}

/** Pages follow a Zipf distribution. Each use reads a word of every cache line, and allocates 8 kB. */
void readPages(PageCache cache, List<PageRequest<Object>> requests, Random random, int readCount) {
  long sum = 0;
  for (int count = 0; count < readCount; count++) {
    PageRequest<Object> request = requests.get((int) Math.pow(requests.size(), random.nextDouble()) - 1);
    Page<Object> page = cache.readPage(request, PageAccess.RECURRING, null).join();
    int length = request.key().length();
    byte[] bytes = scratch;
    if (page.getValue() instanceof MemorySegment segment) {
      MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, 0, scratch, 0, length);
    } else {
      bytes = (byte[]) page.getValue();
    }
    for (int index = 0; index < length; index += 64) {
      sum += bytes[index];
    }
    page.releasePin();
    garbage = new long[1024 + (int) (sum & 1)];
  }
}

PageDecoder<Object> createDecoder(String kind) {
  return new PageDecoder<>() {
    public Object decodePage(byte[] bytes, int offset, int length) {
      loadCount++;
      return switch (kind) {
        case "pooled" -> bytes;
        case "fresh" -> Arrays.copyOf(bytes, length);
        default -> ((MemorySegment) invoke(MALLOC, (long) length)).reinterpret(length).copyFrom(MemorySegment.ofArray(bytes).asSlice(0, length));
      };
    }

    public boolean retainsBytes() {
      return kind.equals("pooled");
    }

    public long estimateRetainedBytes(Object value) {
      return value instanceof MemorySegment segment ? segment.byteSize() : retainsBytes() ? 0 : ((byte[]) value).length;
    }

    public void detachValue(Object value) {
      if (value instanceof MemorySegment segment) {
        invoke(FREE, segment);
      }
    }
  };
}

SegmentStore createStore() {
  return (SegmentStore) java.lang.reflect.Proxy.newProxyInstance(
      SegmentStore.class.getClassLoader(), new Class<?>[] {SegmentStore.class}, (_, method, arguments) -> {
        if (method.getName().equals("readRange")) {
          ByteBuffer target = (ByteBuffer) ((List<?>) arguments[2]).getFirst();
          target.put(0, content, (int) (long) arguments[1], target.remaining());
        }
        return method.getName().equals("isRemote") ? false : null;
      });
}

static Object invoke(MethodHandle function, Object argument) {
  try {
    return function.invokeWithArguments(argument);
  } catch (Throwable failure) {
    throw new IllegalStateException(failure);
  }
}

static long countCollections() {
  return ManagementFactory.getGarbageCollectorMXBeans().stream().filter(bean -> !bean.getName().contains("Pauses"))
      .mapToLong(bean -> bean.getCollectionCount()).sum();
}
