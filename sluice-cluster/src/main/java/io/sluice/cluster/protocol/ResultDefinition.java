package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.execution.operator.VirtualTableRows;
import io.sluice.execution.result.ResultFormat;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import io.sluice.runtime.memory.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What only the first worker of an attempt needs.
 *
 * @param deliveredPrefix what the client has from earlier attempts; the worker verifies and skips
 *     it
 * @param virtualRows the encoded batches of each virtual table of the plan, by name
 */
public record ResultDefinition(
    ResultFormat format, ResultTotals deliveredPrefix, Map<String, List<byte[]>> virtualRows) {
  /** Encodes a batch for {@link #virtualRows}. */
  public static byte[] encodeBatch(Batch batch) {
    ByteBuffer buffer = ByteBuffer.allocate(BatchCodec.getEncodedBytes(batch));
    BatchCodec.encodeBatch(batch, buffer);
    return buffer.array();
  }

  /** Returns the size of the batches in {@code virtualRows}. */
  public static long countRowBytes(Map<String, List<byte[]>> virtualRows) {
    long byteCount = 0;
    for (List<byte[]> batches : virtualRows.values()) {
      byteCount += batches.stream().mapToLong(batch -> batch.length).sum();
    }
    return byteCount;
  }

  /** Returns the rows of the virtual scans of {@code plan}, reserved in {@code memory}. */
  public VirtualTableRows decodeVirtualRows(QueryPlan plan, MemoryAccount memory) {
    Map<String, List<Batch>> tables = new HashMap<>();
    for (Stage stage : plan.stages()) {
      for (PlanNode.VirtualScan scan : stage.listNodes(PlanNode.VirtualScan.class)) {
        tables.computeIfAbsent(
            scan.tableName(),
            name ->
                Objects.requireNonNull(virtualRows.get(name), name).stream()
                    .map(batch -> decodeBatch(batch, scan, memory))
                    .toList());
      }
    }
    return name -> Objects.requireNonNull(tables.get(name), name);
  }

  private static Batch decodeBatch(
      byte[] encoded, PlanNode.VirtualScan scan, MemoryAccount memory) {
    Batch batch = BatchCodec.decodeBatch(ByteBuffer.wrap(encoded), scan.getOutputTypes());
    memory.reserve(batch.getRetainedBytes());
    return batch;
  }

  static ResultDefinition decode(ByteBuf input) {
    ResultFormat format = ResultFormat.decode(input);
    ResultTotals deliveredPrefix = ResultTotals.decode(input);
    Map<String, List<byte[]>> virtualRows = new HashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      virtualRows.put(
          WirePrimitives.readText(input),
          WirePrimitives.readList(input, () -> WirePrimitives.readBytes(input)));
    }
    return new ResultDefinition(format, deliveredPrefix, virtualRows);
  }

  void encode(ByteBuf output) {
    format.encode(output);
    deliveredPrefix.encode(output);
    output.writeInt(virtualRows.size());
    output.ensureWritable(Math.toIntExact(countRowBytes(virtualRows)));
    virtualRows.forEach((tableName, batches) -> {
      WirePrimitives.writeText(output, tableName);
      WirePrimitives.writeList(output, batches, batch -> WirePrimitives.writeBytes(output, batch));
    });
  }
}
