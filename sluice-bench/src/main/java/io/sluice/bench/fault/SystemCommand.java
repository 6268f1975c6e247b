package io.sluice.bench.fault;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs the short system commands that set up and inject faults. */
final class SystemCommand {
  private SystemCommand() {}

  /** Runs {@code command} with {@code input} as its standard input, and throws if it fails. */
  static void runCommand(List<String> command, String input)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(StandardCharsets.UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "command=%s with input=%s failed: %s".formatted(command, input, output));
    }
  }
}
