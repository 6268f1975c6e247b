package io.sluice.server.launcher;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.config.OptionSources;
import io.sluice.server.node.SluiceNode;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The process of one node of a local cluster, tracked through a pid file. */
public final class NodeProcess {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  /** Set by {@code bin/sluice} when it has given this process a session for all of its nodes. */
  private static final String OWN_SESSION_PROPERTY = "sluice.session.own";

  private static final String MARKER_PREFIX = "-Dsluice.pid.file=";

  /** Runs its arguments after a line of input, and exits if its parent ends before sending one. */
  private static final List<String> START_GATE =
      List.of("/bin/sh", "-c", "read -r line && exec \"$@\" </dev/null", "sh");

  /** A second JVM with such an option would take a port, a file or the heap of the running node. */
  private static final Pattern SHARED_RESOURCE_OPTION =
      Pattern.compile(
          "^(@|-agent|-javaagent|-Xrun|-Xlog|-Dcom\\.sun\\.management|-XX:(\\+AlwaysPreTouch|.*(Flight|Log|Dump|Archive.*Exit|AOT.*Output|Flags=|VMOptionsFile)))");

  private final NodeDefinition definition;
  private final Path directory;

  /** The process that {@link #findProcess} has found without the pid file, or 0. */
  private volatile long unrecordedPid;

  NodeProcess(NodeDefinition definition, Path directory) {
    this.definition = definition;
    this.directory = directory;
  }

  public NodeDefinition getDefinition() {
    return definition;
  }

  /** Returns a file of the node's state directory. */
  Path resolveFile(String name) {
    return directory.resolve(name);
  }

  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  /** Returns the id of the process that was started last, which may have exited, or 0. */
  public long readPid() {
    try {
      return Long.parseLong(Files.readString(getPidFile()).strip());
    } catch (NoSuchFileException | NumberFormatException _) {
      // A power loss can leave an empty file.
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the running process. An unrelated process that reuses the pid is not returned. */
  public Optional<ProcessHandle> findProcess() {
    long pid = readPid();
    if (pid != 0 && readArguments(pid).anyMatch(this::isMarker)) {
      unrecordedPid = 0;
      return ProcessHandle.of(pid);
    }
    // The directory may have been renamed, or its files restored from a backup.
    Optional<ProcessHandle> process =
        ProcessHandle.allProcesses()
            .filter(each -> isNodeWithThisLog(each) || isNodeWithThisPath(each))
            .findAny();
    process.ifPresent(handle -> unrecordedPid = handle.pid());
    return process;
  }

  private boolean isNodeWithThisLog(ProcessHandle process) {
    return isSameFile(Path.of("/proc/" + process.pid() + "/fd/1"), getLogFile())
        && readArguments(process.pid()).anyMatch(argument -> argument.startsWith(MARKER_PREFIX));
  }

  /** The path alone does not suffice: another cluster may have been started at the same one. */
  private boolean isNodeWithThisPath(ProcessHandle process) {
    return readArguments(process.pid()).anyMatch(definition::isClusterId)
        && readArguments(process.pid()).anyMatch(this::isMarker);
  }

  /** Compares files and not their paths, because a symbolic link gives a directory several. */
  private boolean isMarker(String argument) {
    return argument.startsWith(MARKER_PREFIX)
        && isSameFile(Path.of(argument.substring(MARKER_PREFIX.length())), getPidFile());
  }

  private static boolean isSameFile(Path first, Path second) {
    try {
      return Files.isSameFile(first, second);
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Throws if a new process would lack its working directory, space or an environment variable, or
   * would reject the configuration of the running one.
   */
  void checkStartable(Duration timeout) throws IOException, InterruptedException {
    if (!Files.isDirectory(Path.of(definition.workingDirectory()))) {
      throw new ConfigurationException(
          "node %s needs working_directory=%s, in which the cluster was started; create it again"
              .formatted(definition.nodeId(), definition.workingDirectory()));
    }
    Files.createDirectories(directory);
    writePid(readPid());
    Optional<ProcessHandle> process = findProcess();
    checkEnvironment(process.map(NodeProcess::readVariableNames).orElse(List.of()));
    if (process.isPresent()) {
      checkJvmOptions(timeout);
      checkConfiguration(timeout);
      checkReloadedConfiguration();
    }
  }

  /** {@code runningNames} stands in for the names that an earlier release has not recorded. */
  private void checkEnvironment(List<String> runningNames) {
    List<String> missingNames =
        new ArrayList<>(
            Objects.requireNonNullElseGet(
                definition.requiredVariableNames(),
                () ->
                    StorageEnvironment.selectRequiredNames(runningNames, definition.arguments())));
    missingNames.removeAll(StorageEnvironment.listDefinedNames(System.getenv()));
    if (!missingNames.isEmpty()) {
      throw new ConfigurationException(
          "node %s is not restarted: it was started with environment variables that are not set: %s"
              .formatted(definition.nodeId(), String.join(", ", missingNames)));
    }
  }

  /** Returns the names of the environment variables of {@code process} that are not empty. */
  private static List<String> readVariableNames(ProcessHandle process) {
    return Arrays.stream(readProcFile(process.pid(), "environ").split("\0"))
        .map(variable -> variable.split("=", 2))
        .filter(parts -> parts.length == 2 && !parts[1].isEmpty())
        .map(parts -> parts[0])
        .toList();
  }

  /** A start binds the views without an earlier version, and so accepts what a reload refuses. */
  private void checkReloadedConfiguration() {
    List<String> parts =
        NodeHealth.fetchHealth(definition)
            .map(NodeHealth::listRefusedConfigParts)
            .orElse(List.of());
    if (!parts.isEmpty()) {
      throw new ConfigurationException(
          "node %s is not restarted: it has refused the current files of parts=%s; see system.configuration"
              .formatted(definition.nodeId(), parts));
    }
  }

  /** Throws if the JVM rejects the node's options. */
  void checkJvmOptions(Duration timeout) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(JvmOptions.getJavaExecutable()));
    command.addAll(omitSharedOptions(definition.jvmOptions()));
    command.add("-version");
    runCheck(
        new ProcessBuilder(command).directory(new File(definition.workingDirectory())), timeout);
  }

  private static List<String> omitSharedOptions(List<String> options) {
    return options.stream().filter(SHARED_RESOURCE_OPTION.asPredicate().negate()).toList();
  }

  /** Returns the node's {@code -D} options, also those in argument files. */
  private List<String> listSystemProperties() throws IOException {
    Path workingDirectory = Path.of(definition.workingDirectory());
    List<String> options = new ArrayList<>();
    for (String option : definition.jvmOptions()) {
      if (option.startsWith("@")) {
        options.addAll(ArgumentFile.readArguments(workingDirectory.resolve(option.substring(1))));
      } else if (option.startsWith("-XX:VMOptionsFile=")) {
        options.addAll(
            ArgumentFile.readVmOptions(workingDirectory.resolve(option.split("=", 2)[1])));
      } else {
        options.add(option);
      }
    }
    return options.stream().filter(option -> option.startsWith("-D")).toList();
  }

  /**
   * Has the node's own release validate its options and files, in a small JVM. That has the node's
   * system properties, which can name a trust store, a proxy or credentials.
   */
  private void checkConfiguration(Duration timeout) throws IOException, InterruptedException {
    // Every user can read a command line, but only its owner this file.
    Path propertyFile = Files.createTempFile(directory, "check", ".args");
    try {
      ArgumentFile.writeArguments(propertyFile, omitSharedOptions(listSystemProperties()));
      runConfigurationCheck(propertyFile, timeout);
    } finally {
      Files.deleteIfExists(propertyFile);
    }
  }

  private void runConfigurationCheck(Path propertyFile, Duration timeout)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of(JvmOptions.getJavaExecutable(), "@" + propertyFile));
    Collections.addAll(
        command,
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-XX:-UsePerfData",
        "-Xmx1g",
        JvmOptions.STACK_SIZE_OPTION,
        "--add-modules=jdk.incubator.vector",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-D" + NodeOptions.CHECK_FILES_PROPERTY + "=true",
        "-cp",
        definition.findClassPath());
    ProcessBuilder builder = createProcessBuilder(command);
    builder.command().add("--print-jvm-options");
    runCheck(builder, timeout);
  }

  private void runCheck(ProcessBuilder builder, Duration timeout)
      throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    try {
      // The process would block on a full pipe.
      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(
              () ->
                  process
                      .inputReader(StandardCharsets.UTF_8)
                      .lines()
                      .collect(Collectors.joining("\n")),
              Thread::startVirtualThread);
      if (!process.waitFor(timeout)) {
        throw new ConfigurationException(
            "node %s is not restarted: its configuration has not loaded after %d s"
                .formatted(definition.nodeId(), timeout.toSeconds()));
      }
      if (process.exitValue() != 0) {
        throw new ConfigurationException(
            "node %s is not restarted: it would fail to start:%n%s"
                .formatted(definition.nodeId(), output.join().strip()));
      }
    } finally {
      process.destroyForcibly();
    }
  }

  /**
   * Returns whether a process of another start uses the node's directory and answers at its port.
   */
  boolean hasUnrecordedProcess() {
    return ProcessHandle.allProcesses()
            .anyMatch(process -> readArguments(process.pid()).anyMatch(this::isMarker))
        && NodeHealth.fetchFromPort(definition).isPresent();
  }

  /** Returns whether the node runs, and drains for a step of a roll or an upgrade. */
  boolean isBeingReplaced() {
    return findProcess().isPresent()
        && Files.exists(resolveFile(SluiceNode.ROLLING_FILE_NAME))
        && NodeHealth.fetchHealth(definition).filter(NodeHealth::isReady).isEmpty();
  }

  /** Creates or deletes the file that makes the node end its drain, if the directory permits it. */
  void setDrainAborted(boolean isAborted) {
    Path file = directory.resolve(SluiceNode.ABORT_DRAIN_FILE_NAME);
    try {
      if (isAborted) {
        Files.createFile(file);
      } else {
        Files.deleteIfExists(file);
      }
    } catch (IOException _) {
      // SIGKILL ends a node that keeps draining, and a starting node deletes the file.
    }
  }

  /** Returns whether the process is stopped by a signal. */
  boolean isPaused() {
    return readProcFile("status").contains("State:\tT");
  }

  /** Returns whether the process has lost its address space but may still hold its ports. */
  boolean isExiting() {
    String status = readProcFile("status");
    boolean isReapable = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    return status.startsWith("Name:\tjava\n") && !isReapable && readProcFile("cmdline").isEmpty();
  }

  private static Stream<String> readArguments(long pid) {
    return Arrays.stream(readProcFile(pid, "cmdline").split("\0"));
  }

  private String readProcFile(String name) {
    return readProcFile(unrecordedPid != 0 ? unrecordedPid : readPid(), name);
  }

  private static String readProcFile(long pid, String name) {
    try {
      return new String(
          Files.readAllBytes(Path.of("/proc", Long.toString(pid), name)), StandardCharsets.UTF_8);
    } catch (IOException _) {
      return "";
    }
  }

  /**
   * Starts the node outside the terminal's session, so that it outlives the terminal. It runs only
   * once its pid file exists.
   */
  Process startProcess() throws IOException {
    Files.createDirectories(directory);
    List<String> command = new ArrayList<>(START_GATE);
    if (!Boolean.getBoolean(OWN_SESSION_PROPERTY) && Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    command.addAll(definition.commandPrefix());
    command.add(JvmOptions.getJavaExecutable());
    command.add(MARKER_PREFIX + getPidFile());
    command.addAll(definition.jvmOptions());
    ProcessBuilder builder =
        createProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    // glibc otherwise creates up to eight arenas per core, each of which keeps freed memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    try (OutputStream gate = process.getOutputStream()) {
      writePid(process.pid());
      gate.write('\n');
    }
    return process;
  }

  /** Returns a builder of {@code sluice node}. {@code javaCommand} precedes the main class. */
  private ProcessBuilder createProcessBuilder(List<String> javaCommand) {
    List<String> command = new ArrayList<>(javaCommand);
    command.addAll(List.of("io.sluice.server.cli.SluiceMain", "node"));
    command.addAll(definition.arguments());
    command.add("--state-directory=" + directory);
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(new File(definition.workingDirectory()));
    // The arguments hold every option, so that a restart does not depend on the environment.
    builder.environment().keySet().removeIf(n -> n.startsWith(OptionSources.ENVIRONMENT_PREFIX));
    return builder;
  }

  private void writePid(long pid) throws IOException {
    // A concurrent reader must not see an empty file.
    Path partialFile = Files.writeString(directory.resolve("pid.partial"), pid + "\n");
    Files.move(partialFile, getPidFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the last lines of the node's log. */
  String readLogTail() throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }
}
