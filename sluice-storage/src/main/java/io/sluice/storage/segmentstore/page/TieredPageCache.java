package io.sluice.storage.segmentstore.page;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.segmentstore.page.PendingRead.Slot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The page cache of a worker: a {@link MemoryTier}, and for a remote store a {@link DiskPageTier}.
 *
 * <p>Invariant: one thread at a time loads a key. A load claims its keys only when it starts to
 * run, so no query waits for one that is still queued at another query's priority.
 */
public final class TieredPageCache implements PageCache {
  private static final int MAX_REMOTE_READ_COUNT = 128;

  /** Limits the requests of one call of {@link #readBytes}. */
  private static final int MAX_BLOCKING_READ_COUNT = 16;

  /** What the cache has read so far, and what it holds. */
  public record Statistics(
      long memoryBytes, long diskBytes, long diskReadBytes, long storeReadBytes) {}

  private final SegmentStore store;
  private final MemoryTier memory;
  private final @Nullable DiskPageTier disk;
  private final PageSource source;
  private final IoExecutor executor;
  private final IoExecutor remoteExecutor;

  /** The running loads. One that ends without a failure may still have found nothing. */
  private final Map<Object, CompletableFuture<Boolean>> loads = new ConcurrentHashMap<>();

  /** Creates a cache without a disk tier. */
  public TieredPageCache(SegmentStore store, MemoryPool pool, IoExecutor executor) {
    this(store, null, pool, Clock.SYSTEM, executor);
  }

  public TieredPageCache(
      SegmentStore store,
      @Nullable DiskPageTier disk,
      MemoryPool pool,
      Clock clock,
      IoExecutor executor) {
    this(
        store,
        disk,
        pool,
        clock,
        executor,
        new RemoteReadQueue(MAX_REMOTE_READ_COUNT, Thread::startVirtualThread));
  }

  /**
   * @param executor reads the local disk, and computes values
   * @param remoteExecutor reads the store, if that is remote
   */
  public TieredPageCache(
      SegmentStore store,
      @Nullable DiskPageTier disk,
      MemoryPool pool,
      Clock clock,
      IoExecutor executor,
      IoExecutor remoteExecutor) {
    this.store = store;
    this.memory = new MemoryTier(pool, clock);
    this.disk = disk;
    this.source = new PageSource(store, disk);
    this.executor = executor;
    this.remoteExecutor = remoteExecutor;
  }

  @Override
  public <T> @Nullable Page<T> tryPinPage(CacheRequest<T> request, PageAccess access) {
    return memory.tryPinPage(request.key(), access);
  }

  @Override
  public CompletableFuture<List<Page<?>>> readPages(
      List<? extends CacheRequest<?>> requests, PageAccess access, @Nullable TaskGroup group) {
    @Nullable Page<?>[] pages = new Page<?>[requests.size()];
    List<Page<?>> residentPages = new ArrayList<>(pages.length);
    List<Integer> missingIndexes = new ArrayList<>();
    for (int index = 0; index < pages.length; index++) {
      if (tryPinPage(requests.get(index), access) instanceof Page<?> page) {
        pages[index] = page;
        residentPages.add(page);
      } else {
        missingIndexes.add(index);
      }
    }
    if (missingIndexes.isEmpty()) {
      return CompletableFuture.completedFuture(residentPages);
    }
    PendingRead read = new PendingRead(pages, access, group);
    startLoads(
        read,
        missingIndexes.stream().map(index -> new Slot(read, index, requests.get(index))).toList(),
        true);
    return read.result;
  }

  @Override
  public List<byte[]> readBytes(List<PageKey> keys) {
    List<byte[]> contents =
        keys.stream().map(key -> new byte[key.length() + PageDecoder.PADDING_BYTES]).toList();
    List<List<Integer>> runs =
        source.groupRuns(IntStream.range(0, keys.size()).boxed().toList(), keys::get);
    Function<List<Integer>, Boolean> reader =
        run ->
            readRun(run.stream().map(keys::get).toList(), run.stream().map(contents::get).toList());
    if (source.isRemote() && runs.size() > 1) {
      var _ =
          runs.stream().gather(Gatherers.mapConcurrent(MAX_BLOCKING_READ_COUNT, reader)).toList();
    } else {
      var _ = runs.stream().map(reader).toList();
    }
    return contents;
  }

  @Override
  public CompletableFuture<Void> prefetchPages(List<PageKey> keys) {
    return disk == null
        ? CompletableFuture.allOf()
        : CompletableFuture.allOf(
            source
                .groupRuns(
                    keys.stream().filter(Predicate.not(disk::hasWritten)).toList(),
                    Function.identity())
                .stream()
                .map(run ->
                    CompletableFuture.runAsync(
                        () -> prefetchRun(run),
                        operation -> remoteExecutor.execute(null, operation)))
                .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the store for objects that this node writes and will read. */
  public SegmentStore getWriteThroughStore() {
    return disk == null ? store : new WriteThroughStore(store, disk);
  }

  /** Returns the objects that have pages in memory or on the disk. */
  public Set<ObjectKey> listObjects() {
    Set<ObjectKey> objects = new HashSet<>(disk == null ? List.of() : disk.listObjects());
    for (Object key : memory.getKeys()) {
      if (key instanceof PageKey page) {
        objects.add(page.object());
      }
    }
    return objects;
  }

  /** Deletes the disk's copy of {@code key}. Blocks. */
  public void deleteDiskObject(ObjectKey key) {
    if (disk != null) {
      disk.deleteObject(key);
    }
  }

  /** Evicts the values whose keys match from memory. Returns false if a pinned one remains. */
  public boolean evictPages(Predicate<Object> keyFilter) {
    return memory.evictPages(keyFilter);
  }

  /**
   * Returns the reads per second that a byte of the least valuable pages saves, or 0 if all fit.
   */
  public double getMarginalReadRate() {
    return memory.getMarginalReadRate();
  }

  public Statistics getStatistics() {
    return new Statistics(
        memory.getReservedBytes(),
        disk == null ? 0 : disk.getUsedBytes(),
        source.diskReadBytes.sum(),
        source.storeReadBytes.sum());
  }

  private void startLoads(PendingRead read, List<Slot> slots, boolean triesDisk) {
    List<Slot> pageSlots = new ArrayList<>();
    for (Slot slot : slots) {
      if (slot.request() instanceof ValueRequest<?> request) {
        executor.execute(read.group, () -> computeValue(slot, request));
      } else {
        pageSlots.add(slot);
      }
    }
    for (List<Slot> run : source.groupRuns(pageSlots, Slot::getPageKey)) {
      boolean isFromDisk = triesDisk && source.mayBeOnDisk(run.getFirst().getPageKey().object());
      Runnable load = () -> loadRun(read, run, isFromDisk);
      if (isFromDisk || !source.isRemote()) {
        executor.executeDiskRead(read.group, load);
      } else {
        remoteExecutor.execute(read.group, load);
      }
    }
  }

  /**
   * Returns the slots that the calling thread must load, and then {@link #finishLoad}. The others
   * are in memory, or wait for another thread's load.
   */
  private List<Slot> claimLoads(PendingRead read, List<Slot> slots, boolean triesDisk) {
    List<Slot> claimed = new ArrayList<>();
    List<Slot> joined = new ArrayList<>();
    List<CompletableFuture<Boolean>> deliveries = new ArrayList<>();
    for (Slot slot : read.result.isDone() ? List.<Slot>of() : slots) {
      CompletableFuture<Boolean> running =
          loads.putIfAbsent(slot.request().key(), new CompletableFuture<>());
      if (running != null) {
        joined.add(slot);
        deliveries.add(running.thenApply(_ -> tryDeliver(slot)));
      } else if (tryDeliver(slot)) {
        finishLoad(slot, null);
      } else {
        claimed.add(slot);
      }
    }
    if (!joined.isEmpty()) {
      CompletableFuture.allOf(deliveries.toArray(CompletableFuture<?>[]::new))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              read.result.completeExceptionally(
                  QueryException.wrapFailure(requireNonNull(failure.getCause())));
            } else {
              startLoads(
                  read,
                  IntStream.range(0, joined.size())
                      .filter(index -> !deliveries.get(index).join())
                      .mapToObj(joined::get)
                      .toList(),
                  triesDisk);
            }
          });
    }
    return claimed;
  }

  private boolean tryDeliver(Slot slot) {
    if (tryPinPage(slot.request(), slot.read().access) instanceof Page<?> page) {
      slot.deliverPage(page);
      return true;
    }
    return false;
  }

  private void finishLoad(Slot slot, @Nullable QueryException failure) {
    CompletableFuture<Boolean> load = requireNonNull(loads.remove(slot.request().key()));
    if (failure == null) {
      load.complete(true);
    } else {
      slot.read().result.completeExceptionally(failure);
      load.completeExceptionally(failure);
    }
  }

  private <T> void computeValue(Slot slot, ValueRequest<T> request) {
    if (claimLoads(slot.read(), List.of(slot), true).isEmpty()) {
      return;
    }
    Page<T> page;
    try {
      T value = request.loader().get();
      page =
          memory.addPage(
              request.key(),
              value,
              request.sizer().applyAsLong(value),
              null,
              null,
              slot.read().access);
    } catch (Throwable failure) {
      // The loader may have used its own query's memory or cancellation, so the others load again.
      slot.read().result.completeExceptionally(QueryException.wrapFailure(failure));
      finishLoad(slot, null);
      return;
    }
    finishLoad(slot, null);
    slot.deliverPage(page);
  }

  private void loadRun(PendingRead read, List<Slot> run, boolean isFromDisk) {
    List<Slot> slots = claimLoads(read, run, isFromDisk);
    if (slots.isEmpty()) {
      return;
    }
    List<PageKey> keys = slots.stream().map(Slot::getPageKey).toList();
    List<byte[]> arrays = new ArrayList<>();
    @Nullable Page<?>[] pages = new Page<?>[slots.size()];
    QueryException failure = null;
    try {
      keys.forEach(key -> arrays.add(memory.acquireArray(key.length())));
      boolean[] isOnDisk = isFromDisk ? source.readFromDisk(keys, arrays) : null;
      if (isOnDisk == null) {
        source.readFromStore(keys, arrays);
      }
      for (int index = 0; index < pages.length; index++) {
        if (isOnDisk == null || isOnDisk[index]) {
          pages[index] =
              decodePage(
                  (PageRequest<?>) slots.get(index).request(), arrays.get(index), read.access);
        }
      }
    } catch (Throwable thrown) {
      failure = QueryException.wrapFailure(thrown);
    }
    publishPages(read, slots, pages, failure);
    try {
      if (failure == null && !isFromDisk) {
        source.writeToDisk(keys, arrays);
      }
    } finally {
      releaseLoad(slots, pages, arrays);
    }
  }

  /** Ends the loads of {@code slots}, and passes those that the disk lacked on to the store. */
  private void publishPages(
      PendingRead read,
      List<Slot> slots,
      @Nullable Page<?>[] pages,
      @Nullable QueryException failure) {
    List<Slot> missingSlots = new ArrayList<>();
    for (int index = 0; index < pages.length; index++) {
      Slot slot = slots.get(index);
      if (pages[index] instanceof Page<?> page) {
        finishLoad(slot, null);
        page.addPin();
        slot.deliverPage(page);
      } else {
        finishLoad(slot, failure);
        missingSlots.add(slot);
      }
    }
    if (failure == null) {
      startLoads(read, missingSlots, false);
    }
  }

  private void releaseLoad(List<Slot> slots, @Nullable Page<?>[] pages, List<byte[]> arrays) {
    for (int index = 0; index < arrays.size(); index++) {
      Page<?> page = pages[index];
      if (page == null || !((PageRequest<?>) slots.get(index).request()).decoder().retainsBytes()) {
        memory.releaseArray(arrays.get(index));
      }
      if (page != null) {
        page.releasePin();
      }
    }
  }

  private <T> Page<T> decodePage(PageRequest<T> request, byte[] bytes, PageAccess access) {
    PageDecoder<T> decoder = request.decoder();
    T value = decoder.decodePage(bytes, 0, request.key().length());
    return memory.addPage(
        request.key(),
        value,
        decoder.estimateRetainedBytes(value),
        decoder,
        decoder.retainsBytes() ? bytes : null,
        access);
  }

  private void prefetchRun(List<PageKey> run) {
    List<byte[]> arrays = new ArrayList<>();
    try {
      run.forEach(key -> arrays.add(memory.acquireArray(key.length())));
      readRun(run, arrays);
    } finally {
      arrays.forEach(memory::releaseArray);
    }
  }

  /** Fills {@code targets} from the disk or else the store. Returns whether the disk had all. */
  private boolean readRun(List<PageKey> run, List<byte[]> targets) {
    boolean[] isOnDisk = source.readFromDisk(run, targets);
    List<Integer> missing =
        IntStream.range(0, run.size()).filter(index -> !isOnDisk[index]).boxed().toList();
    List<PageKey> missingKeys = missing.stream().map(run::get).toList();
    List<byte[]> missingTargets = missing.stream().map(targets::get).toList();
    source.readFromStore(missingKeys, missingTargets);
    source.writeToDisk(missingKeys, missingTargets);
    return missing.isEmpty();
  }
}
