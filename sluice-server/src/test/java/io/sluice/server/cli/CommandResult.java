package io.sluice.server.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;

/** The outcome of one {@code sluice} command, run in the test's process. */
public record CommandResult(int exitStatus, String output, String errorOutput) {
  public static CommandResult runCommand(String... arguments) {
    return runCommand(Map.of(), arguments);
  }

  public static CommandResult runCommand(Map<String, String> environment, String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitStatus =
        SluiceMain.createCommandLine(environment)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments);
    return new CommandResult(exitStatus, output.toString(), errorOutput.toString());
  }
}
