package io.sluice.execution.operator;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.scheduler.WaitReason;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one instance. Operators are identified by their position in the {@link
 * OperatorTree}. While the instance runs, other threads read approximate values.
 */
public final class InstanceProfile {
  private final Clock clock;
  private final long[] outputRowCounts;
  private final long[] operatorNanos;
  private final long[] waitNanos = new long[WaitReason.values().length];
  private final long[] operatorFlags;
  private long pendingFlags;
  private long lastNanos;

  public InstanceProfile(OperatorTree tree, Clock clock) {
    this.clock = clock;
    this.lastNanos = clock.getNanos();
    this.outputRowCounts = new long[tree.getOperatorCount()];
    this.operatorNanos = new long[tree.getOperatorCount()];
    this.operatorFlags = new long[tree.getOperatorCount()];
  }

  public long getOutputRowCount(int position) {
    return outputRowCounts[position];
  }

  public long getOperatorNanos(int position) {
    return operatorNanos[position];
  }

  public long getOperatorFlags(int position) {
    return operatorFlags[position];
  }

  /** Sets bits in the flags of the calling operator. */
  public void addFlags(long flags) {
    pendingFlags |= flags;
  }

  public long getWaitNanos(WaitReason reason) {
    return waitNanos[reason.ordinal()];
  }

  /** Returns the time since the instance last ran. */
  public long getIdleNanos() {
    return clock.getNanos() - lastNanos;
  }

  /** Starts a run that ends a wait for {@code reason}, if any. */
  void startRun(@Nullable WaitReason reason) {
    long elapsedNanos = restartInterval();
    if (reason != null) {
      waitNanos[reason.ordinal()] += elapsedNanos;
    }
  }

  /** Charges the time since the previous record to the operator at {@code position}. */
  void recordTime(int position) {
    operatorNanos[position] += restartInterval();
    recordFlags(position);
  }

  /** Assigns the flags since the previous record to the operator at {@code position}. */
  void recordFlags(int position) {
    operatorFlags[position] |= pendingFlags;
    pendingFlags = 0;
  }

  void recordOutput(int position, int rowCount) {
    outputRowCounts[position] += rowCount;
  }

  private long restartInterval() {
    long previousNanos = lastNanos;
    lastNanos = clock.getNanos();
    return lastNanos - previousNanos;
  }
}
