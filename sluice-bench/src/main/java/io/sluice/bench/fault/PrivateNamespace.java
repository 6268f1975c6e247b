package io.sluice.bench.fault;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Runs a command again in a new network namespace. That namespace has no route to the machine's
 * network, and it disappears with the command, along with its devices and rules.
 */
public final class PrivateNamespace {
  private static final String PROPERTY = "sluice.private.namespace";

  private PrivateNamespace() {}

  /** Returns whether {@link #runInside} started this process. */
  public static boolean isInside() {
    return Boolean.getBoolean(PROPERTY);
  }

  /** Returns whether this machine lets the current user create such a namespace. */
  public static boolean isSupported() throws InterruptedException {
    try {
      List<String> command = createPrefix();
      Collections.addAll(command, "ip", "tuntap", "add", "mode", "tun");
      SystemCommand.runCommand(command, "");
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Runs {@code mainClass} with {@code arguments} inside, and returns its exit status. */
  public static int runInside(Class<?> mainClass, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = createPrefix();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    Collections.addAll(
        command,
        "-Dsluice.home=" + System.getProperty("sluice.home", "."),
        "-D" + PROPERTY + "=true",
        "-cp",
        System.getProperty("java.class.path"),
        mainClass.getName());
    command.addAll(arguments);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process.toHandle()::destroy));
    process.getInputStream().transferTo(System.out);
    return process.waitFor();
  }

  private static List<String> createPrefix() throws IOException {
    List<String> command = new ArrayList<>(List.of("unshare", "--net"));
    if (!Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      command.add("--map-root-user");
    }
    return command;
  }
}
