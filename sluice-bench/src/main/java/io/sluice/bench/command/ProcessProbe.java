package io.sluice.bench.command;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures a JVM on this Linux machine from outside. */
record ProcessProbe(ProcessHandle process) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");

  Duration getCpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  /** Counts the threads that Sluice starts. The JVM varies its compiler and collector threads. */
  int countEngineThreads() throws IOException {
    int threadCount = 0;
    try (Stream<Path> tasks = Files.list(Path.of("/proc", Long.toString(process.pid()), "task"))) {
      for (Path task : tasks.toList()) {
        threadCount += Files.readString(task.resolve("comm")).startsWith("sluice") ? 1 : 0;
      }
    }
    return threadCount;
  }

  /** Collects garbage, and returns the class histogram of the live objects. */
  String takeHeapHistogram() throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process command =
        new ProcessBuilder(jcmd, Long.toString(process.pid()), "GC.class_histogram").start();
    return new String(command.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  long measureLiveHeapBytes() throws IOException {
    Matcher total = HISTOGRAM_TOTAL.matcher(takeHeapHistogram());
    if (!total.find()) {
      throw new IOException("jcmd printed no class histogram for pid=" + process.pid());
    }
    return Long.parseLong(total.group(1));
  }
}
