package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.RowSelector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Computes one expression for the batches of one stage instance. Only the columns that the
 * expression reads need to be set in a batch. A returned vector belongs to the evaluator or to the
 * batch, and is valid until the next call.
 */
public abstract class Evaluator {
  /** Below this share of the rows, copying them is cheaper than evaluating all. */
  private static final int MIN_SPECULATED_SHARE_INVERSE = 4;

  final CompiledExpression expression;
  final EvaluationContext context;
  private @Nullable FlatVector flatBuffer;
  private @Nullable NumericRows loadedNumbers;
  private @Nullable Batch subset;
  private RowSelector[] selectors = {};
  private int gatheredRowCount;

  Evaluator(CompiledExpression expression, EvaluationContext context) {
    this.expression = expression;
    this.context = context;
    context.addEvaluator();
  }

  /** Evaluates a batch with at least one row. */
  public abstract ColumnVector evaluate(Batch batch);

  /** Evaluates a batch and decodes a dictionary-encoded result. */
  public FlatVector evaluateFlat(Batch batch) {
    return flattenVector(evaluate(batch));
  }

  /** Writes the rows for which a predicate is true to {@code rows}, and returns their count. */
  public int selectRows(Batch batch, int[] rows) {
    Int64Vector result = (Int64Vector) evaluateFlat(batch);
    long[] values = result.getValues();
    int rowCount = batch.getRowCount();
    int selectedCount = 0;
    if (result.mayHaveNulls()) {
      boolean[] nulls = result.getNulls();
      for (int row = 0; row < rowCount; row++) {
        rows[selectedCount] = row;
        selectedCount += (int) values[row] & (nulls[row] ? 0 : 1);
      }
    } else {
      selectedCount = RowKernels.listPositiveRows(values, rowCount, rows);
    }
    return selectedCount;
  }

  /**
   * Keeps those of the ascending {@code rows[0, count)} for which a predicate is true, and returns
   * their count. No other row raises an error.
   */
  public int retainRows(Batch batch, int[] rows, int count) {
    if (count == 0) {
      return 0;
    }
    if (count == batch.getRowCount()) {
      return selectRows(batch, rows);
    }
    boolean whole = prefersWholeBatch(batch, count);
    Int64Vector result = (Int64Vector) evaluateFlat(whole ? batch : gatherRows(batch, rows, count));
    long[] values = result.getValues();
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int position = whole ? row : index;
      rows[selectedCount] = row;
      selectedCount += (int) values[position] & (result.isNull(position) ? 0 : 1);
    }
    return selectedCount;
  }

  /** Like {@link #evaluateFlat}, but a scalar expression returns only one row. */
  public FlatVector evaluateOperand(Batch batch) {
    return evaluateFlat(batch);
  }

  /** Evaluates an integer, decimal or {@code numeric} expression. */
  NumericRows evaluateNumbers(Batch batch) {
    if (loadedNumbers == null) {
      loadedNumbers = new NumericRows(context);
    }
    if (!expression.isScalar() || loadedNumbers.getRowCount() < batch.getRowCount()) {
      loadedNumbers.loadColumn(evaluate(batch), expression.getType(), batch.getRowCount());
    }
    return loadedNumbers;
  }

  /** Returns whether {@code count} rows are best computed by evaluating all of {@code batch}. */
  final boolean prefersWholeBatch(Batch batch, int count) {
    return count == batch.getRowCount()
        || (expression.isSpeculable()
            && count * MIN_SPECULATED_SHARE_INVERSE >= batch.getRowCount());
  }

  /** Returns {@code rows[0, count)} of the columns that the expression reads. */
  final Batch gatherRows(Batch batch, int[] rows, int count) {
    int[] columnIndexes = expression.getColumnIndexes();
    if (subset == null) {
      int columnCount = Arrays.stream(columnIndexes).max().orElse(-1) + 1;
      context.addCacheBytes((long) Long.BYTES * columnCount);
      subset = new Batch(columnCount);
      selectors = new RowSelector[columnIndexes.length];
      Arrays.setAll(selectors, _ -> new RowSelector(context::createInputBuffer));
    }
    if (count > gatheredRowCount) {
      // A selector's codes are not in one of the context's vectors, and grow by doubling.
      context.addCacheBytes(2L * Integer.BYTES * columnIndexes.length * (count - gatheredRowCount));
      gatheredRowCount = count;
    }
    for (int index = 0; index < columnIndexes.length; index++) {
      ColumnVector column = batch.getColumn(columnIndexes[index]);
      subset.setColumn(columnIndexes[index], selectors[index].selectRows(column, rows, 0, count));
    }
    subset.setRowCount(count);
    return subset;
  }

  final FlatVector flattenVector(ColumnVector vector) {
    if (vector instanceof FlatVector flat) {
      return flat;
    }
    if (flatBuffer == null) {
      flatBuffer = context.createBuffer(expression.getType());
    }
    return vector.flattenInto(flatBuffer);
  }

  /** Like {@link #ensureLength}, and reserves the growth. */
  final int[] reserveLength(int[] buffer, int length) {
    if (buffer.length < length) {
      context.addCacheBytes((long) Integer.BYTES * (chooseLength(length) - buffer.length));
    }
    return ensureLength(buffer, length);
  }

  /** Returns {@code buffer}, or a replacement if it is shorter than {@code length}. */
  public static int[] ensureLength(int[] buffer, int length) {
    return buffer.length >= length ? buffer : new int[chooseLength(length)];
  }

  private static int chooseLength(int minLength) {
    return Math.max(minLength, Math.min(2 * minLength, Batch.MAX_ROW_COUNT));
  }
}
