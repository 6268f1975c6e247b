package io.sluice.cluster.cache;

import io.netty.buffer.ByteBuf;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.protocol.Procedure;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.segmentstore.read.Announcement;
import io.sluice.storage.segmentstore.read.SegmentReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes all workers load a segment store's arrivals and commits before this coordinator's queries
 * name them. It only saves time, so a worker that does not answer delays them by a second at most.
 */
public final class Announcer implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** The result is ignored. */
  private static final Procedure<List<Announcement>, Boolean> PROCEDURE =
      new Procedure<>(
          "load_announced_rows",
          new Procedure.Codec<>(
              (list, output) -> WirePrimitives.writeList(output, list, each -> each.encode(output)),
              input -> WirePrimitives.readList(input, () -> Announcement.decode(input))),
          new Procedure.Codec<>(
              (value, output) -> output.writeBoolean(value), ByteBuf::readBoolean));

  private final NodeRuntime runtime;
  private final RemoteCalls calls;
  private final PublishedCatalog catalog;
  private final Supplier<ClusterView> views;
  private volatile CatalogSnapshot announcedSnapshot;
  private volatile boolean isClosed;

  /**
   * Completes when workers have loaded all arrivals so far. Only the maintenance thread uses it.
   */
  private CompletableFuture<?> arrivals = CompletableFuture.allOf();

  public Announcer(
      NodeRuntime runtime,
      RemoteCalls calls,
      PublishedCatalog catalog,
      Supplier<ClusterView> views) {
    this.runtime = runtime;
    this.calls = calls;
    this.catalog = catalog;
    this.views = views;
    this.announcedSnapshot = catalog.observeLatest();
  }

  /** Makes a worker serve the announcements of all coordinators. */
  public static void registerReader(NodeRuntime runtime, RemoteCalls calls, SegmentReader reader) {
    calls.registerProcedure(
        PROCEDURE,
        runtime.maintenanceExecutor(),
        (_, announcements) -> reader.loadAnnounced(announcements).thenApply(_ -> true));
  }

  /** Publishes each new snapshot of the catalog once its arrivals are loaded. */
  public void startAnnouncing() {
    if (!isClosed) {
      runtime
          .eventLoop()
          .scheduleAction(
              TICK_INTERVAL.toNanos(),
              () -> {
                if (catalog.observeLatest() == announcedSnapshot) {
                  startAnnouncing();
                } else {
                  runtime.maintenanceExecutor().execute(this::announceSnapshot);
                }
              });
    }
  }

  /** Returns a future that never fails. */
  public CompletableFuture<?> sendAnnouncements(List<Announcement> announcements) {
    return RemoteCalls.awaitAll(
        views.get().listJoinedWorkers().stream()
            .filter(_ -> !announcements.isEmpty())
            .map(worker ->
                calls.callProcedure(
                    worker.getAddress(),
                    PROCEDURE,
                    announcements,
                    PublishedCatalog.MAX_DELAY,
                    Runnable::run))
            .toList());
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void announceSnapshot() {
    try {
      CatalogSnapshot previous = announcedSnapshot;
      CatalogSnapshot latest = catalog.observeLatest();
      announcedSnapshot = latest;
      arrivals =
          CompletableFuture.allOf(
              arrivals, sendAnnouncements(Announcement.Arrival.listArrivals(previous, latest)));
      BackgroundFailures.addCallback(arrivals, (_, _) -> catalog.publishSnapshot(latest));
    } finally {
      startAnnouncing();
    }
  }
}
