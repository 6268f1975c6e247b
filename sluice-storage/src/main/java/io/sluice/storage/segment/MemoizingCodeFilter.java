package io.sluice.storage.segment;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows whose code satisfies a test, and remembers the outcome for each code. Once it has
 * found as many codes as can pass, it first narrows the rows to their range with vector
 * comparisons.
 */
final class MemoizingCodeFilter implements RowFilter {
  private static final byte UNKNOWN = 0;
  private static final byte REJECTED = 1;
  private static final byte ACCEPTED = 2;

  /** Clearing this many outcomes costs as much as one test. */
  private static final int OUTCOMES_PER_TEST = 128;

  private final CodeArray codes;
  private final IntPredicate test;
  private final int maxAcceptedCount;
  private byte[] outcomes = {};
  private long seenRowCount;
  private int acceptedCount;
  private int minAcceptedCode = Integer.MAX_VALUE;
  private int maxAcceptedCode;
  private @Nullable RowFilter rangeFilter;

  MemoizingCodeFilter(CodeArray codes, IntPredicate test, int maxAcceptedCount) {
    this.codes = codes;
    this.test = test;
    this.maxAcceptedCount = maxAcceptedCount;
  }

  @Override
  public void narrowSelection(RowSelection selection) {
    if (rangeFilter != null) {
      rangeFilter.narrowSelection(selection);
      if (selection.getRowCount() == 0 || maxAcceptedCode - minAcceptedCode < acceptedCount) {
        return;
      }
    }
    int rowCount = selection.getRowCount();
    int[] scratch = selection.getScratch();
    codes.readCodes(selection, 0, scratch);
    seenRowCount += rowCount;
    if (seenRowCount * OUTCOMES_PER_TEST < codes.getMaxCode()) {
      for (int index = 0; index < rowCount; index++) {
        scratch[index] = test.test(scratch[index]) ? ACCEPTED : REJECTED;
      }
    } else {
      if (outcomes.length == 0) {
        selection.getFilterWorkspace().reserveState(codes.getMaxCode() + 1);
        outcomes = new byte[codes.getMaxCode() + 1];
      }
      lookUpOutcomes(scratch, rowCount);
    }
    selection.retainCodeRange(scratch, ACCEPTED, ACCEPTED);
  }

  private void lookUpOutcomes(int[] rowCodes, int rowCount) {
    byte[] known = outcomes;
    for (int index = 0; index < rowCount; index++) {
      int code = rowCodes[index];
      if (known[code] == UNKNOWN) {
        known[code] = testCode(code);
      }
      rowCodes[index] = known[code];
    }
  }

  private byte testCode(int code) {
    if (rangeFilter != null || !test.test(code)) {
      return REJECTED;
    }
    minAcceptedCode = Math.min(minAcceptedCode, code);
    maxAcceptedCode = Math.max(maxAcceptedCode, code);
    if (++acceptedCount == maxAcceptedCount) {
      rangeFilter = CodeFilters.createRangeFilter(codes, minAcceptedCode, maxAcceptedCode);
    }
    return ACCEPTED;
  }
}
