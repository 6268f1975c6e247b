package io.sluice.execution.sort;

/** Binary max-heaps that keep the least key prefixes seen. An unused entry is the greatest long. */
public final class PrefixHeaps {
  private PrefixHeaps() {}

  /** Replaces the root of the heap {@code entries[offset, offset + size)} with a lesser prefix. */
  public static void replaceGreatest(long[] entries, int offset, int size, long prefix) {
    int parent = 0;
    for (int child = 1; child < size; child = 2 * parent + 1) {
      if (child + 1 < size && entries[offset + child + 1] > entries[offset + child]) {
        child++;
      }
      if (entries[offset + child] <= prefix) {
        break;
      }
      entries[offset + parent] = entries[offset + child];
      parent = child;
    }
    entries[offset + parent] = prefix;
  }
}
