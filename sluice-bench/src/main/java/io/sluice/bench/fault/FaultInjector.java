package io.sluice.bench.fault;

import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Applies faults to the processes of a local cluster, one at a time. */
public final class FaultInjector {
  private final LocalCluster cluster;
  private final Duration maxOutage;
  private final RandomGenerator random;

  public FaultInjector(LocalCluster cluster, Duration maxOutage, RandomGenerator random) {
    this.cluster = cluster;
    this.maxOutage = maxOutage;
    this.random = random;
  }

  /** Returns once {@code node} runs again. */
  public void injectFault(Fault fault, NodeProcess node) throws IOException, InterruptedException {
    String nodeId = node.getDefinition().nodeId();
    ProcessHandle process =
        node.findProcess()
            .orElseThrow(() -> new IOException("node " + nodeId + " exited without a fault"));
    long outageMillis = random.nextLong(maxOutage.toMillis() + 1);
    if (fault == Fault.PAUSE) {
      sendSignal("STOP", process);
      try {
        Thread.sleep(outageMillis);
      } finally {
        sendSignal("CONT", process);
      }
      return;
    }
    if (fault != Fault.RESTART) {
      process.destroyForcibly();
      Thread.sleep(outageMillis);
      while (node.findProcess().isPresent()) {
        Thread.sleep(10);
      }
    }
    if (fault == Fault.WIPE || fault == Fault.DAMAGE) {
      changeCache(fault, node.getLogFile().resolveSibling("cache"));
    }
    cluster.restartNode(nodeId);
  }

  private void changeCache(Fault fault, Path directory) throws IOException {
    try (Stream<Path> paths = Files.exists(directory) ? Files.walk(directory) : Stream.empty()) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (fault == Fault.WIPE) {
          Files.delete(file);
        } else if (Files.size(file) > 0) {
          invertByte(file, random.nextLong(Files.size(file)));
        }
      }
    }
  }

  private static void invertByte(Path file, long position) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(position);
      int original = content.read();
      content.seek(position);
      content.write(~original);
    }
  }

  private static void sendSignal(String name, ProcessHandle process)
      throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor()
        != 0) {
      throw new IOException("cannot send SIG%s to pid=%d".formatted(name, process.pid()));
    }
  }
}
