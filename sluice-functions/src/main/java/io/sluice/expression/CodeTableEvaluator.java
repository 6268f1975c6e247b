package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.PackedRows;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.FunctionNames;
import java.util.Arrays;

/** Keeps the 64-bit result for each code that has occurred, so other entries never raise errors. */
final class CodeTableEvaluator extends PerCodeEvaluator {
  /** Clearing this many table bytes costs less than evaluating one row. */
  private static final int MAX_TABLE_BYTES_PER_ROW = 256;

  /** From this many rows for each entry, a complete table repays not looking for new codes. */
  private static final int MIN_ROWS_PER_COMPLETED_ENTRY = 8;

  /**
   * LIKE searches this many consecutive entries in the time that it takes to collect a single one.
   */
  private static final int MAX_SEARCHED_ENTRIES_PER_ROW = 16;

  /** The states of a code. The lowest bit is the value of a predicate. */
  private static final byte ABSENT = 0;

  private static final byte PRESENT = 2;
  private static final byte NULL = 4;
  private static final byte[] NO_STATES = {};
  private static final long[] NO_VALUES = {};

  private final boolean predicate;
  private final boolean isSubstringSearch;
  private final Int64Vector result;
  private final PackedRows flags = new PackedRows();
  private byte[] states = NO_STATES;
  private long[] values = NO_VALUES;
  private int[] newCodes = {};
  private int presentCount;

  /** The most rows that {@link #flags} has had. */
  private int flagCount;

  /** The codes below this one are present, unless {@link #completeTable} has failed. */
  private int completedCount;

  private boolean hasNull;
  private long lowerBound;
  private long upperBound;

  CodeTableEvaluator(
      CompiledExpression expression, EvaluationContext context, CompiledExpression inner) {
    super(expression, context, inner);
    this.predicate = expression.getType().kind() == TypeKind.BOOLEAN;
    this.isSubstringSearch =
        expression.getSource() instanceof Expression.Call call
            && (call.name().equals(FunctionNames.LIKE) || call.name().equals("ilike"))
            && call.getArgument(0) instanceof Expression.ColumnReference;
    this.result = (Int64Vector) context.createBuffer(expression.getType());
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    DictionaryVector column = findCachedColumn(batch);
    if (column == null) {
      return rowEvaluator.evaluate(batch);
    }
    int rowCount = batch.getRowCount();
    int[] codes = column.getCodes();
    byte[] codeStates = states;
    if (predicate) {
      if (rowCount > flagCount) {
        context.addCacheBytes(2L * Integer.BYTES * (rowCount - flagCount));
        flagCount = rowCount;
      }
      int[] target = flags.resetRows(rowCount);
      result.deferRows(rowCount, flags);
      if (codeStates.length <= Integer.SIZE) {
        RowKernels.lookUpBits(codes, rowCount, collectTrueBits(), target);
      } else {
        for (int row = 0; row < rowCount; row++) {
          target[row] = codeStates[codes[row]] & 1;
        }
      }
    } else {
      long[] target = result.resetRows(rowCount);
      long[] codeValues = values;
      for (int row = 0; row < rowCount; row++) {
        target[row] = codeValues[codes[row]];
      }
    }
    if (hasNull) {
      boolean[] nulls = result.getWritableNulls();
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = codeStates[codes[row]] == NULL;
      }
    }
    if (lowerBound <= upperBound && !expression.getType().isFloatingPoint()) {
      result.setBounds(lowerBound, upperBound);
    }
    return result;
  }

  @Override
  public int selectRows(Batch batch, int[] rows) {
    DictionaryVector column = findCachedColumn(batch);
    if (column == null) {
      return rowEvaluator.selectRows(batch, rows);
    }
    int[] codes = column.getCodes();
    int rowCount = batch.getRowCount();
    byte[] codeStates = states;
    if (codeStates.length <= Integer.SIZE) {
      return RowKernels.listRowsInSet(codes, rowCount, collectTrueBits(), rows);
    }
    for (int row = 0; row < rowCount; row++) {
      rows[row] = codeStates[codes[row]] << (Integer.SIZE - 1);
    }
    return RowKernels.listNegativeRows(rows, rowCount, rows);
  }

  @Override
  public int retainRows(Batch batch, int[] rows, int count) {
    return batch.getColumn(expression.getColumnIndexes()[0]) instanceof FlatVector
        ? rowEvaluator.retainRows(batch, rows, count)
        : super.retainRows(batch, rows, count);
  }

  @Override
  void clearCache() {
    states = NO_STATES;
    values = NO_VALUES;
    presentCount = 0;
    completedCount = 0;
    hasNull = false;
    lowerBound = Long.MAX_VALUE;
    upperBound = Long.MIN_VALUE;
  }

  @Override
  boolean fillCache(DictionaryVector column, long seenRowCount) {
    Dictionary dictionary = column.getDictionary();
    int entryCount = dictionary.getEntryCount();
    if (presentCount == entryCount) {
      return true;
    }
    if (states.length == 0) {
      long tableBytes = (long) entryCount * (predicate ? 1 : 1 + Long.BYTES);
      if (tableBytes > seenRowCount * MAX_TABLE_BYTES_PER_ROW || !trySetCacheBytes(tableBytes)) {
        return false;
      }
      states = new byte[entryCount];
      values = predicate ? NO_VALUES : new long[entryCount];
    }
    if (completedCount < entryCount
        && seenRowCount
            >= (isSubstringSearch
                ? entryCount / MAX_SEARCHED_ENTRIES_PER_ROW
                : (long) MIN_ROWS_PER_COMPLETED_ENTRY * entryCount)
        && context.getResumableRowId() == EvaluationContext.NOT_RESUMABLE) {
      completeTable(dictionary);
    }
    int newCount = presentCount == entryCount ? 0 : listNewCodes(column);
    if (newCount > 0) {
      FlatVector entries = startEntries(dictionary);
      entries.appendRows(dictionary.getValues(), newCodes, 0, newCount);
      try {
        storeResults((Int64Vector) evaluateEntries(entries));
      } catch (EvaluationSuspendedException suspension) {
        // Only a single row is suspended, and its next step lists the code again.
        states[newCodes[0]] = ABSENT;
        throw suspension;
      }
    }
    return true;
  }

  private void storeFlags(long[] results, int count) {
    for (int index = 0; index < count; index++) {
      states[newCodes[index]] = (byte) (PRESENT | results[index]);
    }
    if (count > 0) {
      lowerBound = Math.min(lowerBound, ~RowKernels.findGreatest(results, 0, count, -1));
      upperBound = Math.max(upperBound, RowKernels.findGreatest(results, 0, count, 0));
    }
    presentCount += count;
  }

  private int collectTrueBits() {
    int trueBits = 0;
    for (int code = 0; code < states.length; code++) {
      trueBits |= (states[code] & 1) << code;
    }
    return trueBits;
  }

  /** Evaluates the next entries whether or not they occur, until one of them raises an error. */
  private void completeTable(Dictionary dictionary) {
    int count = Math.min(context.getRowLimit(), states.length - completedCount);
    FlatVector entries = startEntries(dictionary);
    entries.appendRange(dictionary.getValues(), completedCount, count);
    if (tryEvaluateEntries(entries) instanceof Int64Vector results) {
      newCodes = reserveLength(newCodes, count);
      RowKernels.fillAscending(completedCount, count, newCodes);
      int repeatedCount = 0;
      for (int code = completedCount; code < completedCount + count; code++) {
        repeatedCount += -states[code] >>> 31;
      }
      presentCount -= repeatedCount;
      Arrays.fill(states, completedCount, completedCount + count, PRESENT);
      completedCount += count;
      storeResults(results);
    } else {
      completedCount = states.length;
    }
  }

  /** Lists the absent codes of the rows or, if that is cheaper and safe, of the dictionary. */
  private int listNewCodes(DictionaryVector column) {
    int rowCount = column.getRowCount();
    boolean listsAll = expression.isSpeculable() && states.length <= rowCount;
    int candidateCount = listsAll ? states.length : rowCount;
    newCodes = reserveLength(newCodes, Math.min(candidateCount, states.length + 1));
    int[] listedCodes = newCodes;
    int[] codes = column.getCodes();
    byte[] codeStates = states;
    int newCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int code = listsAll ? index : codes[index];
      int isNew = (codeStates[code] - 1) >>> 31;
      codeStates[code] |= (byte) (isNew * PRESENT);
      listedCodes[newCount] = code;
      newCount += isNew;
    }

    return newCount;
  }

  private void storeResults(Int64Vector results) {
    if (predicate && !results.mayHaveNulls()) {
      storeFlags(results.getValues(), results.getRowCount());
      return;
    }
    for (int index = 0; index < results.getRowCount(); index++) {
      int code = newCodes[index];
      long value = results.getLong(index);
      if (results.isNull(index)) {
        states[code] = NULL;
        hasNull = true;
        continue;
      }
      if (predicate) {
        states[code] = (byte) (PRESENT | value);
      } else {
        values[code] = value;
      }
      lowerBound = Math.min(lowerBound, value);
      upperBound = Math.max(upperBound, value);
    }
    presentCount += results.getRowCount();
  }
}
