package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.InstanceProfile;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of a stage, summed over instances.
 *
 * @param outputRowCounts by position in the {@link OperatorTree}
 * @param operatorNanos by position in the operator tree
 * @param operatorFlags by position in the operator tree, the union over instances
 * @param waitNanos by {@link WaitReason}
 */
public record StageProfile(
    long[] outputRowCounts, long[] operatorNanos, long[] operatorFlags, long[] waitNanos) {
  private static final WaitReason[] WAIT_REASONS = WaitReason.values();

  public static StageProfile createEmpty(int operatorCount) {
    return new StageProfile(
        new long[operatorCount],
        new long[operatorCount],
        new long[operatorCount],
        new long[WAIT_REASONS.length]);
  }

  void addInstance(Driver driver) {
    InstanceProfile instance = driver.getProfile();
    long rowCount = getOutputRowCount() + driver.getOutputRowCount();
    if (instance != null) {
      addMeasurements(instance, driver.hasEnded() ? null : driver.getWaitReason());
    }
    // The driver has also counted the rows from before its profile started.
    outputRowCounts[1] = rowCount;
  }

  private void addMeasurements(InstanceProfile instance, @Nullable WaitReason currentWait) {
    if (currentWait != null) {
      waitNanos[currentWait.ordinal()] += instance.getIdleNanos();
    }
    for (int position = 0; position < operatorNanos.length; position++) {
      outputRowCounts[position] += instance.getOutputRowCount(position);
      operatorNanos[position] += instance.getOperatorNanos(position);
      operatorFlags[position] |= instance.getOperatorFlags(position);
    }
    for (WaitReason reason : WAIT_REASONS) {
      waitNanos[reason.ordinal()] += instance.getWaitNanos(reason);
    }
  }

  /** Returns the sum of this profile and {@code other}. */
  public StageProfile mergeProfile(StageProfile other) {
    long[] flags = new long[operatorFlags.length];
    Arrays.setAll(flags, index -> operatorFlags[index] | other.operatorFlags[index]);
    return new StageProfile(
        addArrays(outputRowCounts, other.outputRowCounts),
        addArrays(operatorNanos, other.operatorNanos),
        flags,
        addArrays(waitNanos, other.waitNanos));
  }

  /** Returns the rows that the stage passed to its sink. */
  public long getOutputRowCount() {
    return outputRowCounts[1];
  }

  public double getCpuMillis() {
    return Arrays.stream(operatorNanos).sum() / 1e6;
  }

  /** Returns the wait times that are not zero, by the lowercase name of their reason. */
  public Map<String, Double> getWaitMillis() {
    Map<String, Double> waitMillis = new LinkedHashMap<>();
    for (WaitReason reason : WAIT_REASONS) {
      if (waitNanos[reason.ordinal()] > 0) {
        waitMillis.put(reason.name().toLowerCase(Locale.ROOT), waitNanos[reason.ordinal()] / 1e6);
      }
    }
    return waitMillis;
  }

  static StageProfile decode(ByteBuf input) {
    return new StageProfile(readArray(input), readArray(input), readArray(input), readArray(input));
  }

  void encode(ByteBuf output) {
    for (long[] values : List.of(outputRowCounts, operatorNanos, operatorFlags, waitNanos)) {
      output.writeInt(values.length);
      Arrays.stream(values).forEach(output::writeLong);
    }
  }

  private static long[] readArray(ByteBuf input) {
    long[] values = new long[WirePrimitives.readCount(input)];
    Arrays.setAll(values, _ -> input.readLong());
    return values;
  }

  private static long[] addArrays(long[] left, long[] right) {
    long[] sums = new long[left.length];
    Arrays.setAll(sums, index -> left[index] + right[index]);
    return sums;
  }
}
