package io.sluice.server.cli;

import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.launcher.ClusterOptions;
import io.sluice.server.launcher.ClusterUpgrade;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeDefinition;
import io.sluice.server.launcher.NodeProcess;
import io.sluice.server.launcher.PortAllocator;
import io.sluice.server.launcher.RollingRestart;
import io.sluice.server.node.SluiceNode;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/** {@code sluice cluster}: manages one process per node on this machine. */
@Command(name = "cluster", description = "Manages a local cluster, one process per node.")
final class ClusterCommand {
  @Spec CommandSpec spec = CommandSpec.create();

  /** The options that identify a cluster. */
  static final class StateOptions {
    private static final Path DEFAULT_DIRECTORY = Path.of(".sluice", "cluster");

    @Mixin ConfigFileOption configFile = new ConfigFileOption();

    @Option(
        names = "--state-directory",
        paramLabel = "DIR",
        description = "Process ids, logs, caches and spill files. Default: .sluice/cluster.")
    Path stateDirectory = DEFAULT_DIRECTORY;

    /**
     * Returns whether the directory defines a cluster, or was chosen and is not a single node's.
     */
    boolean selectsCluster() {
      return !openCluster().listNodes().isEmpty()
          || !(stateDirectory.equals(DEFAULT_DIRECTORY)
              || SluiceNode.isStateDirectory(stateDirectory));
    }

    LocalCluster openCluster() {
      return new LocalCluster(stateDirectory);
    }
  }

  /** The options of the commands that restart all nodes in turn. */
  static final class RollOptions {
    @Option(
        names = "--ready-timeout",
        paramLabel = "DURATION",
        description = "Stops the command if nodes make no progress for this long. Default: 5min.")
    Duration readyTimeout = Duration.ofMinutes(5);
  }

  @Command(name = "start", description = "Starts the nodes and returns once they answer queries.")
  void startCluster(
      @Mixin StateOptions state,
      @Mixin ClusterOptions options,
      @Mixin(name = "common") CommonOptions common)
      throws Exception {
    LocalCluster cluster = state.openCluster();
    cluster.checkNotRunning();
    common.validateOptions();
    common.checkStateDirectory(state.stateDirectory);
    if (common.profile == CommonOptions.Profile.SMALL) {
      AotCacheCommand.createIfMissing(spec.commandLine().getErr());
    }
    List<NodeDefinition> nodes;
    try (PortAllocator ports = new PortAllocator(common.listenAddress)) {
      nodes = options.defineNodes(common, listCommonArguments(), ports);
      cluster.startCluster(nodes);
    }
    PrintWriter output = spec.commandLine().getOut();
    output.printf("Started %d node%s.%n", nodes.size(), nodes.size() == 1 ? "" : "s");
    for (NodeDefinition node : nodes) {
      if (node.role().isCoordinator()) {
        output.printf(
            "%s: psql -h %s -p %d -U sluice sluice    console: %s://%s:%d%n",
            node.nodeId(),
            node.host(),
            node.pgPort(),
            common.securityDirectory == null ? "http" : "https",
            node.host(),
            node.httpPort());
      }
    }
    output.flush();
  }

  /** Returns a flag for each common option that has a value from any source. */
  private List<String> listCommonArguments() throws Exception {
    CommandSpec start = Objects.requireNonNull(spec.subcommands().get("start")).getCommandSpec();
    List<String> arguments = new ArrayList<>();
    for (OptionSpec option : Objects.requireNonNull(start.mixins().get("common")).options()) {
      List<String> values = option.originalStringValues();
      if (values.isEmpty()) {
        String value = start.defaultValueProvider().defaultValue(option);
        values = value == null ? List.of() : List.of(value);
      }
      values.forEach(value -> arguments.add(option.longestName() + "=" + value));
    }
    return arguments;
  }

  @Command(name = "status", description = "Lists the nodes.")
  void printStatus(
      @Mixin StateOptions state,
      @Option(names = "--json", description = "Prints a JSON array.") boolean isJson) {
    ArrayNode statuses = JsonMapper.shared().createArrayNode();
    for (NodeProcess node : state.openCluster().listNodes()) {
      NodeDefinition definition = node.getDefinition();
      statuses
          .addObject()
          .put("node_id", definition.nodeId())
          .put("role", definition.role().toString())
          .put("pid", node.readPid())
          .put("pg_port", definition.role().isCoordinator() ? definition.pgPort() : null)
          .put("http_port", definition.httpPort())
          .put("internal_port", definition.internalPort())
          .put("running", node.findProcess().isPresent());
    }
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(statuses);
    } else if (statuses.isEmpty()) {
      output.println("No cluster runs in " + state.stateDirectory + ".");
    } else {
      TextTable table = new TextTable(List.copyOf(statuses.get(0).propertyNames()));
      statuses.forEach(status ->
          table.addRow(status.valueStream().map(v -> v.isNull() ? "" : v.asString()).toList()));
      table.printTable(output);
    }
    output.flush();
  }

  @Command(name = "restart", description = "Starts a node again, stopping it first if it runs.")
  void restartNode(
      @Mixin StateOptions state,
      @Option(names = "--node", required = true, paramLabel = "NODE_ID") String nodeId)
      throws Exception {
    state.openCluster().restartNode(nodeId);
  }

  @Command(
      name = "roll",
      description = "Restarts all nodes by failure domain, while the others are ready.")
  void rollCluster(
      @Mixin StateOptions state,
      @Mixin RollOptions options,
      @Option(
              names = "--max-unavailable",
              paramLabel = "PERCENT",
              description = "Most workers of one step, which has at least one. Default: 25.")
          @Nullable Integer maxUnavailablePercent)
      throws Exception {
    int percent =
        Objects.requireNonNullElse(
            maxUnavailablePercent, RollingRestart.DEFAULT_MAX_UNAVAILABLE_PERCENT);
    ConfigurationException.checkRange("--max-unavailable", percent, 0, 100);
    createRestart(state.openCluster(), options).rollCluster(percent);
  }

  @Command(
      name = "upgrade",
      description = "Moves the running cluster to this build, in two halves.")
  void upgradeCluster(@Mixin StateOptions state, @Mixin RollOptions options) throws Exception {
    LocalCluster cluster = state.openCluster();
    new ClusterUpgrade(cluster, createRestart(cluster, options), ClusterCommand::upgradeDefinition)
        .upgradeCluster();
  }

  private RollingRestart createRestart(LocalCluster cluster, RollOptions options) {
    PrintWriter output = spec.commandLine().getOut();
    return new RollingRestart(
        cluster,
        options.readyTimeout,
        line -> {
          output.println(line);
          output.flush();
        });
  }

  /** Returns {@code node} with the class path and the JVM options of this build. */
  private static NodeDefinition upgradeDefinition(NodeDefinition node) {
    String[] arguments =
        Stream.concat(Stream.of("node"), node.arguments().stream()).toArray(String[]::new);
    NodeCommand command =
        SluiceMain.createCommandLine(Map.of())
            .parseArgs(arguments)
            .asCommandLineList()
            .getLast()
            .getCommand();
    command.options.common.profile =
        ClusterOptions.chooseProfile(node.role(), command.options.common);
    return node.replaceJvmOptions(command.createJvmOptions());
  }

  @Command(name = "stop", description = "Stops every process of the cluster.")
  void stopCluster(@Mixin StateOptions state) throws Exception {
    state.openCluster().stopCluster();
  }
}
