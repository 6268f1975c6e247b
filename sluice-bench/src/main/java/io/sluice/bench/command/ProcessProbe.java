package io.sluice.bench.command;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures a JVM on this Linux machine from outside. */
record ProcessProbe(ProcessHandle process) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");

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
