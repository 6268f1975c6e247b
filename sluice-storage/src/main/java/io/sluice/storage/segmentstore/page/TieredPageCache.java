package io.sluice.storage.segmentstore.page;

import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.segmentstore.object.Checksums;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps every page that it has read in memory. */
public final class TieredPageCache implements PageCache {
  private final SegmentStore store;
  private final IoExecutor executor;
  private final Map<Object, Page<?>> pages = new ConcurrentHashMap<>();

  /** Creates a cache without a disk tier. */
  public TieredPageCache(SegmentStore store, MemoryPool pool, IoExecutor executor) {
    this.store = store;
    this.executor = executor;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> @Nullable Page<T> tryPinPage(CacheRequest<T> request, PageAccess access) {
    Page<T> page = (Page<T>) pages.get(request.key());
    return page != null && page.tryPin(access) ? page : null;
  }

  @Override
  public CompletableFuture<List<Page<?>>> readPages(
      List<? extends CacheRequest<?>> requests, PageAccess access, @Nullable TaskGroup group) {
    return CompletableFuture.supplyAsync(
        () -> requests.stream().<Page<?>>map(request -> loadPage(request, access)).toList(),
        operation -> executor.execute(group, operation));
  }

  @Override
  public CompletableFuture<Void> prefetchPages(List<PageKey> keys) {
    return CompletableFuture.allOf();
  }

  private <T> Page<T> loadPage(CacheRequest<T> request, PageAccess access) {
    if (tryPinPage(request, access) instanceof Page<T> resident) {
      return resident;
    }
    Page<T> page =
        new Page<>(
            switch (request) {
              case PageRequest<T> stored ->
                  stored.decoder().decodePage(readBytes(stored.key()), 0, stored.key().length());
              case ValueRequest<T> computed -> computed.loader().get();
            });
    pages.put(request.key(), page);
    return page;
  }

  @Override
  public List<byte[]> readBytes(List<PageKey> keys) {
    return keys.stream().map(this::readBytes).toList();
  }

  private byte[] readBytes(PageKey key) {
    byte[] bytes = new byte[key.length() + PageDecoder.PADDING_BYTES];
    store.readRange(key.object(), key.offset(), List.of(ByteBuffer.wrap(bytes, 0, key.length())));
    if (Checksums.computeChecksum(bytes, 0, key.length()) != key.checksum()) {
      throw store.createDamageError(key.object(), "has a wrong checksum at offset=" + key.offset());
    }
    return bytes;
  }
}
