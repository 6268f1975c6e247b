package io.sluice.execution.projection;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowSelector;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.expression.EvaluationContext;
import io.sluice.expression.Evaluator;
import io.sluice.expression.SetCall;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Repeats each input row for the values of set-returning calls, one output batch at a time. */
final class TableFunctionOperator implements Operator {
  private final EvaluationContext evaluation;
  private final BufferReservation reservation;

  /** Adds the computed arguments to the input columns, in slices if they are large or costly. */
  private final Operator argumentProjection;

  private final int inputCount;
  private final int unnestedIndex;
  private final SetCall[] calls;
  private final @Nullable Int64Vector ordinals;
  private final @Nullable DictionaryElements dictionaryElements;

  /** {@link #dictionaryElements} if it applies to the current input. */
  private @Nullable DictionaryElements activeElements;

  /** The argument of {@code unnest}, if it is flat, is never NULL and has 64-bit elements. */
  private @Nullable BytesVector integerArrays;

  private RowSelector[] selectors = {};
  private int[] inputRows = {};
  private @Nullable Batch input;
  private @Nullable Batch output;
  private int inputRow;
  private int maxRowCount;
  private long encodedBytes;

  /** The rows emitted for {@link #inputRow}; 0 if its calls have not started. */
  private long ordinal;

  /** {@code unnestedIndex} is the argument's column if the only call is {@code unnest}, or -1. */
  TableFunctionOperator(
      OperatorContext context,
      Operator argumentProjection,
      int inputCount,
      List<SetCall.Factory> factories,
      int unnestedIndex,
      boolean ordinality) {
    this.argumentProjection = argumentProjection;
    this.inputCount = inputCount;
    this.unnestedIndex = unnestedIndex;
    this.reservation = new BufferReservation(context);
    this.evaluation = new EvaluationContext(context.getQuery(), reservation::reserveBytes);
    this.calls =
        factories.stream().map(factory -> new SetCall(factory, evaluation)).toArray(SetCall[]::new);
    this.dictionaryElements =
        unnestedIndex < 0
            ? null
            : new DictionaryElements(unnestedIndex, factories.getFirst().type(), evaluation);
    this.ordinals = ordinality ? (Int64Vector) evaluation.createBuffer(DataType.BIGINT) : null;
  }

  @Override
  public OperatorStatus advance() {
    if (input == null || inputRow == input.getRowCount()) {
      input = null;
      OperatorStatus status = argumentProjection.advance();
      if (status != OperatorStatus.HAS_OUTPUT) {
        return status;
      }
      input = startBatch(argumentProjection.getOutput());
    }
    int rowCount = generateRows(input);
    if (rowCount == 0) {
      return OperatorStatus.IN_PROGRESS;
    }
    output = assembleOutput(input, rowCount);
    evaluation.finishBatch(output.getRetainedBytes());
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public void addInput(Batch input) {
    argumentProjection.addInput(input);
  }

  @Override
  public void finishInput() {
    argumentProjection.finishInput();
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    reservation.release();
    argumentProjection.close();
  }

  /** Starts the calls on {@code projected}, and returns its input columns. */
  private Batch startBatch(Batch projected) {
    ColumnVector[] columns = new ColumnVector[inputCount];
    Arrays.setAll(columns, projected::getColumn);
    Batch rows = new Batch(projected.getRowCount(), columns);
    long stringBytes = countStringBytes(rows);
    evaluation.addCacheBytes(stringBytes - encodedBytes);
    encodedBytes = stringBytes;
    inputRow = 0;
    maxRowCount = computeMaxRowCount(rows);
    evaluation.startStep(projected.getRowCount());
    activeElements =
        dictionaryElements != null && dictionaryElements.tryStartBatch(projected)
            ? dictionaryElements
            : null;
    if (activeElements == null) {
      for (SetCall call : calls) {
        call.startBatch(projected);
      }
    }
    integerArrays =
        unnestedIndex >= 0
                && calls[0].getOutput() instanceof Int64Vector
                && projected.getColumn(unnestedIndex) instanceof BytesVector arrays
                && !arrays.mayHaveNulls()
            ? arrays
            : null;
    return encodeStrings(rows);
  }

  private int generateRows(Batch batch) {
    for (SetCall call : calls) {
      call.clearOutput(batch.getRowCount());
    }
    if (ordinals != null) {
      ordinals.clear();
    }

    inputRows = Evaluator.ensureLength(inputRows, maxRowCount);
    if (activeElements != null) {
      return generateCodes(activeElements, batch.getRowCount());
    }
    int rowCount = integerArrays != null && ordinal == 0 ? appendWholeArrays(integerArrays) : 0;
    if (rowCount > 0) {
      return rowCount;
    }
    while (inputRow < batch.getRowCount() && rowCount < maxRowCount) {
      if (calls.length == 1 && ordinal == 0 && calls[0].tryAppendRow(inputRow, maxRowCount)) {
        rowCount = numberRows(rowCount, calls[0].getOutput().getRowCount());
      } else {
        rowCount = appendRows(rowCount);
      }
      if (rowCount < maxRowCount) {
        inputRow++;
        ordinal = 0;
      }
    }
    return rowCount;
  }

  private int appendWholeArrays(BytesVector arrays) {
    int startRow = inputRow;
    int rowCount = 0;
    for (; inputRow < arrays.getRowCount(); inputRow++) {
      int elementCount = ArrayCodec.getElementCount(arrays, inputRow);
      if (elementCount > maxRowCount - rowCount) {
        break;
      }
      rowCount = numberRows(rowCount, rowCount + elementCount);
      ordinal = 0;
    }
    ArrayCodec.appendIntegers(
        arrays, startRow, inputRow, rowCount, (Int64Vector) calls[0].getOutput());
    return rowCount;
  }

  private int generateCodes(DictionaryElements elements, int inputRowCount) {
    int[] codes = elements.resizeOutput(maxRowCount);
    int rowCount = 0;
    while (inputRow < inputRowCount && rowCount < maxRowCount) {
      int code = elements.getFirstCode(inputRow) + (int) ordinal;
      int endRow = Math.min(rowCount + elements.getEndCode(inputRow) - code, maxRowCount);
      for (int row = rowCount; row < endRow; row++) {
        codes[row] = code++;
      }
      rowCount = numberRows(rowCount, endRow);
      if (rowCount < maxRowCount) {
        inputRow++;
        ordinal = 0;
      }
    }
    elements.resizeOutput(rowCount);
    return rowCount;
  }

  /**
   * Makes each string column a dictionary, so that repeating a row, such as its array, copies a
   * code.
   */
  private static Batch encodeStrings(Batch batch) {
    int rowCount = batch.getRowCount();
    ColumnVector[] columns = new ColumnVector[batch.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = batch.getColumn(index);
      if (columns[index] instanceof BytesVector strings) {
        BytesVector entries = new BytesVector();
        entries.appendRange(strings, 0, rowCount);
        DictionaryVector encoded = new DictionaryVector();
        Arrays.setAll(encoded.resetRows(new Dictionary(entries, false), rowCount), row -> row);
        columns[index] = encoded;
      }
    }
    return new Batch(rowCount, columns);
  }

  /**
   * Limits the output so that long input rows stay near the target size if a consumer decodes them.
   */
  private static int computeMaxRowCount(Batch batch) {
    return Math.clamp(
        (long) Batch.TARGET_BYTE_COUNT * batch.getRowCount() / (countStringBytes(batch) + 1),
        1,
        Batch.MAX_ROW_COUNT);
  }

  private static long countStringBytes(Batch batch) {
    long byteCount = 0;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      byteCount +=
          batch.getColumn(index) instanceof BytesVector strings ? strings.getDataLength() : 0;
    }
    return byteCount;
  }

  /** Appends rows for the current input row after {@code rowCount}; returns the new row count. */
  private int appendRows(int rowCount) {
    int endRow = rowCount;
    for (SetCall call : calls) {
      if (ordinal == 0) {
        call.startRow(inputRow);
      }
      call.appendValues(maxRowCount);
      endRow = Math.max(endRow, call.getOutput().getRowCount());
    }
    for (SetCall call : calls) {
      while (call.getOutput().getRowCount() < endRow) {
        call.getOutput().appendNull();
      }
    }
    return numberRows(rowCount, endRow);
  }

  /** Assigns the output rows from {@code rowCount} to the current input row; returns their end. */
  private int numberRows(int rowCount, int endRow) {
    for (int row = rowCount; row < endRow; row++) {
      inputRows[row] = inputRow;
      if (ordinals != null) {
        ordinals.appendLong(ordinal + row - rowCount + 1);
      }
    }
    ordinal += endRow - rowCount;
    return endRow;
  }

  private Batch assembleOutput(Batch batch, int rowCount) {

    if (selectors.length < inputCount) {
      selectors = RowSelector.createSelectors(inputCount);
    }
    ColumnVector[] columns =
        new ColumnVector[inputCount + calls.length + (ordinals != null ? 1 : 0)];
    for (int index = 0; index < inputCount; index++) {
      columns[index] = selectors[index].selectRows(batch.getColumn(index), inputRows, 0, rowCount);
    }
    for (int index = 0; index < calls.length; index++) {
      columns[inputCount + index] =
          activeElements != null ? activeElements.getOutput() : calls[index].getOutput();
    }
    if (ordinals != null) {
      columns[columns.length - 1] = ordinals;
    }
    return new Batch(rowCount, columns);
  }
}
