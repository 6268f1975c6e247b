package io.sluice.storage.segmentstore.read;

import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.segmentstore.page.CacheRequest;
import io.sluice.storage.segmentstore.page.Page;
import io.sluice.storage.segmentstore.page.PageAccess;
import io.sluice.storage.segmentstore.page.PageCache;
import io.sluice.storage.segmentstore.page.ValueRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one read has pinned, and those that it has missed. A read tries to pin all that it
 * knows it needs, loads the missing pages together, and tries again, so the same code serves hits
 * and misses. One thread at a time uses it.
 */
final class PinSet {
  private final PageCache cache;
  private final PageAccess access;
  private final List<Page<?>> pinnedPages = new ArrayList<>();
  private Map<Object, CacheRequest<?>> missingRequests = Map.of();

  /** By key. The cache may not have admitted them. */
  private Map<Object, Page<?>> loadedPages = Map.of();

  PinSet(PageCache cache, PageAccess access) {
    this.cache = cache;
    this.access = access;
  }

  /** Returns the value with a pin, or records the miss and returns null. */
  <T> @Nullable T tryPinValue(PageSlot<T> slot) {
    return tryPinPage(slot) instanceof Page<T> page ? page.getValue() : null;
  }

  /** Like {@link #tryPinValue}. */
  <T> @Nullable Page<T> tryPinPage(PageSlot<T> slot) {
    Page<T> page = slot.page;
    if (page != null && page.tryPin(access)) {
      pinnedPages.add(page);
      return page;
    }
    page = findPage(slot.request);
    if (page == null) {
      addMiss(slot.request);
    } else {
      slot.page = page;
    }
    return page;
  }

  /**
   * Like {@link #tryPinValue}, for a value that is computed from others.
   *
   * @param inputPinner is called after a miss. It pins the inputs in this set and returns the
   *     computation, or returns null if one of them is missing
   */
  <T> @Nullable T tryPinDerivedValue(
      Object key, ToLongFunction<? super T> sizer, Supplier<@Nullable Supplier<T>> inputPinner) {
    Supplier<T> noLoader =
        () -> {
          throw new IllegalStateException("the lookup of key=%s has no loader".formatted(key));
        };
    if (findPage(new ValueRequest<>(key, noLoader, sizer)) instanceof Page<T> page) {
      return page.getValue();
    }
    if (inputPinner.get() instanceof Supplier<T> loader) {
      addMiss(new ValueRequest<>(key, loader, sizer));
    }
    return null;
  }

  /**
   * Loads and pins the missed pages. The set must not be released before the future completes,
   * since a computation may be reading its pages.
   */
  CompletableFuture<Void> loadMissingPages(@Nullable TaskGroup group) {
    if (missingRequests.isEmpty()) {
      throw new IllegalStateException("a read has neither all its pages nor a miss");
    }

    // A request for several values would fail with the first, while another's computation runs.
    List<List<CacheRequest<?>>> batches = new ArrayList<>();
    List<CacheRequest<?>> storedPages = new ArrayList<>();
    for (CacheRequest<?> request : missingRequests.values()) {
      if (request instanceof ValueRequest<?>) {
        batches.add(List.of(request));
      } else {
        storedPages.add(request);
      }
    }
    batches.add(storedPages);
    missingRequests = Map.of();
    loadedPages = new HashMap<>(loadedPages);

    return CompletableFuture.allOf(
        batches.stream()
            .map(batch ->
                cache
                    .readPages(batch, access, group)
                    .thenAccept(pages -> addLoadedPages(batch, pages)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** The loads of one set may end on different threads. */
  private synchronized void addLoadedPages(List<CacheRequest<?>> requests, List<Page<?>> pages) {
    for (int index = 0; index < pages.size(); index++) {
      loadedPages.put(requests.get(index).key(), pages.get(index));
    }
    pinnedPages.addAll(pages);
  }

  boolean hasMisses() {
    return !missingRequests.isEmpty();
  }

  void releasePins() {
    pinnedPages.forEach(Page::releasePin);
    pinnedPages.clear();
    loadedPages = Map.of();
    missingRequests = Map.of();
  }

  @SuppressWarnings("unchecked")
  private <T> @Nullable Page<T> findPage(CacheRequest<T> request) {
    Page<T> page = loadedPages.isEmpty() ? null : (Page<T>) loadedPages.get(request.key());
    if (page == null) {
      page = cache.tryPinPage(request, access);
      if (page != null) {
        pinnedPages.add(page);
      }
    }
    return page;
  }

  private void addMiss(CacheRequest<?> request) {
    if (missingRequests.isEmpty()) {
      missingRequests = new LinkedHashMap<>();
    }
    missingRequests.putIfAbsent(request.key(), request);
  }
}
