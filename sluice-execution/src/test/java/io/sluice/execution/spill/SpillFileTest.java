package io.sluice.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.DiskTemporaryStorage;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.TemporaryStorage;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillFileTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.startNode(new NodeAddress("node", 1), 1);
  private final MemoryPool pool = new MemoryPool(64 << 20);
  private final SpillSpace space = new SpillSpace(node.getDisk(), node.getIoExecutor(), 8 << 20);
  private final QueryMemory memory = pool.createQueryMemory();
  private final SpillContext context = space.createContext(memory, null, Long.MAX_VALUE);
  private final AtomicBoolean woken = new AtomicBoolean();
  private final Waker waker = () -> woken.set(true);

  @AfterEach
  void assertNoLeak() {
    simulation.runFor(TIMEOUT);
    assertThat(pool.getUsedBytes()).isZero();
    assertThat(space.getUsedBytes()).isZero();
    assertThat(node.getDisk().getOpenFileCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 512 << 10, 2 << 20})
  void partitionsReturnTheirRowsInOrderWithBoundedMemory(int bufferBytes) {
    int rowCount = 200 * Batch.MAX_ROW_COUNT;
    try (PartitionedSpiller spiller =
        new PartitionedSpiller(context, TYPES, 1, bufferBytes, waker)) {
      for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
        while (!spiller.isWritable()) {
          waitForWakeUp();
        }
        long[] values = LongStream.range(start, start + Batch.MAX_ROW_COUNT).toArray();
        spiller.appendBatch(createBatch(values), values);
      }
      spiller.flushBuffers();
      for (int partition = 0; partition < spiller.getPartitionCount(); partition++) {
        int expectedPartition = partition;
        assertThat(readValues(spiller.getRun(partition)))
            .isEqualTo(
                LongStream.range(0, rowCount)
                    .filter(value ->
                        PartitionedSpiller.computePartition(value, 1, spiller.getPartitionCount())
                            == expectedPartition)
                    .toArray());
      }
    }
    assertThat(pool.getPeakBytes()).isLessThan(Math.max(2 << 20, 2L * bufferBytes));
  }

  @Test
  void runOnARealDiskLeavesNoFile(@TempDir Path directory) {
    SpillSpace diskSpace =
        new SpillSpace(new DiskTemporaryStorage(directory), IoExecutor.DIRECT, Long.MAX_VALUE);
    try (SpillFile file =
        diskSpace.createContext(pool.createQueryMemory(), null, Long.MAX_VALUE).createFile(waker)) {
      SpillRun run = file.createRun(TYPES);
      run.appendBatch(createBatch(1, 2, 3));
      assertThat(readValues(run)).containsExactly(1, 2, 3);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void readerReservesPackedIntegersAtTheirDecodedSize() {
    try (SpillFile file = context.createFile(waker)) {
      SpillRun run = file.createRun(TYPES);
      run.appendBatch(
          createBatch(LongStream.range(0, Batch.MAX_ROW_COUNT).map(row -> row % 2).toArray()));
      try (SpillReader reader = run.openReader(waker)) {
        Batch batch;
        while ((batch = reader.pollBatch()) == null) {
          waitForWakeUp();
        }
        assertThat(memory.getReservedBytes()).isGreaterThanOrEqualTo(batch.getRetainedBytes());
      }
    }
  }

  @Test
  void closeDuringAWriteReleasesEverything() {
    try (SpillFile file = context.createFile(waker)) {
      file.createRun(TYPES).appendBatch(createBatch(1));
    }
  }

  @Test
  void corruptBlockIsAnError() {
    node.getDisk().setCorrupting(true);
    assertFailure(SqlState.DATA_CORRUPTED, context, 1);
  }

  @Test
  void failedWriteIsAnError() {
    node.getDisk().setFull(true);
    assertFailure(SqlState.DISK_FULL, context, 1);
  }

  @Test
  void otherWriteFailureIsAnIoError() {
    TemporaryStorage storage =
        () -> {
          throw new IOException("Input/output error");
        };
    SpillSpace brokenSpace = new SpillSpace(storage, IoExecutor.DIRECT, Long.MAX_VALUE);
    assertFailure(SqlState.IO_ERROR, brokenSpace.createContext(memory, null, Long.MAX_VALUE), 1);
  }

  @Test
  void repeatedValuesAreCompressed() {
    long[] values = new long[Batch.MAX_ROW_COUNT];
    Arrays.setAll(values, index -> index / 100);
    try (SpillFile file = context.createFile(waker)) {
      SpillRun run = file.createRun(TYPES);
      run.appendBatch(createBatch(values));
      assertThat(space.getUsedBytes()).isLessThan(context.getWrittenBytes() / 10);
      assertThat(readValues(run)).isEqualTo(values);
    }
  }

  @Test
  void nodeLimitIsAnError() {
    assertFailure(SqlState.DISK_FULL, context, 600);
  }

  @Test
  void queryLimitIsAnError() {
    assertFailure(
        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
        space.createContext(pool.createQueryMemory(), null, 20_000),
        2);
  }

  private void assertFailure(SqlState expectedState, SpillContext spillContext, int batchCount) {
    try (SpillFile file = spillContext.createFile(waker)) {
      SpillRun run = file.createRun(TYPES);
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < batchCount; index++) {
                  run.appendBatch(
                      createBatch(new Random(index).longs(Batch.MAX_ROW_COUNT).toArray()));
                }
                readValues(run);
              })
          .isInstanceOfSatisfying(
              QueryException.class,
              error -> assertThat(error.getSqlState()).isEqualTo(expectedState));
    }
  }

  private long[] readValues(SpillRun run) {
    LongStream.Builder values = LongStream.builder();
    try (SpillReader reader = run.openReader(waker)) {
      while (!reader.isFinished()) {
        Batch batch = reader.pollBatch();
        if (batch == null) {
          waitForWakeUp();
        } else {
          Arrays.stream(((Int64Vector) batch.getColumn(0)).getValues(), 0, batch.getRowCount())
              .forEach(values);
        }
      }
    }
    return values.build().toArray();
  }

  private void waitForWakeUp() {
    assertThat(simulation.runUntil(() -> woken.getAndSet(false), TIMEOUT)).isTrue();
  }

  private static Batch createBatch(long... values) {
    return new Batch(values.length, new ColumnVector[] {new Int64Vector(values)});
  }
}
