package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.plan.WindowCall;

/**
 * {@code min} and {@code max} of values that order like integers. A queue holds, in descending
 * order, the values that no later one exceeds; a minimum is the maximum of the complements.
 */
final class IncrementalExtremum implements IncrementalState {
  /** The queue of a longer frame would need a reservation, and could not spill. */
  static final int MAX_FRAME_ROW_COUNT = 2047;

  private final long complementMask;
  private final boolean removesValues;
  private final long[] queue;
  private int head;
  private int size;

  /** Creates the state of frames with up to {@code maxRowCount} rows; 0 if no row ever leaves. */
  IncrementalExtremum(WindowCall call, int maxRowCount) {
    this.complementMask = call.name().equals("min") ? -1 : 0;
    this.removesValues = maxRowCount > 0;
    this.queue = new long[Integer.highestOneBit(2 * maxRowCount + 1)];
  }

  static boolean canCompute(WindowCall call) {
    return (call.name().equals("min") || call.name().equals("max"))
        && call.type().getLayout() == Layout.INT64
        && !call.type().isFloatingPoint();
  }

  @Override
  public void clear() {
    size = 0;
  }

  @Override
  public void addValue(FlatVector values, int index) {
    long value = ((Int64Vector) values).getLong(index) ^ complementMask;
    int mask = queue.length - 1;
    while (size > 0 && queue[(head + size - 1) & mask] < value) {
      size--;
    }
    if (removesValues || size == 0) {
      queue[(head + size++) & mask] = value;
    }
  }

  @Override
  public void removeValue(FlatVector values, int index) {
    if (queue[head] == (((Int64Vector) values).getLong(index) ^ complementMask)) {
      head = (head + 1) & (queue.length - 1);
      size--;
    }
  }

  @Override
  public void appendResult(FlatVector results) {
    if (size == 0) {
      results.appendNull();
    } else {
      ((Int64Vector) results).appendLong(queue[head] ^ complementMask);
    }
  }
}
