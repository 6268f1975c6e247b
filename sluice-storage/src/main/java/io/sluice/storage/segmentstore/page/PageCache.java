package io.sluice.storage.segmentstore.page;

import io.sluice.runtime.scheduler.TaskGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a segment store. A miss has one route: memory, the local disk, a range of the store.
 * Thread-safe; only {@link #readBytes} blocks.
 */
public interface PageCache {
  /** Returns the page with a pin if it is in memory, or else null. Takes no lock. */
  <T> @Nullable Page<T> tryPinPage(CacheRequest<T> request, PageAccess access);

  /**
   * Loads the missing pages, neighbors with one read, and returns all in the order of {@code
   * requests}, each with a pin. If the future fails or is canceled, the caller holds no pin. It
   * completes on an I/O thread, or at once if all pages are in memory.
   *
   * <p>It fails with SQLSTATE 53200 if the pool has no memory for the pages, XX002 if an object is
   * missing or damaged, and otherwise with the store's error.
   *
   * @param group the query that waits, which gives the reads their priority, or null for none
   */
  CompletableFuture<List<Page<?>>> readPages(
      List<? extends CacheRequest<?>> requests, PageAccess access, @Nullable TaskGroup group);

  /** Like {@link #readPages}, for one page. */
  @SuppressWarnings("unchecked")
  default <T> CompletableFuture<Page<T>> readPage(
      CacheRequest<T> request, PageAccess access, @Nullable TaskGroup group) {
    CompletableFuture<Page<T>> result = new CompletableFuture<>();
    readPages(List.of(request), access, group)
        .whenComplete((pages, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (!result.complete((Page<T>) pages.getFirst())) {
            pages.getFirst().releasePin();
          }
        });
    return result;
  }

  /**
   * Returns the verified bytes of each page, followed by {@link PageDecoder#PADDING_BYTES}. Blocks
   * while it reads the local disk or the store, and keeps nothing in memory.
   */
  List<byte[]> readBytes(List<PageKey> keys);

  /** Copies pages from a remote store to the local disk, after all reads that queries wait for. */
  CompletableFuture<Void> prefetchPages(List<PageKey> keys);
}
