package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;

/**
 * The resources that an attempt has used on one worker so far.
 *
 * @param workerIndex the position of the worker in {@link AttemptDefinition#workers}
 * @param memoryBytes the memory that it holds now
 * @param activity what it has done since the previous report
 * @param isRunnable whether it now runs, or waits for a thread, for memory or for a spill
 */
public record AttemptUsage(
    long attemptId,
    int workerIndex,
    long cpuNanos,
    long scannedRowCount,
    long reusedRowCount,
    long cacheHitCount,
    long cacheLoadCount,
    long memoryBytes,
    Activity activity,
    long peakMemoryBytes,
    boolean isRunnable) {
  /** Whether an attempt gets further on one worker. */
  public enum Activity {
    /** It has computed or completed a read, or it queues for a thread or for memory. */
    PROGRESSING,
    WAITING,
    /** It waits for storage, and a read of the worker has had no answer for seconds. */
    WAITING_FOR_STALLED_READ
  }

  /** Creates the usage of an attempt that has not run. */
  public static AttemptUsage createEmpty(long attemptId, int workerIndex) {
    return new AttemptUsage(attemptId, workerIndex, 0, 0, 0, 0, 0, 0, Activity.WAITING, 0, false);
  }

  static AttemptUsage decode(ByteBuf input) {
    return new AttemptUsage(
        input.readLong(),
        input.readInt(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        Activity.values()[input.readByte()],
        input.readLong(),
        input.readBoolean());
  }

  void encode(ByteBuf output) {
    output.writeLong(attemptId).writeInt(workerIndex);
    output.writeLong(cpuNanos).writeLong(scannedRowCount).writeLong(reusedRowCount);
    output.writeLong(cacheHitCount).writeLong(cacheLoadCount).writeLong(memoryBytes);
    output.writeByte(activity.ordinal()).writeLong(peakMemoryBytes).writeBoolean(isRunnable);
  }
}
