package io.sluice.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.ProcessUsage;
import io.sluice.cluster.protocol.JoinMessage;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.cluster.protocol.ProbeMessage;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SessionManagerTest {
  @Test
  void joinsOnceIfTheCoordinatorAnswersFromItsAdvertisedAddress() {
    Simulation simulation = new Simulation(1);
    NodeAddress resolvedAddress = new NodeAddress("resolved", 1);
    Transport advertised = simulation.startNode(new NodeAddress("advertised", 1), 1).getTransport();
    AtomicLong joinCount = new AtomicLong();
    simulation
        .startNode(resolvedAddress, 1)
        .getTransport()
        .registerHandler(
            JoinMessage.TYPE,
            (sender, join) ->
                advertised.send(
                    sender,
                    new ProbeMessage(
                        joinCount.incrementAndGet(),
                        join.target(),
                        null,
                        0,
                        null,
                        List.of(),
                        false,
                        false)));
    SimulatedNode host = simulation.startNode(new NodeAddress("worker", 1), 1);
    NodeRuntime runtime =
        new NodeRuntime(
            simulation,
            host,
            host.getTransport(),
            new MemoryPool(1 << 20),
            host,
            host,
            host,
            host.getSerialExecutor(),
            () -> List.of(resolvedAddress),
            () -> ProcessUsage.NONE,
            1);
    SessionManager sessions =
        new SessionManager(
            runtime,
            new NodeDescription("worker", "domain", 1, NodeRole.WORKER, 1, 1 << 20, ""),
            null);

    sessions.startJoining();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(sessions.isReady()).isTrue();
    assertThat(joinCount).hasValue(1);
  }
}
