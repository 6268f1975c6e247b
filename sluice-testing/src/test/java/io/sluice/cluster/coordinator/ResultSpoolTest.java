package io.sluice.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.execution.result.ResultChunk;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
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
    ResultSpool spool = new ResultSpool(space, new Mailbox(failures::add));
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
}
