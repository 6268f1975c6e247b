package io.sluice.bench.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures a JVM on this Linux machine from outside. */
public record ProcessProbe(ProcessHandle process) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");

  /** The collector leaves some dead objects in place as fillers. */
  private static final Pattern HISTOGRAM_FILLER =
      Pattern.compile("(\\d+)\\s+\\S*jdk\\.internal\\.vm\\.Filler");

  /** Returns the kernel's high-water mark of resident memory. */
  public long readPeakResidentBytes() throws IOException {
    return readProcessNumber("status", "VmHWM:\\s+(\\d+) kB") << 10;
  }

  public long readResidentBytes() throws IOException {
    return readProcessNumber("status", "VmRSS:\\s+(\\d+) kB") << 10;
  }

  public long readThreadCount() throws IOException {
    return readProcessNumber("status", "Threads:\\s+(\\d+)");
  }

  public double readUptimeSeconds() throws IOException {
    // The start time is the 22nd field, in ticks of 10 ms since the machine's start.
    long startTicks = readProcessNumber("stat", "\\) (?:\\S+ ){19}(\\d+)");
    String uptime = Files.readString(Path.of("/proc/uptime"));
    return Double.parseDouble(uptime.substring(0, uptime.indexOf(' '))) - startTicks / 100.0;
  }

  /** Returns the heap's limit, which is a node's memory cap. */
  public long readMaxHeapBytes() throws IOException {
    return readProcessNumber("cmdline", "-Xmx(\\d+)m") << 20;
  }

  private long readProcessNumber(String fileName, String pattern) throws IOException {
    Path file = Path.of("/proc", Long.toString(process.pid()), fileName);
    Matcher number = Pattern.compile(pattern).matcher(Files.readString(file));
    if (!number.find()) {
      throw new IOException(file + " has no match of " + pattern);
    }
    return Long.parseLong(number.group(1));
  }

  /** Collects garbage, and returns the class histogram of the live objects. */
  public String takeHeapHistogram() throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process command =
        new ProcessBuilder(jcmd, Long.toString(process.pid()), "GC.class_histogram").start();
    return new String(command.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  public long measureLiveHeapBytes() throws IOException {
    String histogram = takeHeapHistogram();
    Matcher total = HISTOGRAM_TOTAL.matcher(histogram);
    if (!total.find()) {
      throw new IOException("jcmd printed no class histogram for pid=" + process.pid());
    }
    return Long.parseLong(total.group(1))
        - HISTOGRAM_FILLER
            .matcher(histogram)
            .results()
            .mapToLong(filler -> Long.parseLong(filler.group(1)))
            .sum();
  }
}
