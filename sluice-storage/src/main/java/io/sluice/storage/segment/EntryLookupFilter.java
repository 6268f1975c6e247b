package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows whose dictionary entry has the bits of an operand. It searches the distinct
 * entries within the blocks' code bounds, so it reads no block whose bounds exclude the operand's
 * code.
 */
final class EntryLookupFilter implements RowFilter {
  /** Testing one row's entry costs about as much as searching this many consecutive entries. */
  private static final int ENTRIES_PER_ROW = 16;

  private final CodeArray codes;
  private final FlatVector entries;
  private final int firstCode;
  private final FlatVector operand;
  private long seenRowCount;
  private int operandCode = -1;

  /** Codes that are known not to match. */
  private @Nullable Interval searchedCodes;

  /** Set once the operand's code is known. */
  private @Nullable RowFilter codeFilter;

  /** Creates the filter for the only row of {@code operand}. Code 0 is entry {@code firstCode}. */
  EntryLookupFilter(CodeArray codes, FlatVector entries, int firstCode, FlatVector operand) {
    this.codes = codes;
    this.entries = entries;
    this.firstCode = firstCode;
    this.operand = operand;
  }

  @Override
  public void narrowSelection(RowSelection selection) {
    if (codeFilter == null) {
      int code = findSelectedCode(selection);
      codeFilter = code < 0 ? null : CodeFilters.createRangeFilter(codes, code, code);
    }
    Objects.requireNonNullElse(codeFilter, RowFilter.NONE).narrowSelection(selection);
  }

  /** Keeps the other rows instead. No entry may be NULL. */
  void removeMatchingRows(RowSelection selection) {
    operandCode = operandCode < 0 ? findSelectedCode(selection) : operandCode;
    int code = operandCode;
    if (code >= 0) {
      int[] differences = selection.getScratch();
      codes.readCodes(selection, 0, differences);
      for (int index = 0, count = selection.getRowCount(); index < count; index++) {
        differences[index] ^= code;
      }
      selection.retainCodeRange(differences, 1, Integer.MAX_VALUE);
    }
  }

  /** Returns the operand's code, or -1 only if no selected row has it. */
  private int findSelectedCode(RowSelection selection) {
    int start = codes.getMinCode(selection.getFirstRow(), selection.getLastRow());
    int end = codes.getMaxCode(selection.getFirstRow(), selection.getLastRow()) + 1;
    Interval known = searchedCodes == null ? new Interval(start, start) : searchedCodes;
    Interval extended = new Interval(Math.min(start, known.start()), Math.max(end, known.end()));
    seenRowCount += selection.getRowCount();
    if (extended.getLength() <= ENTRIES_PER_ROW * seenRowCount) {
      searchedCodes = extended;
      return Math.max(
          findCode(extended.start(), known.start()), findCode(known.end(), extended.end()));
    }
    int[] rowCodes = selection.getScratch();
    codes.readCodes(selection, 0, rowCodes);
    int code = -1;
    for (int index = 0; code < 0 && index < selection.getRowCount(); index++) {
      code = isMatch(firstCode + rowCodes[index]) ? rowCodes[index] : -1;
    }
    return code;
  }

  /** Returns the operand's code if that is in {@code [start, end)}, and otherwise -1. */
  private int findCode(int start, int end) {
    int endEntry = firstCode + end;
    int entry = findCandidate(firstCode + start, endEntry);
    while (entry < endEntry && !isMatch(entry)) {
      entry = findCandidate(entry + 1, endEntry);
    }
    return entry < endEntry ? entry - firstCode : -1;
  }

  private boolean isMatch(int entry) {
    return !entries.isNull(entry) && ValueInterner.areEqual(entries, entry, operand, 0);
  }

  /** Returns the first entry from {@code start} on that passes a cheap test, or {@code end}. */
  private int findCandidate(int start, int end) {
    return switch (entries) {
      case Int64Vector longs ->
          findWord(longs.getValues(), start, end, ((Int64Vector) operand).getLong(0));
      case Int128Vector wide ->
          findWord(wide.getLowWords(), start, end, ((Int128Vector) operand).getLowWords()[0]);
      case BytesVector strings -> findSuffix(strings, start, end, (BytesVector) operand);
    };
  }

  private static int findWord(long[] words, int start, int end, long expected) {
    int index = start;
    while (index < end && words[index] != expected) {
      index++;
    }
    return index;
  }

  /** Compares the lengths and the last 8 bytes, since identifiers often share a prefix. */
  private static int findSuffix(BytesVector strings, int start, int end, BytesVector expected) {
    int length = expected.getLength(0);
    int suffixOffset = Math.max(0, length - Long.BYTES);
    long mask = length == 0 ? 0 : SymbolTable.truncateWord(-1, length - suffixOffset);
    long suffix =
        SymbolTable.readWord(expected.getData(), expected.getOffset(0) + suffixOffset) & mask;
    byte[] data = strings.getData();
    int[] offsets = strings.getOffsets();
    int index = start;
    while (index < end
        && (offsets[index + 1] - offsets[index] != length
            || (SymbolTable.readWord(data, offsets[index] + suffixOffset) & mask) != suffix)) {
      index++;
    }
    return index;
  }
}
