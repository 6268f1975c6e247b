package io.sluice.cluster.protocol;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.exchange.HashShares;
import io.sluice.execution.exchange.ScanPlacement;
import io.sluice.runtime.memory.HeapRegions;
import io.sluice.runtime.transport.NodeAddress;
import java.util.List;

/**
 * What all workers of an attempt share.
 *
 * @param tenant the tenant to which the work is charged
 * @param workers the first one runs the stages that have one partition
 * @param partitionCount the partitions of each parallel stage
 * @param scans by scan id; empty for a single instance
 * @param initialCpuNanos the CPU time that sets the priority at which the attempt starts
 * @param priorSeconds the age of the query, up to 127, if it has had an attempt before, else 0
 * @param isLight whether the attempt reads one tenant, and is predicted to take under a core-second
 */
public record AttemptDefinition(
    long attemptId,
    SharedPlan plan,
    List<Value> parameters,
    FormatSettings formatSettings,
    String tenant,
    List<NodeAddress> workers,
    int partitionCount,
    int maxReaderCount,
    HashShares hashShares,
    List<ScanPlacement> scans,
    long initialCpuNanos,
    byte priorSeconds,
    boolean isLight,
    boolean isProfiled,
    boolean reusesPartialResults) {
  /** Returns the bytes of the parameters that are not of a fixed size. */
  public long countParameterBytes() {
    return countValueBytes(parameters);
  }

  public static long countValueBytes(List<Value> values) {
    long byteCount = 0;
    for (Value value : values) {
      byteCount +=
          value instanceof Value.Bytes(byte[] bytes) ? HeapRegions.measureArray(bytes.length) : 0;
    }
    return byteCount;
  }
}
