package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.PagedStrings;
import io.sluice.execution.state.StateArena;

/** Represents each value of more than 64 bits in {@link DistinctLists} by the address of a copy. */
final class WideValues {
  private final Layout layout;
  private final PagedStrings copies;
  private int maxValueBytes;

  WideValues(Layout layout, StateArena arena) {
    this.layout = layout;
    this.copies = new PagedStrings(arena);
  }

  int getMaxValueBytes() {
    return maxValueBytes;
  }

  int countValues(byte[] list, int start, int end) {
    int count = 0;
    for (int offset = start; offset < end; count++) {
      offset += DistinctLists.getValueLength(layout, list, offset);
    }
    return count;
  }

  /** Copies the values of a list, and writes their addresses from {@code firstIndex} on. */
  void storeValues(byte[] list, int start, int end, PagedLongs addresses, int firstIndex) {
    for (int offset = start, index = firstIndex; offset < end; index++) {
      int length = DistinctLists.getValueLength(layout, list, offset);
      addresses.setLong(index, copies.appendString(list, offset, length));
      maxValueBytes = Math.max(maxValueBytes, length);
      offset += length;
    }
  }

  /** Replaces the content of {@code target} with the values at {@code addresses[0, count)}. */
  void readValues(long[] addresses, int count, FlatVector target) {
    target.clear();
    for (int index = 0; index < count; index++) {
      DistinctLists.readValue(
          copies.getPage(addresses[index]), PagedStrings.getOffset(addresses[index]), target);
    }
  }

  /** Adds a value to a hash table whose free slots are 0, and returns whether it was absent. */
  boolean addValue(long address, long[] slots, int slotCount) {
    byte[] page = copies.getPage(address);
    int start = PagedStrings.getOffset(address);
    int length = copies.getLength(address);
    int slot = (int) VectorHasher.hashBytes(page, start, length) & (slotCount - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slotCount - 1)) {
      if (copies.matchesString(~slots[slot], page, start, start + length)) {
        return false;
      }
    }
    slots[slot] = ~address;
    return true;
  }
}
