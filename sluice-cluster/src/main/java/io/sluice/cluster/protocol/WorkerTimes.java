package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.TimeReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where an attempt's time went on one worker.
 *
 * @param elapsedNanos the time from the arrival of the start message to this report
 * @param stages those with an instance on the worker
 */
public record WorkerTimes(long elapsedNanos, List<StageTimes> stages) {
  public static final WorkerTimes EMPTY = new WorkerTimes(0, List.of());

  /**
   * The times of the instance of a stage that ended last on the worker.
   *
   * @param nanosByReason by {@link TimeReason}; the sum is the time from the arrival of the start
   *     message to the instance's end
   */
  public record StageTimes(int stageId, long[] nanosByReason) {
    private static StageTimes decode(ByteBuf input) {
      int stageId = input.readInt();
      long[] times = TimeReason.createTimes();
      for (int mask = input.readInt(); mask != 0; mask &= mask - 1) {
        times[Integer.numberOfTrailingZeros(mask)] = (long) input.readFloat();
      }
      return new StageTimes(stageId, times);
    }

    private void encode(ByteBuf output) {
      int maskIndex = output.writeInt(stageId).writerIndex();
      int mask = 0;
      output.writeInt(mask);
      for (int index = 0; index < nanosByReason.length; index++) {
        if (nanosByReason[index] > 0) {
          mask |= 1 << index;
          output.writeFloat((float) nanosByReason[index]);
        }
      }
      output.setInt(maskIndex, mask);
    }
  }

  /** The instances of one stage on the worker. */
  private static final class StageSummary {
    private final long[] summedTimes = TimeReason.createTimes();
    private long[] lastTimes = summedTimes;
    private long lastEndNanos = -1;

    void addInstance(long[] times) {
      TimeReason.addTimes(summedTimes, times, 1);
      long endNanos = TimeReason.sumTimes(times);
      if (endNanos > lastEndNanos) {
        lastEndNanos = endNanos;
        lastTimes = times;
      }
    }

    /** Replaces the last instance's waits for the others with what those did meanwhile. */
    long[] resolveLocalWaits() {
      TimeReason.LOCAL_INPUT.removeNanos(summedTimes);
      TimeReason.SETUP.removeNanos(summedTimes);
      long totalNanos = TimeReason.sumTimes(summedTimes);
      if (totalNanos > 0) {
        long waitNanos = TimeReason.LOCAL_INPUT.removeNanos(lastTimes);
        TimeReason.addTimes(lastTimes, summedTimes, (double) waitNanos / (double) totalNanos);
      }
      return lastTimes;
    }
  }

  /** Summarizes the timers of {@code drivers}, which may still run. */
  public static WorkerTimes measureDrivers(long elapsedNanos, List<Driver> drivers) {
    Map<Integer, StageSummary> summaries = new TreeMap<>();
    for (Driver driver : drivers) {
      summaries
          .computeIfAbsent(driver.getInstanceId().stageId(), _ -> new StageSummary())
          .addInstance(driver.measureTimes());
    }
    List<StageTimes> stages = new ArrayList<>(summaries.size());
    summaries.forEach(
        (stageId, summary) -> stages.add(new StageTimes(stageId, summary.resolveLocalWaits())));
    return new WorkerTimes(elapsedNanos, stages);
  }

  static WorkerTimes decode(ByteBuf input) {
    return new WorkerTimes(
        input.readLong(), WirePrimitives.readList(input, () -> StageTimes.decode(input)));
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeList(output.writeLong(elapsedNanos), stages, stage -> stage.encode(output));
  }
}
