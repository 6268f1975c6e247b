package io.sluice.storage.segment;

import java.util.function.IntPredicate;

/** Filters that test a column's codes without decoding them. */
final class CodeFilters {

  private CodeFilters() {}

  /** Keeps the rows with a code in {@code [low, high]}, skipping blocks by their bounds. */
  static RowFilter createRangeFilter(CodeArray codes, int low, int high) {
    if (low > high) {
      return RowFilter.NONE;
    } else if (low == 0 && high == codes.getMaxCode()) {
      return RowFilter.ALL;
    }
    return selection -> {
      int min = codes.getMinCode(selection.getFirstRow(), selection.getLastRow());
      int max = codes.getMaxCode(selection.getFirstRow(), selection.getLastRow());
      if (max < low || min > high) {
        selection.clear();
      } else if (min < low || max > high) {
        int[] scratch = selection.getScratch();
        codes.readCodes(selection, 0, scratch);
        selection.retainCodeRange(scratch, low, high);
      }
    };
  }

  /**
   * Keeps the rows whose code satisfies {@code test}, as at most {@code maxAcceptedCount} codes do.
   */
  static RowFilter createCodeFilter(CodeArray codes, IntPredicate test, int maxAcceptedCount) {
    return hasFewCodes(codes)
        ? createBitFilter(codes, test)
        : new MemoizingCodeFilter(codes, test, maxAcceptedCount);
  }

  /** Returns whether an int has a bit for every code. */
  static boolean hasFewCodes(CodeArray codes) {
    return codes.getMaxCode() < Integer.SIZE;
  }

  private static RowFilter createBitFilter(CodeArray codes, IntPredicate test) {
    int acceptedBits = 0;
    for (int code = 0; code <= codes.getMaxCode(); code++) {
      acceptedBits |= test.test(code) ? 1 << code : 0;
    }
    int low = Integer.numberOfTrailingZeros(acceptedBits);
    int high = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(acceptedBits);
    if (Integer.bitCount(acceptedBits) > high - low) {
      return createRangeFilter(codes, low, high);
    }
    int bits = acceptedBits;
    return selection -> {
      int[] scratch = selection.getScratch();
      codes.readCodes(selection, 0, scratch);
      VectorKernels.lookUpBits(scratch, selection.getRowCount(), bits);
      selection.retainCodeRange(scratch, 1, 1);
    };
  }
}
