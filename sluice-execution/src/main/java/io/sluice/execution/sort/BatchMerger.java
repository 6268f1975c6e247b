package io.sluice.execution.sort;

import static io.sluice.columnar.RowKernels.getLessMask;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorStatus;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted streams of batches with a tree of losers over key prefixes. It follows the {@link
 * Operator} protocol with one input for each stream, except that a batch must stay valid until its
 * own input is requested again. The caller reserves {@link #getRetainedBytes}.
 */
public final class BatchMerger implements Operator {
  private static final int NO_INPUT = -1;

/** The consecutive wins of one input after which its rows are compared only with the second. */
private static final int MIN_STREAK_LENGTH = 3;


  private static final int[] NO_INTS = {};

  private final SortOrder order;
  private final Input[] inputs;

  /** The prefix of each input's next row; {@link Long#MAX_VALUE} after its end. */
  private final long[] headPrefixes;

  /** The suffix of each input's next row; after its end, one that no such prefix has. */
  private final long[] headSuffixes;

  /** Entry 0 is the input with the least row; entry {@code n} lost the match at tree node n. */
  private final int[] losers;

  private int startedCount;
  private int finishedCount;
  private int requestedInput;
  private int maxOutputRowCount = Batch.MAX_ROW_COUNT;
  private int[] mergedInputs = NO_INTS;
  private int[] mergedRows = NO_INTS;
  private @Nullable Batch mergedBatch;
  private @Nullable Batch output;

  /** The current batch of one stream. */
  private static final class Input {
    private static final long[] NO_PREFIXES = {};

    final Batch batch;
    final @Nullable FlatVector[] decodedColumns;
    long[] prefixes = NO_PREFIXES;
    long[] suffixes = NO_PREFIXES;
    int row;

    Input(int columnCount) {
      batch = new Batch(columnCount);
      decodedColumns = new FlatVector[columnCount];
    }
  }

  public BatchMerger(SortOrder order, int inputCount) {
    this.order = order;
    this.inputs = new Input[inputCount];
    this.headPrefixes = new long[inputCount];
    this.headSuffixes = new long[inputCount];
    this.losers = new int[inputCount];
    Arrays.setAll(inputs, _ -> new Input(order.getTypes().size()));
  }

  @Override
  public OperatorStatus advance() {
    if (finishedCount == inputs.length) {
      return OperatorStatus.FINISHED;
    }
    if (requestedInput != NO_INPUT) {
      return OperatorStatus.NEEDS_INPUT;
    }
    Input winner = inputs[losers[0]];
    if (finishedCount == inputs.length - 1 && winner.row == 0) {
      output = winner.batch;
      requestedInput = losers[0];
    } else {
      output = gatherRows(mergeRows());
    }
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public int getRequestedInput() {
    return requestedInput;
  }

  @Override
  public void addInput(Batch batch) {
    Input input = inputs[requestedInput];
    int rowCount = batch.getRowCount();
    long usedBytes = 1;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      FlatVector column = flattenColumn(input, batch, index);
      input.batch.setColumn(index, column);
      usedBytes += column.getUsedBytes();
    }
    input.batch.setRowCount(rowCount);
    maxOutputRowCount =
        Math.clamp((long) Batch.TARGET_BYTE_COUNT * rowCount / usedBytes, 1, maxOutputRowCount);
    if (input.prefixes.length < rowCount) {
      input.prefixes = new long[rowCount];
      input.suffixes = new long[rowCount];
    }
    order.computePrefixes(input.batch, input.prefixes);
    order.computeSuffixes(input.batch, input.prefixes, input.suffixes);
    input.row = 0;
    resumeInput(input.prefixes[0], input.suffixes[0]);
  }

  @Override
  public void finishInput() {
    inputs[requestedInput] = new Input(0);
    finishedCount++;
    resumeInput(Long.MAX_VALUE, 1L + requestedInput);
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  /** Returns the bytes of the merger's own buffers, which exclude the input batches. */
  public long getRetainedBytes() {
    long byteCount = 2L * Integer.BYTES * mergedRows.length;
    for (Input input : inputs) {
      byteCount += 2L * Long.BYTES * input.prefixes.length;
      for (FlatVector column : input.decodedColumns) {
        byteCount += column == null ? 0 : column.getRetainedBytes();
      }
    }
    return mergedBatch == null ? byteCount : byteCount + mergedBatch.getRetainedBytes();
  }

  private static FlatVector flattenColumn(Input input, Batch batch, int index) {
    if (batch.getColumn(index) instanceof FlatVector flat) {
      return flat;
    }
    FlatVector buffer = input.decodedColumns[index];
    if (buffer == null) {
      buffer = batch.getColumn(index).getLayout().createVector();
      input.decodedColumns[index] = buffer;
    }
    return batch.getColumn(index).flattenInto(buffer);
  }

  private void resumeInput(long prefix, long suffix) {
    int input = requestedInput;
    headPrefixes[input] = prefix;
    headSuffixes[input] = suffix;
    requestedInput = NO_INPUT;
    if (startedCount == inputs.length) {
      replayMatches(input);
    } else if (++startedCount < inputs.length) {
      requestedInput = startedCount;
    } else {
      losers[0] = playMatches(1);
    }
  }

  /** Fills the subtree at {@code node} and returns its winner. Input i is node inputCount + i. */
  private int playMatches(int node) {
    if (node >= inputs.length) {
      return node - inputs.length;
    }
    int left = playMatches(2 * node);
    int right = playMatches(2 * node + 1);
    boolean leftWins = getPrecedenceMask(left, right) != 0;
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  /** Restores the tree after the next row of the previous winner has changed. */
  private void replayMatches(int input) {
    int winner = input; long prefix = headPrefixes[input]; long suffix = headSuffixes[input];
for (int node = (input + losers.length) >> 1; node > 0; node >>= 1) { int opponent = losers[node];
long opponentPrefix = headPrefixes[opponent]; long opponentSuffix = headSuffixes[opponent];
long mask = ((opponentPrefix ^ prefix) | (opponentSuffix ^ suffix)) == 0 ? getPrecedenceMask(opponent, winner) : getWordsLessMask(opponentPrefix, opponentSuffix, prefix, suffix);
int swapped = (opponent ^ winner) & (int) mask; losers[node] = opponent ^ swapped; winner ^= swapped;
prefix ^= (prefix ^ opponentPrefix) & mask; suffix ^= (suffix ^ opponentSuffix) & mask; }
losers[0] = winner; }

private static long getWordsLessMask(long leftPrefix, long leftSuffix, long rightPrefix, long rightSuffix) {
return getLessMask(leftPrefix, rightPrefix) | (getLessMask(leftSuffix, rightSuffix) & ~getLessMask(rightPrefix, leftPrefix));
  }

  /** Returns -1 if the left input's next row comes first, and otherwise 0. */
  private int getPrecedenceMask(int leftInput, int rightInput) {
    long leftPrefix = headPrefixes[leftInput];
    long rightPrefix = headPrefixes[rightInput];
    long leftSuffix = headSuffixes[leftInput];
    long rightSuffix = headSuffixes[rightInput];
    if (((leftPrefix ^ rightPrefix) | (leftSuffix ^ rightSuffix)) != 0) {
      return (int) getWordsLessMask(leftPrefix, leftSuffix, rightPrefix, rightSuffix);
    }
    Input left = inputs[leftInput];
    Input right = inputs[rightInput];
    return order.compareRows(left.batch, left.row, right.batch, right.row) >> 31;
  }

  /** Selects rows until the output is full or an input's batch ends, and returns their count. */
  private int mergeRows() {
    int count = 0; int streakStart = 0; while (count < maxOutputRowCount) {
      if (count == mergedRows.length) {
        mergedRows = Arrays.copyOf(mergedRows, Math.max(16, 2 * count));
        mergedInputs = Arrays.copyOf(mergedInputs, mergedRows.length);
      }
      int winner = losers[0];
      Input input = inputs[winner];
      mergedInputs[count] = winner;
      mergedRows[count++] = input.row++; if (count - streakStart == MIN_STREAK_LENGTH) { count = continueStreak(winner, count); }
      if (input.row == input.batch.getRowCount()) {
        requestedInput = winner;
        break;
      }
      headPrefixes[winner] = input.prefixes[input.row];
      headSuffixes[winner] = input.suffixes[input.row];
      replayMatches(winner); streakStart = losers[0] == winner ? streakStart : count; } return count; }

/** Selects the rows of {@code winner} that precede all other inputs by their two words. */
private int continueStreak(int winner, int startCount) {
long prefix = Long.MAX_VALUE; long suffix = Long.MAX_VALUE;
for (int node = (winner + losers.length) >> 1; node > 0; node >>= 1) { int opponent = losers[node];
if (getWordsLessMask(headPrefixes[opponent], headSuffixes[opponent], prefix, suffix) != 0) { prefix = headPrefixes[opponent]; suffix = headSuffixes[opponent]; } }
Input input = inputs[winner]; int row = input.row; int count = startCount;
int endCount = Math.min(Math.min(mergedRows.length, maxOutputRowCount), count + input.batch.getRowCount() - row);
while (count < endCount && getWordsLessMask(input.prefixes[row], input.suffixes[row], prefix, suffix) != 0) { mergedInputs[count] = winner; mergedRows[count++] = row++; }
input.row = row; return count; }

  private Batch gatherRows(int count) {
    if (mergedBatch == null) {
      mergedBatch = new BatchBuilder(order.getTypes()).viewBatch();
    }
    for (int index = 0; index < mergedBatch.getColumnCount(); index++) {
      gatherColumn(index, count, (FlatVector) mergedBatch.getColumn(index));
    }
    mergedBatch.setRowCount(count);
    return mergedBatch;
  }

  private void gatherIntegers(int columnIndex, int count, Int64Vector target) {
    long[][] sources = new long[inputs.length][];
    boolean mayHaveNulls = false;
    for (int index = 0; index < inputs.length; index++) {
      Batch batch = inputs[index].batch;
      if (batch.getColumnCount() > 0
          && batch.getColumn(columnIndex) instanceof Int64Vector source) {
        sources[index] = source.getValues();
        mayHaveNulls |= source.mayHaveNulls();
      }
    }
    long[] values = target.resetRows(count);
    for (int index = 0; index < count; index++) {
      values[index] = sources[mergedInputs[index]][mergedRows[index]];
    }
    for (int index = 0; mayHaveNulls && index < count; index++) {
      if (inputs[mergedInputs[index]].batch.getColumn(columnIndex).isNull(mergedRows[index])) {
        target.setNull(index);
      }
    }
  }

  private void gatherColumn(int columnIndex, int count, FlatVector target) {
    if (target instanceof Int64Vector longs) {
      gatherIntegers(columnIndex, count, longs);
      return;
    }
    target.clear();
    for (int index = 0; index < count; index++) {
      FlatVector source = (FlatVector) inputs[mergedInputs[index]].batch.getColumn(columnIndex);
      int row = mergedRows[index];
      if (source instanceof BytesVector strings && !strings.isNull(row)) {
        ((BytesVector) target)
            .appendBytes(strings.getData(), strings.getOffset(row), strings.getLength(row));
      } else if (source instanceof Int128Vector words && !words.isNull(row)) {
        ((Int128Vector) target).appendWords(words.getHighWords()[row], words.getLowWords()[row]);
      } else {
        target.appendRow(source, row);
      }
    }
  }
}
