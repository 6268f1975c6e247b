package io.sluice.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.execution.spill.SpillSpace;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.stream.StreamService;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;

/** The runtime services of one simulated worker. */
record SimulatedWorker(
    SimulatedNode node,
    MemoryPool pool,
    StreamService streams,
    ExchangeService exchanges,
    SpillSpace spillSpace) {

  static List<SimulatedWorker> startWorkers(
      Simulation simulation, int workerCount, int threadCount, long memoryBytes, int bufferBytes) {
    List<SimulatedWorker> workers = new ArrayList<>();
    for (int index = 0; index < workerCount; index++) {
      SimulatedNode node = simulation.startNode(new NodeAddress("worker", index), threadCount);
      MemoryPool pool = new MemoryPool(memoryBytes);
      StreamService streams = new StreamService(node.getTransport(), node, pool);
      workers.add(
          new SimulatedWorker(
              node,
              pool,
              streams,
              new ExchangeService(streams, pool, bufferBytes),
              new SpillSpace(node.getDisk(), node.getIoExecutor(), Long.MAX_VALUE)));
    }
    return workers;
  }

  NodeAddress getAddress() {
    return streams.getLocalAddress();
  }

  void assertNoLeak() {
    assertThat(pool.getQueryBytes()).as("query bytes on %s", getAddress()).isZero();
    assertThat(streams.getOpenEndCount()).as("open channel ends on %s", getAddress()).isZero();
    assertThat(spillSpace.getUsedBytes()).as("spill bytes on %s", getAddress()).isZero();
    assertThat(node.getDisk().getOpenFileCount()).as("spill files on %s", getAddress()).isZero();
  }
}
