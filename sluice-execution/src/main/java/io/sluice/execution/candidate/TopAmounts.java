package io.sluice.execution.candidate;

import io.sluice.execution.sort.PrefixHeaps;
import java.util.Arrays;

/** The greatest of the amounts that it has seen, of which it knows only the least. */
final class TopAmounts {
  /** The complements of the amounts, so that the greatest entry is the least amount. */
  private final long[] heap;

  /** Creates a heap of {@code count} copies of {@code initialAmount}. */
  TopAmounts(int count, long initialAmount) {
    heap = new long[count];
    Arrays.fill(heap, ~initialAmount);
  }

  long getLeastAmount() {
    return ~heap[0];
  }

  void addAmounts(long[] amounts, int count) {
    for (int index = 0; index < count; index++) {
      if (amounts[index] > ~heap[0]) {
        PrefixHeaps.replaceGreatest(heap, 0, heap.length, ~amounts[index]);
      }
    }
  }
}
