package io.sluice.server.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Declares {@code --config}, which {@link io.sluice.server.config.OptionSources} reads. */
final class ConfigFileOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Lines of 'option = value'. Flags and SLUICE_* variables take precedence.")
  @Nullable Path path;
}
