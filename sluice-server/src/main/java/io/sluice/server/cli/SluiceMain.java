package io.sluice.server.cli;

import static java.util.Objects.requireNonNull;

import io.sluice.server.config.ByteSize;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.Durations;
import io.sluice.server.config.OptionSources;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/sluice}. */
@Command(
    name = "sluice",
    description = "A distributed SQL engine for multi-tenant dashboards over Parquet.",
    versionProvider = SluiceMain.VersionProvider.class,
    footer = {
      "  demo      Runs sample queries on a temporary cluster.",
      "  bench     Generates a workload's data and measures an engine."
    },
    subcommands = {
      NodeCommand.class,
      ClusterCommand.class,
      QueryCommand.class,
      IndexCommand.class,
      TableCommand.class,
      SecurityCommand.class,
      AotCacheCommand.class
    })
public final class SluiceMain {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Prints this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Prints the release's version.")
  boolean isVersionRequested;

  /** Reads the version from the manifest of this class's jar. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Sluice " + SluiceMain.class.getPackage().getImplementationVersion()};
    }
  }

  private SluiceMain() {}

  public static void main(String[] arguments) {
    System.exit(
        createCommandLine(System.getenv())
            .setOut(CheckedOutputStream.createWriter(new FileOutputStream(FileDescriptor.out)))
            .execute(arguments));
  }

  /** Creates the command line, which takes options that no flag sets from {@code environment}. */
  public static CommandLine createCommandLine(Map<String, String> environment) {
    CommandLine commandLine = new CommandLine(new SluiceMain());
    // SQL may begin with a comment, which looks like an option.
    requireNonNull(commandLine.getSubcommands().get("query"))
        .setUnmatchedOptionsArePositionalParams(true);
    return commandLine
        .registerConverter(ByteSize.class, createConverter(ByteSize::parseSize))
        .registerConverter(Duration.class, createConverter(Durations::parseDuration))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setDefaultValueProvider(new OptionSources(commandLine.getCommandSpec(), environment))
        .setParameterExceptionHandler((exception, _) -> {
          CommandLine command = exception.getCommandLine();
          command.getErr().println("sluice: " + exception.getMessage());
          command
              .getErr()
              .printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
          return 1;
        })
        .setExecutionExceptionHandler((exception, command, _) -> {
          String message =
              switch (exception) {
                case ConfigurationException e -> e.getMessage();
                case IOException e -> "I/O error: " + e;
                case UncheckedIOException e -> "I/O error: " + e.getCause();
                default -> throw exception;
              };
          command.getErr().println("sluice: " + message);
          return 1;
        });
  }

  private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    };
  }
}
