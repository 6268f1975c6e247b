package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.plan.PlanNode;

/**
 * Spools one partition's states, and returns the fingerprint of each key for {@link RepeatedKeys}.
 */
public final class KeyFingerprints implements Operator {
  /** The highest bits of a key's hash. Of 100 million keys, one in 2,700 shares them by chance. */
  static final int FINGERPRINT_BITS = 38;

  /** A {@link CandidateFilter} and {@link UniqueStates}. */
  private static final int READER_COUNT = 2;

  private final BucketSpool spool;
  private boolean hasOutput;

  public KeyFingerprints(PlanNode.KeyFingerprints node, OperatorContext context) {
    this.spool = new BucketSpool(node, READER_COUNT, context);
  }

  @Override
  public OperatorStatus advance() {
    if (hasOutput) {
      hasOutput = false;
      return OperatorStatus.HAS_OUTPUT;
    }
    return spool.advance();
  }

  @Override
  public void addInput(Batch states) {
    spool.addStates(states);
    long[] hashes = spool.getHashes().getValues();
    for (int row = 0, rowCount = states.getRowCount(); row < rowCount; row++) {
      hashes[row] >>>= Long.SIZE - FINGERPRINT_BITS;
    }
    hasOutput = true;
  }

  @Override
  public void finishInput() {
    spool.finishInput();
  }

  @Override
  public Batch getOutput() {
    return new Batch(spool.getHashes().getRowCount(), new ColumnVector[] {spool.getHashes()});
  }

  @Override
  public void close() {
    spool.close();
  }
}
