package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;

/**
 * The resources that an attempt has used on one worker so far.
 *
 * @param workerIndex the position of the worker in {@link AttemptDefinition#workers}
 * @param memoryBytes the memory that it holds now
 */
public record AttemptUsage(
    long attemptId,
    int workerIndex,
    long cpuNanos,
    long scannedRowCount,
    long reusedRowCount,
    long cacheHitCount,
    long cacheLoadCount,
    long memoryBytes) {
  /** Creates the usage of an attempt that has not run. */
  public static AttemptUsage createEmpty(long attemptId, int workerIndex) {
    return new AttemptUsage(attemptId, workerIndex, 0, 0, 0, 0, 0, 0);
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
        input.readLong());
  }

  void encode(ByteBuf output) {
    output.writeLong(attemptId).writeInt(workerIndex);
    output.writeLong(cpuNanos).writeLong(scannedRowCount).writeLong(reusedRowCount);
    output.writeLong(cacheHitCount).writeLong(cacheLoadCount).writeLong(memoryBytes);
  }
}
