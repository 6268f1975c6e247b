package io.sluice.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.execution.result.ResultChunk;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ResultSpoolTest {
  @Test
  void reusesWhatTheClientHasRead() {
    SimulatedNode node = new Simulation(1).startNode(new NodeAddress("node", 1), 1);
    SpoolSpace space =
        new SpoolSpace(new SpillSpace(node.getDisk(), node.getIoExecutor(), 80_000), Runnable::run);
    List<Throwable> failures = new ArrayList<>();
    ResultSpool spool = new ResultSpool(space, new Mailbox(failures::add), node);
    Queue<byte[]> expected = new ArrayDeque<>();
    Random random = new Random(1);
    for (int step = 0; step < 2000; step++) {
      // The array is longer than its chunk.
      byte[] data = new byte[1000];
      random.nextBytes(data);
      int length = 1 + random.nextInt(data.length);
      int previousCount = expected.size();
      spool.startWrite(
          new ResultChunk(data, length, 1, 0), _ -> expected.add(Arrays.copyOf(data, length)));
      if (expected.size() == previousCount) {
        assertThat(expected.stream().mapToInt(bytes -> bytes.length).sum()).isGreaterThan(7000);
        spool.startRead(
            chunk -> assertThat(chunk.data()).isEqualTo(expected.remove()), failures::add);
      }
    }
    spool.closeSpool();
    assertThat(failures).isEmpty();
    assertThat(space.getUsedBytes()).isZero();
  }

  @Test
  void endsEachWaitForBlockedDisk() {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.startNode(new NodeAddress("node", 1), 1);
    Queue<Runnable> operations = new ArrayDeque<>();
    SpoolSpace space =
        new SpoolSpace(
            new SpillSpace(node.getDisk(), node.getIoExecutor(), 80_000), operations::add);
    List<Object> outcomes = new ArrayList<>();
    ResultSpool spool = new ResultSpool(space, new Mailbox(outcomes::add), node);
    ResultChunk chunk = new ResultChunk(new byte[100], 100, 1, 0);
    spool.startWrite(chunk, outcomes::add);
    operations.remove().run();

    spool.startWrite(chunk, outcomes::add);
    simulation.runFor(Duration.ofSeconds(16));
    assertThat(outcomes).containsExactly(true, false);
    assertThat(spool.getReadableLength()).isEqualTo(100);

    spool.startRead(outcomes::add, error -> outcomes.add(error.getSqlState()));
    simulation.runFor(Duration.ofSeconds(16));
    spool.closeSpool();
    while (!operations.isEmpty()) {
      operations.remove().run();
    }
    assertThat(outcomes).containsExactly(true, false, SqlState.IO_ERROR);
    assertThat(space.getUsedBytes()).isZero();
  }
}
