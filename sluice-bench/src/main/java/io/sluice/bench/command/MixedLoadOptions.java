package io.sluice.bench.command;

import io.sluice.bench.client.ClientSettings;
import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.history.ClusterMonitor;
import io.sluice.bench.history.HistoryRecorder;
import io.sluice.bench.history.Reference;
import io.sluice.bench.history.References;
import io.sluice.bench.history.RequestClass;
import io.sluice.bench.load.ArrivalSchedule;
import io.sluice.bench.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The clients of {@code bench faults}. Those of each class take the URLs in turn. */
final class MixedLoadOptions {
  /** PostgreSQL's driver then reads a result in parts, as a slow client does over HTTP. */
  private static final int EXPORT_FETCH_SIZE = 4096;

  private static final Duration PROBE_PAUSE = Duration.ofMillis(50);

  @Mixin final TargetOptions target = new TargetOptions();

  @Option(names = "--clients", description = "Clients that send light queries.")
  int lightClientCount = 16;

  @Option(names = "--rate", description = "Light queries a second; 0 for a closed loop.")
  double lightRate = 100;

  @Option(names = "--bindings", description = "Bindings of each light query.")
  int bindingCount = 50;

  @Option(names = "--heavy-clients", description = "Clients that send heavy queries.")
  int heavyClientCount = 1;

  @Option(names = "--export-clients", description = "Clients that read a large result slowly.")
  int exportClientCount = 2;

  @Option(names = "--stalled-clients", description = "Clients that stop reading a large result.")
  int stalledClientCount;

  @Option(names = "--cancel-clients", description = "Clients whose heavy queries are canceled.")
  int cancelClientCount = 1;

  @Option(names = "--long-query", description = "Seconds that the long query takes; 0 for none.")
  int longQuerySeconds = 180;

  @Option(names = "--long-query-partitions", description = "Partitions of the long query.")
  int longQueryPartitionCount = 2;

  @Option(
      names = "--warmup",
      description =
          "Seconds of load before the first fault. Light load rises during the first half.")
  int warmupSeconds = 30;

  /** Computes the references, starts all clients, and returns after the warm-up. */
  HistoryRecorder startClients(
      ClusterMonitor monitor,
      List<String> urls,
      Credentials credentials,
      List<Reference> ledgerProbes)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Workload workload = target.loadWorkload();
    try (DuckDb database =
        Files.exists(target.getDuckDbFile())
            ? target.openSortedTables(target.duckDb.createLimits())
            : DuckDb.openParquetViews(target.dataDirectory, target.duckDb.createLimits())) {
      Supplier<QueryClient> connector =
          () -> createClient(urls.getFirst(), RequestClass.HEAVY, credentials);
      References references = new References(database);
      List<Reference> light = references.confirmQueries(connector, workload, false, bindingCount);
      List<Reference> heavy =
          heavyClientCount + exportClientCount + cancelClientCount + stalledClientCount == 0
              ? List.of()
              : references.confirmQueries(connector, workload, true, 1);
      List<Reference> largest =
          heavy.stream()
              .filter(Reference::ordered)
              .max(Comparator.comparingLong(reference -> reference.result().rowCount()))
              .stream()
              .toList();

      Clients clients =
          new Clients(new HistoryRecorder(monitor, target.workload.seed), urls, credentials);
      clients.startClients(RequestClass.LIGHT, lightClientCount, light, createLightSchedule());
      clients.startClients(RequestClass.HEAVY, heavyClientCount, heavy, System::nanoTime);
      clients.startClients(RequestClass.EXPORT, exportClientCount, largest, System::nanoTime);
      clients.startClients(RequestClass.CANCELED, cancelClientCount, heavy, System::nanoTime);
      clients.startClients(
          RequestClass.LEDGER,
          urls.size(),
          ledgerProbes,
          () -> System.nanoTime() + PROBE_PAUSE.toNanos());
      clients.startClients(
          RequestClass.STALLED,
          stalledClientCount,
          heavy.stream()
              .max(Comparator.comparingLong(reference -> reference.result().rowCount()))
              .stream()
              .toList(),
          System::nanoTime);
      Thread.sleep(Duration.ofSeconds(warmupSeconds));
      if (longQuerySeconds > 0) {
        try (QueryClient longClient =
            createClient(urls.getFirst(), RequestClass.LONG, credentials)) {
          Reference reference =
              references.calibrateLongQuery(
                  longClient,
                  target.workload.findDirectory(),
                  Duration.ofSeconds(longQuerySeconds));
          clients.startClients(RequestClass.LONG, 1, List.of(reference), System::nanoTime);
        }
      }
      return clients.recorder;
    }
  }

  /** A cold cluster is slower than the rate, so the warm-up begins without a backlog. */
  private LongSupplier createLightSchedule() {
    if (lightRate == 0) {
      return System::nanoTime;
    }
    var schedule = new ArrivalSchedule(lightRate, new SplittableRandom(target.workload.seed));
    long openLoopNanos = System.nanoTime() + Duration.ofSeconds(warmupSeconds).toNanos() / 2;
    return () -> {
      long dueNanos = schedule.claimArrivalNanos();
      while (dueNanos < Math.min(openLoopNanos, System.nanoTime())) {
        dueNanos = schedule.claimArrivalNanos();
      }
      return dueNanos;
    };
  }

  private QueryClient createClient(String url, RequestClass requestClass, Credentials credentials) {
    Map<String, String> settings = new HashMap<>(target.settings);
    if (requestClass == RequestClass.LONG) {
      settings.put("sluice.partition_count", Integer.toString(longQueryPartitionCount));
    }
    // The long query returns no row until its last attempt ends.
    int timeoutSeconds =
        target.timeoutSeconds + (requestClass == RequestClass.LONG ? 8 * longQuerySeconds : 0);
    var clientSettings =
        new ClientSettings(
            target.user,
            settings,
            Duration.ofSeconds(timeoutSeconds),
            requestClass == RequestClass.EXPORT || requestClass == RequestClass.STALLED
                ? EXPORT_FETCH_SIZE
                : target.fetchSize,
            true,
            credentials);
    return new Target(List.of(url), null, clientSettings).createClient(0, null);
  }

  private final class Clients {
    private final HistoryRecorder recorder;
    private final List<String> urls;
    private final Credentials credentials;

    Clients(HistoryRecorder recorder, List<String> urls, Credentials credentials) {
      this.recorder = recorder;
      this.urls = urls;
      this.credentials = credentials;
    }

    void startClients(
        RequestClass requestClass, int count, List<Reference> references, LongSupplier schedule)
        throws SQLException {
      for (int index = 0; index < count && !references.isEmpty(); index++) {
        String url = urls.get((requestClass.ordinal() + index) % urls.size());
        recorder.startClient(
            new HistoryRecorder.Client(
                createClient(url, requestClass, credentials),
                URI.create(url.replaceFirst("^jdbc:", "")).getHost(),
                requestClass,
                references,
                schedule));
      }
    }
  }
}
