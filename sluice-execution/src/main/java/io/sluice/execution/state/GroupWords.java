package io.sluice.execution.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable array of longs for random updates. It is one flat array while that is small enough to
 * copy in one step, and pooled pages afterwards. An update of the flat array takes half as long,
 * because its address does not wait for a second load.
 */
public final class GroupWords {
  /** The flat array is initialized in steps of this length, as its elements come into use. */
  private static final int INITIALIZATION_LENGTH = 512;

  private static final int GROWTH_FACTOR = 4;

  private static final long[] EMPTY = {};

  private final StateArena arena;
  private final long initialValue;
  private long[] flat = EMPTY;
  private int initializedLength;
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

  /**
   * Sets the bits of a range of {@code source} from {@code targetIndex} on, and clears them there.
   */
  public void moveBits(GroupWords source, int sourceIndex, int count, int targetIndex) {
    for (int index = 0; index < count; index++) {
      setLong(
          targetIndex + index, getLong(targetIndex + index) | source.getLong(sourceIndex + index));
      source.setLong(sourceIndex + index, 0);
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
      Arrays.fill(flat, 0, Math.min(length, initializedLength), initialValue);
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
    } else if (length > initializedLength) {
      int newLength = Math.min(length + INITIALIZATION_LENGTH, flat.length);
      Arrays.fill(flat, initializedLength, newLength, initialValue);
      initializedLength = newLength;
    }
  }

  private void growFlatArray(int length) {
    long maxLength = arena.getMaxArrayBytes() / Long.BYTES;
    long newLength = Math.min(Math.max((long) GROWTH_FACTOR * flat.length, length), maxLength);
    long[] grown = length <= maxLength ? arena.tryAcquireLongs(newLength) : null;
    if (grown != null) {
      System.arraycopy(flat, 0, grown, 0, initializedLength);
    } else {
      paged = new PagedLongs(arena, initialValue);
      paged.ensureLength(initializedLength);
      paged.writeRange(0, initializedLength, flat);
    }
    arena.releaseArray(flat);
    flat = grown != null ? grown : EMPTY;
  }
}
