package io.sluice.execution.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable array of longs for random updates. It is one flat array while that is small enough to
 * copy in one step, and pooled pages afterwards. An update of the flat array takes half as long,
 * because its address does not wait for a second load.
 */
public final class GroupWords {
  /** Below this length the array grows fourfold, because allocating costs less than copying. */
  private static final int MAX_FAST_GROWTH_LENGTH = 1 << 15;

  private static final long[] EMPTY = {};

  private final StateArena arena;
  private final long initialValue;
  private long[] flat = EMPTY;
  private @Nullable PagedLongs paged;

  /** Creates an empty array whose future elements have {@code initialValue}. */
  public GroupWords(StateArena arena, long initialValue) {
    this.arena = arena;
    this.initialValue = initialValue;
  }

  /** Returns the elements, valid until the array grows, or null once they are in pages. */
  public long @Nullable [] findFlatArray() {
    return paged == null ? flat : null;
  }

  public long getLong(int index) {
    return paged == null ? flat[index] : paged.getLong(index);
  }

  public void setLong(int index, long value) {
    if (paged == null) {
      flat[index] = value;
    } else {
      paged.setLong(index, value);
    }
  }

  public void addLong(int index, long increment) {
    if (paged == null) {
      flat[index] += increment;
    } else {
      paged.addLong(index, increment);
    }
  }

  /** Copies {@code count} elements, from {@code startIndex}, to {@code target}. */
  public void copyRange(int startIndex, int count, long[] target, int targetOffset) {
    if (paged == null) {
      System.arraycopy(flat, startIndex, target, targetOffset, count);
    } else {
      paged.copyRange(startIndex, count, target, targetOffset);
    }
  }

  /** Sets the first {@code length} elements, as far as they exist, to the initial value. */
  public void resetPrefix(int length) {
    if (paged == null) {
      Arrays.fill(flat, 0, Math.min(length, flat.length), initialValue);
    } else {
      paged.resetPrefix(length);
    }
  }

  public void ensureLength(int length) {
    if (paged == null && length > flat.length) {
      growFlatArray(length);
    }
    if (paged != null) {
      paged.ensureLength(length);
    }
  }

  private void growFlatArray(int length) {
    long[] old = flat;
    int factor = length < MAX_FAST_GROWTH_LENGTH ? 4 : 2;
    int newLength = (int) Math.min((long) factor * length, arena.getMaxArrayBytes() / Long.BYTES);
    long newBytes = (long) newLength * Long.BYTES;
    if (length <= newLength && arena.tryReserveBytes(newBytes)) {
      flat = Arrays.copyOf(old, newLength);
      if (initialValue != 0) {
        Arrays.fill(flat, old.length, newLength, initialValue);
      }
    } else {
      paged = new PagedLongs(arena, initialValue);
      paged.ensureLength(old.length);
      paged.writeRange(0, old.length, old);
      flat = EMPTY;
    }
    arena.reserveBytes((long) -old.length * Long.BYTES);
  }
}
