package io.sluice.bench.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Delays a worker's reads of its disk tier with strace, which slows no other of its threads. */
public final class SlowDisk {
  /** The kernel keeps 15 characters of a thread's name. */
  private static final Pattern THREAD_NAME = Pattern.compile("sluice-(disk-\\d+|heavy-di)\n");

  private SlowDisk() {}

  /** Adds {@code delay} to each read of process {@code pid}, and returns after {@code seconds}. */
  public static void delayReads(long pid, Duration delay, int seconds)
      throws IOException, InterruptedException {
    // timeout exits with status 124 unless strace has failed earlier.
    SystemCommand.runCommand(
        List.of("sh"),
        "timeout %d strace -qq -o /dev/null -e trace=pread64 -e inject=pread64:delay_enter=%dms -p %s; test $? = 124"
            .formatted(seconds, delay.toMillis(), String.join(",", listDiskThreadIds(pid))));
  }

  private static List<String> listDiskThreadIds(long pid) throws IOException {
    List<String> threadIds = new ArrayList<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (THREAD_NAME.matcher(Files.readString(thread.resolve("comm"))).matches()) {
            threadIds.add(thread.getFileName().toString());
          }
        } catch (NoSuchFileException _) {
          // The thread has ended since the listing.
        }
      }
    }
    return threadIds;
  }
}
