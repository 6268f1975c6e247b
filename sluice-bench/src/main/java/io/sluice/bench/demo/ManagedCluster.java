package io.sluice.bench.demo;

import io.sluice.server.cli.SluiceMain;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeDefinition;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster of real processes that stops when it is closed or this process exits. */
public final class ManagedCluster implements AutoCloseable {
  private final LocalCluster processes;
  private final Thread exitHook = new Thread(this::stopProcesses, "stop-cluster");
  private boolean isManaged = true;

  private ManagedCluster(Path stateDirectory) {
    processes = new LocalCluster(stateDirectory);
    processes.checkNotRunning();
    Runtime.getRuntime().addShutdownHook(exitHook);
  }

  /** Runs {@code cluster start} with {@code options}, on free ports unless they name others. */
  public static ManagedCluster startCluster(Path stateDirectory, String... options)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("cluster", "start", "--pg-port=0", "--http-port=0"));
    arguments.add("--state-directory=" + stateDirectory);
    arguments.addAll(List.of(options));
    ManagedCluster cluster = new ManagedCluster(stateDirectory);
    StringWriter messages = new StringWriter();
    int exitStatus =
        SluiceMain.createCommandLine(Map.of())
            .setOut(new PrintWriter(messages))
            .setErr(new PrintWriter(messages))
            .execute(arguments.toArray(String[]::new));
    if (exitStatus != 0) {
      cluster.close();
      throw new IOException(messages.toString().strip());
    }
    return cluster;
  }

  public LocalCluster getProcesses() {
    return processes;
  }

  public NodeDefinition getFirstCoordinator() {
    return processes.listNodes().getFirst().getDefinition();
  }

  public String getJdbcUrl() {
    NodeDefinition node = getFirstCoordinator();
    return "jdbc:postgresql://%s:%d/sluice".formatted(node.host(), node.pgPort());
  }

  public String getHttpUrl() {
    NodeDefinition node = getFirstCoordinator();
    return "http://%s:%d".formatted(node.host(), node.httpPort());
  }

  /** Lets the processes outlive this object and this process. */
  public void keepRunning() {
    isManaged = false;
    Runtime.getRuntime().removeShutdownHook(exitHook);
  }

  @Override
  public void close() {
    if (isManaged) {
      keepRunning();
      stopProcesses();
    }
  }

  private void stopProcesses() {
    try {
      processes.stopCluster();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
