package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spool.SpoolWriter;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Writes states to a spool, with the bucket of each key as a further column. */
final class BucketSpool {
  private final int[] keyIndexes;
  private final int bucketBits;
  private final Operator writer;
  private final MemoryAccount memory;
  private final Int64Vector hashes = new Int64Vector();
  private final Int64Vector buckets = new Int64Vector();

  BucketSpool(PlanNode.StateSpool node, int readerCount, OperatorContext context) {
    this.keyIndexes = IntStream.range(0, node.keyCount()).toArray();
    this.bucketBits = node.getBucketBits();
    this.writer = new SpoolWriter(context, node.spoolId(), readerCount, node.getSpoolTypes());
    this.memory = context.createMemoryAccount();
  }

  /** Returns the status of an operator that has no output of its own at present. */
  OperatorStatus advance() {
    return writer.advance();
  }

  void addStates(Batch states) {
    int rowCount = states.getRowCount();
    long[] rowHashes = hashes.resetRows(rowCount);
    long[] rowBuckets = buckets.resetRows(rowCount);
    memory.resizeReservation(hashes.getRetainedBytes() + buckets.getRetainedBytes());
    VectorHasher.hashRows(states, keyIndexes, rowHashes);
    for (int row = 0; row < rowCount; row++) {
      rowBuckets[row] = rowHashes[row] >>> (Long.SIZE - bucketBits);
    }
    ColumnVector[] columns = new ColumnVector[states.getColumnCount() + 1];
    Arrays.setAll(
        columns, index -> index < states.getColumnCount() ? states.getColumn(index) : buckets);
    writer.addInput(new Batch(rowCount, columns));
  }

  /** Returns the hash of each key of the last batch, which the caller may overwrite. */
  Int64Vector getHashes() {
    return hashes;
  }

  /** Returns the bucket of each key of the last batch: the highest bits of its hash. */
  long[] getBuckets() {
    return buckets.getValues();
  }

  void finishInput() {
    writer.finishInput();
  }

  void close() {
    memory.releaseAll();
    writer.close();
  }
}
