package io.sluice.server.node;

import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.EventLoops;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.LiveConfig;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.security.NodeCertificates;
import io.sluice.server.security.SecurityDirectory;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The client ports of a coordinator on free loopback ports, over a scripted query service. */
public final class TestServer implements AutoCloseable {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(1);

  public final ScriptedQueryService service = new ScriptedQueryService();
  public final MemoryPool pool = new MemoryPool(32 << 20);
  private final EventLoops eventLoops = new EventLoops(1);
  private final ClientPorts ports;

  public TestServer(Consumer<NodeOptions> customizer) {
    NodeOptions options = new NodeOptions();
    options.pgPort = 0;
    options.httpPort = 0;
    options.memoryCap = ByteSize.parseSize("256MB");
    customizer.accept(options);
    NodeCertificates certificates =
        options.common.securityDirectory == null
            ? null
            : NodeCertificates.loadCertificates(
                new SecurityDirectory(options.common.securityDirectory));
    ports =
        ClientPorts.openPorts(
            options,
            new LiveConfig(options).users,
            certificates == null ? null : () -> certificates,
            eventLoops,
            pool,
            service,
            service);
  }

  public static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new AssertionError("condition is false after timeout=" + WAIT_TIMEOUT);
      }
      Thread.sleep(5);
    }
  }

  public boolean isIdle() {
    return ports.isIdle();
  }

  public boolean isClientBlocked() {
    return ports.isClientBlocked();
  }

  public long countClientProgress() {
    return ports.countClientProgress();
  }

  public int getPgPort() {
    return ports.getPgPort();
  }

  public int getHttpPort() {
    return ports.getHttpPort();
  }

  public String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + getPgPort() + "/sluice";
  }

  @Override
  public void close() {
    ports.close();
    eventLoops.close();
  }
}
