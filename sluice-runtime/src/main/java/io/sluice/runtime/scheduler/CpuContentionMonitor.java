package io.sluice.runtime.scheduler;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that other programs keep this process's cores busy. A background thread would then hold
 * its task for seconds at a time, so that must be known before it takes one.
 *
 * <p>The compute threads of all nodes have a positive nice value, whose CPU time Linux accounts
 * apart. Plain user time is thus that of other programs, and of compiler, collector and network
 * threads.
 */
final class CpuContentionMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuContentionMonitor.class);
  private static final Path STATISTICS_FILE = Path.of("/proc/stat");
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  /** A busy program gets more than this of a core that it shares with a foreground thread. */
  private static final double MIN_USER_SHARE = 0.45;

  private static final double MAX_IDLE_SHARE = 0.1;

  private final Thread sampler =
      Thread.ofPlatform().name("sluice-cpu-monitor").daemon().unstarted(this::sampleTimes);
  private volatile boolean isContended;

  /** Cumulative clock ticks of a set of cores. */
  record CpuTimes(long userTicks, long idleTicks, long totalTicks) {
    /** Sums the lines of {@code cores} among the {@code lines} of {@code /proc/stat}. */
    static CpuTimes parseTimes(List<String> lines, BitSet cores) {
      long userTicks = 0;
      long idleTicks = 0;
      long otherTicks = 0;
      for (String line : lines) {
        if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
          // The fields are the core, and its user, nice, system, idle and iowait time.
          String[] fields = line.substring("cpu".length()).split(" ", -1);
          if (cores.get(Integer.parseInt(fields[0]))) {
            userTicks += Long.parseLong(fields[1]);
            otherTicks += Long.parseLong(fields[2]) + Long.parseLong(fields[3]);
            idleTicks += Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
          }
        }
      }
      return new CpuTimes(userTicks, idleTicks, userTicks + idleTicks + otherTicks);
    }

    boolean showsContentionSince(CpuTimes previous) {
      long elapsedTicks = totalTicks - previous.totalTicks;
      return userTicks - previous.userTicks > MIN_USER_SHARE * elapsedTicks
          && idleTicks - previous.idleTicks < MAX_IDLE_SHARE * elapsedTicks;
    }
  }

  /** Starts to sample, if background threads have idle priority. */
  void startSampling() {
    if (KernelScheduling.usesIdlePriority()) {
      sampler.start();
    }
  }

  /** Returns whether the cores were contended during the last interval. */
  boolean isContended() {
    return isContended;
  }

  @Override
  public void close() {
    sampler.interrupt();
  }

  private void sampleTimes() {
    BitSet cores = KernelScheduling.getAllowedCores();
    try {
      CpuTimes previous = CpuTimes.parseTimes(Files.readAllLines(STATISTICS_FILE), cores);
      while (true) {
        Thread.sleep(SAMPLE_INTERVAL);
        CpuTimes current = CpuTimes.parseTimes(Files.readAllLines(STATISTICS_FILE), cores);
        isContended = current.showsContentionSince(previous);
        previous = current;
      }
    } catch (IOException | InterruptedException reason) {
      LOGGER.debug("Stopped sampling file={}", STATISTICS_FILE, reason);
      isContended = false;
    }
  }
}
