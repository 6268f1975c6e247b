package io.sluice.storage.disk;

import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.runtime.memory.PagePool;
import io.sluice.storage.segment.ColumnHead;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Pooled arrays into which one scan reads stored rows. One thread fills the buffer, and any may
 * release it.
 *
 * <p>The arrays are reachable only through the columns of {@link #readColumn}, which are detached
 * before the arrays return to the pool. A reader that outlives its run therefore fails, and cannot
 * see another scan's rows.
 */
public final class ReadBuffer {
  /** Reading this many bytes takes far longer than scheduling a task. */
  public static final int TARGET_BYTES = 1 << 20;

  private final PagePool pagePool;
  private final MemoryGrant grant;
  private final int capacityBytes;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final List<byte[]> arrays = new ArrayList<>();
  private final List<EncodedColumn> columns = new ArrayList<>();

  /** The first free byte of the last array. */
  private int position;

  private long usedBytes;

  /** Creates a buffer with one reference, which takes over {@code grant}. */
  public ReadBuffer(PagePool pagePool, MemoryGrant grant, int capacityBytes) {
    this.pagePool = pagePool;
    this.grant = grant;
    this.capacityBytes = capacityBytes;
  }

  public static int chooseSize(long maxBytes) {
    return Math.clamp(maxBytes, PagePool.PAGE_BYTES, TARGET_BYTES);
  }

  public MemoryGrant getGrant() {
    return grant;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Counts cached columns that its runs pin toward the size, so that reading ahead pins few. */
  public void addPinnedBytes(long bytes) {
    usedBytes += bytes;
  }

  public long countFreeBytes() {
    return capacityBytes - usedBytes;
  }

  /** A window in less than half of the buffer would take small reads. */
  public boolean hasRoom() {
    return countFreeBytes() > capacityBytes / 2;
  }

  /**
   * Returns a column in which {@code rows} may be read while the buffer has a reference, or null if
   * the record is lost. Blocks.
   *
   * @param bodyOffset where the body that belongs to {@code head} starts in {@code record}
   */
  public @Nullable EncodedColumn readColumn(
      RecordReader record, int bodyOffset, ColumnHead head, Interval rows) {
    Interval bytes = head.locateRows(rows);
    byte[] array = ensureRoom(bytes.getLength() + ColumnHead.PADDING_BYTES);
    if (!record.tryRead(bodyOffset + bytes.start(), bytes.getLength(), 0, array, position)) {
      return null;
    }
    columns.add(head.wrapBody(array, position, rows));
    position += bytes.getLength();
    usedBytes += bytes.getLength() + ColumnHead.PADDING_BYTES;
    return columns.getLast();
  }

  public void addReference() {
    referenceCount.incrementAndGet();
  }

  public void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      columns.forEach(EncodedColumn::detachBody);
      grant.close();
      arrays.forEach(pagePool::releasePage);
      arrays.clear();
    }
  }

  private byte[] ensureRoom(int byteCount) {
    if (arrays.isEmpty() || byteCount > arrays.getLast().length - position) {
      boolean isPooled = byteCount <= PagePool.MAX_ARRAY_BYTES;
      int length =
          isPooled
              ? Math.max(PagePool.PAGE_BYTES, 2 * Integer.highestOneBit(byteCount - 1))
              : byteCount;
      grant.reserve(length);
      arrays.add(isPooled ? pagePool.acquireBytes(length) : new byte[length]);
      position = 0;
    }
    return arrays.getLast();
  }
}
