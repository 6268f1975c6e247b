package io.sluice.server.launcher;

import io.sluice.server.config.ByteSize;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The JDK's ahead-of-time cache of a build's parsed classes. Nodes that map it start faster and
 * share those pages (journal/jvm-options.md).
 */
public final class AotCache {
  private static final ByteSize TRAINING_CAP = new ByteSize(512 * ByteSize.MEBIBYTE);

  private AotCache() {}

  /** Returns the options that make a node use the cache, if it exists. */
  static List<String> listJvmOptions() {
    String buildDirectory = System.getProperty(JvmOptions.BUILD_PROPERTY);
    if (buildDirectory == null) {
      return List.of();
    }
    Path file = getFile(buildDirectory);
    return Files.exists(file) ? List.of("-XX:AOTCache=" + file) : List.of();
  }

  /** Returns whether the build has no cache that this JDK accepts, and one can be written. */
  public static boolean isMissing() throws IOException, InterruptedException {
    String buildDirectory = System.getProperty(JvmOptions.BUILD_PROPERTY);
    return buildDirectory != null
        && Files.isWritable(Path.of(buildDirectory))
        && !(Files.exists(getFile(buildDirectory)) && isAcceptedByJvm());
  }

  /** The JVM rejects a cache of other jars, such as those before an upgrade in place. */
  private static boolean isAcceptedByJvm() throws IOException, InterruptedException {
    List<String> command = createJavaCommand();
    Collections.addAll(command, "-XX:AOTMode=on", "-version");
    return new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  /** Creates the {@linkplain #isMissing missing} cache from a training run in another process. */
  public static void createCache() throws IOException, InterruptedException {
    Path file = getFile(System.getProperty(JvmOptions.BUILD_PROPERTY));
    Path partialFile = Path.of(file + "." + ProcessHandle.current().pid());
    Path logFile = Path.of(file + ".log");
    // The training run cannot both map a cache and write one.
    Files.deleteIfExists(file);
    List<String> command = createJavaCommand();
    Collections.addAll(
        command,
        "-XX:AOTCacheOutput=" + partialFile,
        // Method profiles do not shorten the warm-up (journal/jvm-options.md).
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:-AOTRecordTraining",
        // A node would load every linked class at its start, and so make the whole cache resident.
        "-XX:-AOTClassLinking",
        "io.sluice.server.cli.TrainingRun");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    if (process.waitFor() != 0 || !Files.exists(partialFile)) {
      Files.deleteIfExists(partialFile);
      throw new ConfigurationException("cannot create the AOT cache; see " + logFile);
    }
    Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    Files.deleteIfExists(logFile);
  }

  private static List<String> createJavaCommand() {
    List<String> command = new ArrayList<>(List.of(JvmOptions.getJavaExecutable()));
    command.addAll(JvmOptions.createOptions(CommonOptions.Profile.STANDARD, TRAINING_CAP, 2, ""));
    return command;
  }

  private static Path getFile(String buildDirectory) {
    return Path.of(buildDirectory, "node-" + Runtime.version() + ".aot");
  }
}
