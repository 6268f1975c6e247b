package io.sluice.bench.command;

import picocli.CommandLine;

/** Runs command lines, and reports their failures without a stack trace. */
public final class CommandRunner {
  private CommandRunner() {}

  /** Runs one command line and returns its exit status. */
  public static int executeCommand(Object command, String... arguments) {
    return new CommandLine(command)
        .setExecutionExceptionHandler((exception, commandLine, _) -> {
          commandLine.getErr().println("error: " + exception);
          return 1;
        })
        .execute(arguments);
  }
}
