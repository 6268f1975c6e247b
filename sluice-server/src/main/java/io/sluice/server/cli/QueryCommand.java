package io.sluice.server.cli;

import io.sluice.execution.result.ResultFormat;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.DurableFiles;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.launcher.NodeDefinition;
import io.sluice.server.launcher.NodeProcess;
import io.sluice.server.security.SecurityDirectory;
import io.sluice.server.security.User;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sluice query}: runs one statement through the HTTP API. */
@Command(name = "query", description = "Runs a statement, verifies its end marker and prints it.")
final class QueryCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ClusterCommand.StateOptions state = new ClusterCommand.StateOptions();

  @Parameters(paramLabel = "SQL")
  String sql = "";

  @Option(
      names = "--format",
      paramLabel = "NAME",
      description = "table (default), csv or json; with --output: arrow, arrow_file or parquet.")
  Format format = Format.TABLE;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Gets an Arrow or Parquet result, once that is verified.")
  @Nullable Path outputFile;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A session setting.")
  Map<String, String> settings = new HashMap<>();

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Default: that of the cluster in --state-directory, else 127.0.0.1.")
  @Nullable String host;

  @Option(
      names = "--http-port",
      paramLabel = "N",
      description = "Default: that of the cluster in --state-directory, else 8080.")
  @Nullable Integer httpPort;

  @Option(names = "--user", paramLabel = "NAME", description = "Default: sluice.")
  String user = User.DEFAULT_NAME;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Selects https. Default: NAME.password in --security-directory.")
  @Nullable Path passwordFile;

  @Option(
      names = "--security-directory",
      paramLabel = "DIR",
      description = "Selects https, and trusts only DIR/ca.crt.")
  @Nullable Path securityDirectory;

  /** Those of {@link ResultPrinter}, and the file formats. */
  enum Format {
    TABLE,
    CSV,
    JSON,
    ARROW,
    ARROW_FILE,
    PARQUET
  }

  @Override
  public Integer call() throws URISyntaxException {
    if ((format.compareTo(Format.ARROW) >= 0) != (outputFile != null)) {
      throw new ConfigurationException(
          "--output and --format=arrow, arrow_file or parquet need each other");
    }
    URI uri = findServerUri();
    PrintWriter output = new PrintWriter(new BufferedWriter(spec.commandLine().getOut()));
    try {
      QueryClient.EndMarker marker =
          outputFile == null
              ? runQuery(
                  createClient(uri),
                  new ResultPrinter(ResultPrinter.Format.valueOf(format.name()), output))
              : saveResult(createClient(uri), outputFile, output);
      if (marker.warning() != null) {
        spec.commandLine().getErr().println("warning: " + marker.warning());
      }
      output.flush();
      return 0;
    } catch (IOException | GeneralSecurityException e) {
      output.flush();
      String context = e instanceof ConnectException ? "cannot connect to " + uri + ": " : "";
      spec.commandLine().getErr().println("ERROR: " + context + e.getMessage());
      return 1;
    }
  }

  /** Replaces {@code file} only with a verified result. */
  private QueryClient.EndMarker saveResult(QueryClient client, Path file, PrintWriter output)
      throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new ConfigurationException("--output=" + file + " is not a regular file");
    }
    Path partialFile =
        file.resolveSibling(
            ".%s.%d.partial".formatted(file.getFileName(), ProcessHandle.current().pid()));
    try {
      Set<PosixFilePermission> permissions = createPartialFile(file, partialFile);
      QueryClient.EndMarker marker =
          client.downloadResult(
              sql, settings, ResultFormat.Protocol.valueOf(format.name()), partialFile);
      if (permissions != null) {
        Files.setPosixFilePermissions(partialFile, permissions);
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
      output.println(marker.formatSummary());
      return marker;
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  /**
   * Returns the permissions of {@code file}, or null if it is new. No further user gains access.
   */
  private static @Nullable Set<PosixFilePermission> createPartialFile(Path file, Path partialFile) {
    try {
      if (Files.exists(file)) {
        return DurableFiles.createReplacement(file, partialFile);
      }
      Files.createFile(partialFile);
      return null;
    } catch (IOException e) {
      throw new ConfigurationException("cannot write --output=" + file, e);
    }
  }

  private QueryClient.EndMarker runQuery(QueryClient client, ResultPrinter printer)
      throws IOException {
    QueryClient.EndMarker marker;
    try (ProgressDisplay progress = new ProgressDisplay(client, spec.commandLine().getErr())) {
      marker =
          client.executeQuery(
              sql,
              settings,
              new QueryClient.RowConsumer() {
                @Override
                public void acceptSchema(String queryId, List<String> columnNames) {
                  printer.printHeader(columnNames);
                  if (ProgressDisplay.isTerminalAttached()) {
                    progress.followQuery("", queryId);
                  }
                }

                @Override
                public void acceptRow(List<QueryClient.Cell> row) {
                  progress.close();
                  printer.printRow(row);
                }
              });
    }
    printer.printFooter(marker);
    return marker;
  }

  private URI findServerUri() throws URISyntaxException {
    String defaultHost = "127.0.0.1";
    int port = Objects.requireNonNullElse(httpPort, NodeOptions.DEFAULT_HTTP_PORT);
    if (httpPort == null && state.selectsCluster()) {
      NodeDefinition coordinator = findCoordinator();
      defaultHost = coordinator.host();
      port = coordinator.httpPort();
    }
    String scheme = securityDirectory != null || passwordFile != null ? "https" : "http";
    return new URI(
        scheme, null, Objects.requireNonNullElse(host, defaultHost), port, "/", null, null);
  }

  /** Fails if no coordinator runs, because the default port may be another cluster's. */
  private NodeDefinition findCoordinator() {
    return state.openCluster().listNodes().stream()
        .filter(node -> node.findProcess().isPresent())
        .map(NodeProcess::getDefinition)
        .filter(node -> node.role().isCoordinator())
        .findFirst()
        .orElseThrow(() ->
            new ConfigurationException(
                "no coordinator runs in --state-directory=%s; start one, or pass --http-port"
                    .formatted(state.stateDirectory)));
  }

  private QueryClient createClient(URI uri) throws IOException, GeneralSecurityException {
    if (securityDirectory == null) {
      String password = passwordFile == null ? "" : SecurityCommand.readPassword(passwordFile);
      return new QueryClient(uri, user, password, null);
    }
    Path file =
        Objects.requireNonNullElse(
            passwordFile, new SecurityDirectory(securityDirectory).getPasswordFile(user));
    if (!Files.exists(file)) {
      throw new ConfigurationException("--password-file=" + file + " does not exist");
    }
    return new QueryClient(
        uri,
        user,
        SecurityCommand.readPassword(file),
        new SecurityDirectory(securityDirectory).createTrustingContext().getSocketFactory());
  }
}
