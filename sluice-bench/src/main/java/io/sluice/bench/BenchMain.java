package io.sluice.bench;

import io.sluice.bench.command.BenchCommand;
import io.sluice.bench.command.CommandRunner;
import io.sluice.bench.demo.DemoCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Entry point of the commands that need DuckDB on the class path. */
@Command(
    name = "sluice",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {BenchCommand.class, DemoCommand.class})
public final class BenchMain {
  private BenchMain() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  /** Runs one command line and returns its exit status. */
  public static int executeCommand(String... arguments) {
    return CommandRunner.executeCommand(new BenchMain(), arguments);
  }
}
