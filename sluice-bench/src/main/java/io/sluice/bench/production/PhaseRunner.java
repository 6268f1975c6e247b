package io.sluice.bench.production;

import io.sluice.bench.load.LoadSummary;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Runs a load command of {@code bench} as a process, and samples the engine meanwhile. */
public record PhaseRunner(Path outputDirectory, CoreRange engineCores, List<String> commonOptions) {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  public PhaseResult runPhase(
      String name, @Nullable ReleaseCluster cluster, CoreRange clientCores, String... arguments)
      throws IOException, InterruptedException {
    IO.println("\nPhase " + name);
    Path summaryFile = outputDirectory.resolve(name + ".json");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-cp", System.getProperty("java.class.path"), "io.sluice.bench.BenchMain", "bench"));
    command.addAll(List.of(arguments));
    command.addAll(commonOptions);
    command.add("--summary-file=" + summaryFile);

    // System.nanoTime has one origin in all processes of a Linux machine.
    NavigableMap<Long, ResourceUsage> samples = new TreeMap<>();
    samples.put(System.nanoTime(), ResourceUsage.readCounters(cluster, engineCores));
    Process process = clientCores.createProcess(command).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy, "stop-load"));
    boolean hasExited;
    do {
      hasExited = process.waitFor(SAMPLE_INTERVAL);
      samples.put(System.nanoTime(), ResourceUsage.readCounters(cluster, engineCores));
    } while (!hasExited);
    if (!Files.exists(summaryFile)) {
      throw new IOException(
          "phase=%s ended without figures: exit_status=%d".formatted(name, process.exitValue()));
    }
    LoadSummary load = JsonMapper.shared().readValue(summaryFile, LoadSummary.class);
    ResourceUsage start =
        Objects.requireNonNull(samples.floorEntry(load.window().startNanos())).getValue();
    ResourceUsage end =
        Objects.requireNonNullElse(
                samples.ceilingEntry(load.window().endNanos()), samples.lastEntry())
            .getValue();
    return new PhaseResult(name, load, end.subtractUsage(start), process.exitValue() == 0);
  }
}
