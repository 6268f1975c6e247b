package io.sluice.bench.command;

import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.StalledSession;
import io.sluice.bench.client.Target;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Workload;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the time from a cancellation until no node holds anything of the query. */
@Command(
    name = "cancel",
    description = "Cancels queries on an otherwise idle local cluster at random moments.")
final class CancelCommand implements Callable<Integer> {
  private static final Set<String> RESOURCE_METRICS =
      Set.of(
          "sluice_query_memory_bytes",
          "sluice_live_instances",
          "sluice_spill_bytes",
          "sluice_unfinished_queries");
  private static final Duration TARGET = Duration.ofMillis(100);
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);
  private static final String TOTAL_LABEL = "total";

  enum Method {
    CANCEL_REQUEST,
    PG_CANCEL_BACKEND,
    HTTP_DELETE,
    DISCONNECT,
    STATEMENT_TIMEOUT
  }

  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final LocalClusterOptions cluster = new LocalClusterOptions();

  @Option(names = "--method", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<Method> methods = List.of(Method.values());

  @Option(names = "--cancellations", description = "Cancellations, one after the other.")
  int cancellationCount = 100;

  @Option(
      names = "--warmup",
      description = "Cancellations before those, while the JVMs compile. They are reported apart.")
  int warmupCount = 45;

  @Option(
      names = "--copies",
      description =
          "Copies of a query to cancel together. Those that the cluster cannot admit are queued.")
  int copyCount = 1;

  @Option(
      names = "--max-delay",
      description = "Longest time before a cancellation, in milliseconds.")
  int maxDelayMillis = 2_000;

  private final Map<String, Histogram> releaseMicrosByLabel = new TreeMap<>();
  private boolean isWarm;
  private List<NodeProcess> nodes = List.of();

  @Override
  public Integer call() throws Exception {
    var random = new SplittableRandom(options.workload.seed);
    Workload workload = options.loadWorkload();
    nodes = cluster.listNodes(_ -> true);
    try (Target target = options.openTarget();
        QueryClient client = target.createClient(0, null)) {
      client.openSession();
      for (int index = 0; index < warmupCount + cancellationCount; index++) {
        isWarm = index >= warmupCount;
        QueryTemplate query = workload.queries().get(index % workload.queries().size());
        runTrial(
            client,
            query.name(),
            workload.drawRequest(query, random).renderSql(),
            methods.get(random.nextInt(methods.size())),
            Duration.ofMillis(random.nextInt(1, maxDelayMillis + 1)));
      }
    }
    releaseMicrosByLabel.forEach(CancelCommand::printPercentiles);
    boolean isWithinLimit =
        releaseMicrosByLabel.values().stream()
            .allMatch(micros -> micros.getMaxValue() * 1_000 <= LIMIT.toNanos());
    return releaseMicrosByLabel.containsKey(TOTAL_LABEL) && isWithinLimit ? 0 : 1;
  }

  /** Starts the copies of {@code sql}, cancels them after {@code delay}, and records the time. */
  private void runTrial(
      QueryClient client, String queryName, String sql, Method method, Duration delay)
      throws IOException, SQLException, InterruptedException {
    List<StalledSession> sessions = openSessions(method, delay);
    try {
      for (StalledSession session : sessions) {
        session.sendQuery(sql);
      }
      long timeoutNanos = System.nanoTime() + delay.toNanos();
      Thread.sleep(method == Method.STATEMENT_TIMEOUT ? delay.dividedBy(2) : delay);
      if (isReleased()) {
        return;
      }
      List<String> queryIds = method == Method.HTTP_DELETE ? listQueryIds(client) : List.of();
      long startNanos = method == Method.STATEMENT_TIMEOUT ? timeoutNanos : System.nanoTime();
      Thread.sleep(Duration.ofNanos(startNanos - System.nanoTime()));
      for (String queryId : queryIds) {
        deleteQuery(queryId);
      }
      for (StalledSession session : sessions) {
        switch (method) {
          case CANCEL_REQUEST -> session.sendCancelRequest();
          case PG_CANCEL_BACKEND ->
              client.executeQuery("SELECT pg_cancel_backend(" + session.getProcessId() + ")", 0);
          case DISCONNECT -> session.close();
          case HTTP_DELETE, STATEMENT_TIMEOUT -> {}
        }
      }
      while (!isReleased() && System.nanoTime() - startNanos < RELEASE_TIMEOUT.toNanos()) {
        Thread.sleep(1);
      }
      recordRelease(queryName, method, Duration.ofNanos(System.nanoTime() - startNanos));
    } finally {
      for (StalledSession session : sessions) {
        session.close();
      }
    }
  }

  private List<StalledSession> openSessions(Method method, Duration delay) throws IOException {
    Map<String, String> settings = new HashMap<>(options.settings);
    if (method == Method.STATEMENT_TIMEOUT) {
      settings.put("statement_timeout", Long.toString(delay.toMillis()));
    }
    var coordinator = findCoordinator().getDefinition();
    List<StalledSession> sessions = new ArrayList<>();
    while (sessions.size() < copyCount) {
      sessions.add(
          new StalledSession(
              new InetSocketAddress(coordinator.host(), coordinator.pgPort()), settings));
    }
    return sessions;
  }

  private static List<String> listQueryIds(QueryClient client) throws SQLException {
    return client
        .executeQuery(
            "SELECT query_id FROM system.queries WHERE state IN ('queued', 'running')"
                + " AND sql NOT LIKE '%system.queries%'",
            Integer.MAX_VALUE)
        .decodeRows()
        .stream()
        .map(row -> String.valueOf(row[0]))
        .toList();
  }

  private void deleteQuery(String queryId) throws IOException {
    URI uri = LocalClusterOptions.getHttpUri(findCoordinator()).resolve("/v1/query/" + queryId);
    HttpURLConnection connection = Credentials.NONE.openConnection(uri);
    connection.setRequestMethod("DELETE");
    connection.getResponseCode();
    connection.disconnect();
  }

  private NodeProcess findCoordinator() {
    return nodes.stream()
        .filter(node -> node.getDefinition().role().isCoordinator())
        .findFirst()
        .orElseThrow();
  }

  private boolean isReleased() throws IOException {
    for (NodeProcess node : nodes) {
      if (LocalClusterOptions.sumMetrics(node, RESOURCE_METRICS) > 0) {
        return false;
      }
    }
    return true;
  }

  private void recordRelease(String queryName, Method method, Duration releaseTime) {
    if (releaseTime.compareTo(TARGET) > 0) {
      System.out.printf(
          "%sreleased after %d ms: %s, %s%n",
          isWarm ? "" : "warm-up: ", releaseTime.toMillis(), queryName, method);
    }
    List<String> labels =
        isWarm
            ? List.of("query " + queryName, "method " + method, TOTAL_LABEL)
            : List.of("warm-up");
    for (String label : labels) {
      releaseMicrosByLabel
          .computeIfAbsent(label, _ -> new Histogram(3))
          .recordValue(releaseTime.toNanos() / 1_000);
    }
  }

  private static void printPercentiles(String label, Histogram releaseMicros) {
    System.out.printf(
        Locale.ROOT,
        "%-28s %5d cancelled; released after p50 %6.1f ms  p99 %6.1f ms  max %6.1f ms%n",
        label,
        releaseMicros.getTotalCount(),
        releaseMicros.getValueAtPercentile(50) / 1e3,
        releaseMicros.getValueAtPercentile(99) / 1e3,
        releaseMicros.getMaxValue() / 1e3);
  }
}
