package io.sluice.execution.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sparse array of references, which allocates a page when it first stores an element there. The
 * caller reserves the memory of the elements.
 */
public final class PagedObjects<T> {
  private static final int PAGE_SHIFT = 8;
  private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;

  private final StateArena arena;
  private final List<@Nullable Object @Nullable []> pages = new ArrayList<>();

  public PagedObjects(StateArena arena) {
    this.arena = arena;
  }

  @SuppressWarnings("unchecked") // Only setElement stores elements.
  public @Nullable T getElement(int index) {
    int pageIndex = index >>> PAGE_SHIFT;
    @Nullable Object[] page = pageIndex < pages.size() ? pages.get(pageIndex) : null;
    return page == null ? null : (T) page[index & (PAGE_LENGTH - 1)];
  }

  public void setElement(int index, @Nullable T element) {
    int pageIndex = index >>> PAGE_SHIFT;
    while (pages.size() <= pageIndex) {
      pages.add(null);
    }
    @Nullable Object[] page = pages.get(pageIndex);
    if (page == null) {
      arena.reserveBytes(PAGE_LENGTH * Long.BYTES);
      page = new Object[PAGE_LENGTH];
      pages.set(pageIndex, page);
    }
    page[index & (PAGE_LENGTH - 1)] = element;
  }
}
