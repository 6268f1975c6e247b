package io.sluice.storage.segmentstore.page;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.scheduler.TaskGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link PageCache#readPages}. It holds the pins of the pages that have arrived, until
 * it passes them all to the caller or fails. Thread-safe.
 */
final class PendingRead {
  final PageAccess access;
  final @Nullable TaskGroup group;
  final CompletableFuture<List<Page<?>>> result = new CompletableFuture<>();

  @GuardedBy("this")
  private final @Nullable Page<?>[] pages;

  /** The pages yet to arrive, or 0 once this instance has given up its pins. */
  @GuardedBy("this")
  private int missingCount;

  /** One of the requests. */
  record Slot(PendingRead read, int index, CacheRequest<?> request) {
    PageKey getPageKey() {
      return (PageKey) request.key();
    }

    /** Takes over a pin of {@code page}. */
    void deliverPage(Page<?> page) {
      read.deliverPage(index, page);
    }
  }

  /**
   * @param pages the pinned pages, with null for at least one that is missing
   */
  PendingRead(@Nullable Page<?>[] pages, PageAccess access, @Nullable TaskGroup group) {
    this.pages = pages;
    this.missingCount = (int) Arrays.stream(pages).filter(Objects::isNull).count();
    this.access = access;
    this.group = group;
    result.whenComplete((_, _) -> takePages().forEach(Page::releasePin));
  }

  private void deliverPage(int index, Page<?> page) {
    List<Page<?>> allPages;
    synchronized (this) {
      if (missingCount == 0) {
        page.releasePin();
        return;
      }
      pages[index] = page;
      if (missingCount > 1) {
        missingCount--;
        return;
      }
      allPages = takePages();
    }
    if (!result.complete(allPages)) {
      allPages.forEach(Page::releasePin);
    }
  }

  private synchronized List<Page<?>> takePages() {
    List<Page<?>> taken = new ArrayList<>();
    for (int index = 0; missingCount > 0 && index < pages.length; index++) {
      if (pages[index] instanceof Page<?> page) {
        taken.add(page);
      }
    }
    missingCount = 0;
    return taken;
  }
}
