package io.sluice.execution.reuse;

/**
 * How large a fragment's recent states were, and how well they have repaid their computation. Costs
 * are those of {@link StateSize}. Threads share it without a lock: a lost update only changes when
 * a state is computed.
 */
final class ReuseBenefit {
  private static final int MIN_REQUEST_COUNT = 2;
  private static final int MAX_REQUEST_COUNT = 10;

  /** The deficit for which a state needs one more request, in smallest spans. */
  private static final int SPANS_PER_REQUEST = 256;

  /**
   * The sizes may be those of other tenants, so even a state that seems useless is tried at last.
   */
  private static final int MAX_BREAK_EVEN_COUNT = 64;

  /** Creating the operators of a computation, and caching its state, costs this many such spans. */
  private static final int SPANS_PER_SETUP = 4;

  private static final float SAMPLE_WEIGHT = 0.5f;

  private final long deficitPerRequest;
  private final long setupCost;

  // By the logarithm of the source's row count, for each of those rows. They are 0 without a
  // sample.
  private final float[] rowRatios = new float[Long.SIZE];
  private final float[] byteRatios = new float[Long.SIZE];

  /** What has yet to be saved to repay the computations. */
  private long deficit;

  ReuseBenefit(int minSpanRowCount) {
    this.deficitPerRequest = (long) SPANS_PER_REQUEST * minSpanRowCount;
    this.setupCost = (long) SPANS_PER_SETUP * minSpanRowCount;
  }

  /** Returns what computing a state of {@code size} adds to the aggregation of its input. */
  long estimateComputationCost(StateSize size, long inputCost) {
    return setupCost + size.estimateComputationCost(inputCost);
  }

  StateSize predictSize(long sourceRowCount) {
    int index = getIndex(sourceRowCount);
    return new StateSize(
        sourceRowCount,
        (long) (rowRatios[index] * (double) sourceRowCount),
        (long) (byteRatios[index] * (double) sourceRowCount));
  }

  /**
   * Returns the number of requests from which a state is computed: that at which it would have
   * saved its cost, and more while the fragment has a deficit.
   */
  int computeMinRequestCount(long cost, long savingPerHit) {
    long breakEvenCount = Math.min(MAX_BREAK_EVEN_COUNT, cost / Math.max(1, savingPerHit));
    return (int) Math.max(breakEvenCount, MIN_REQUEST_COUNT + deficit / deficitPerRequest);
  }

  void recordSize(StateSize size) {
    int index = getIndex(size.sourceRowCount());
    float weight = byteRatios[index] == 0 ? 1 : SAMPLE_WEIGHT;
    float sourceRowCount = (float) size.sourceRowCount();
    rowRatios[index] += weight * ((float) size.rowCount() / sourceRowCount - rowRatios[index]);
    byteRatios[index] += weight * ((float) size.byteCount() / sourceRowCount - byteRatios[index]);
  }

  void recordComputation(long cost) {
    deficit = Math.min((MAX_REQUEST_COUNT - MIN_REQUEST_COUNT) * deficitPerRequest, deficit + cost);
  }

  void recordSaving(long saving) {
    long previous = deficit;
    if (previous > 0) {
      deficit = Math.max(0, previous - saving);
    }
  }

  private static int getIndex(long sourceRowCount) {
    return Long.SIZE - Long.numberOfLeadingZeros(sourceRowCount);
  }
}
