package io.sluice.server.node;

import io.sluice.runtime.scheduler.KernelScheduling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JVM's compiler and concurrent collector threads, which have no Java API. */
public final class JvmThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(JvmThreads.class);
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
  private static final Pattern NAME_PREFIX =
      Pattern.compile("C[12] Compiler|ZWorker|ZDirector|ZDriver");

  private JvmThreads() {}

  /**
   * Keeps these threads from preempting a light query when they wake. Those that they start later
   * inherit this.
   */
  public static void disableWakeUpPreemption() {
    try (Stream<Path> directories = Files.list(THREADS_DIRECTORY)) {
      directories
          .filter(JvmThreads::isJvmThread)
          .mapToLong(directory -> Long.parseLong(String.valueOf(directory.getFileName())))
          .forEach(KernelScheduling::requestBatchPolicy);
    } catch (IOException exception) {
      LOGGER.debug("Cannot list directory={}", THREADS_DIRECTORY, exception);
    }
  }

  private static boolean isJvmThread(Path directory) {
    try {
      return NAME_PREFIX.matcher(Files.readString(directory.resolve("comm"))).lookingAt();
    } catch (IOException _) {
      // The thread has ended.
      return false;
    }
  }
}
