package io.sluice.cluster.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableStatus;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.StatisticsContradiction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The catalog that queries see. It holds a new snapshot back until the workers have loaded its
 * files. Thread-safe.
 *
 * <p>A snapshot is never returned later than {@link #MAX_DELAY} after it was last seen to be the
 * latest of a fresh source. That bound depends on no timer and no message, so it also holds after a
 * pause.
 */
public final class PublishedCatalog implements Catalog {
  static final Duration MAX_DELAY = Duration.ofSeconds(1);

  private static final class Candidate {
    final CatalogSnapshot snapshot;

    /** A time at which the source had nothing newer. */
    long currentNanos;

    Candidate(CatalogSnapshot snapshot) {
      this.snapshot = snapshot;
    }
  }

  private final Catalog source;
  private final Clock clock;

  /** The published snapshot, and then those that are held back. */
  @GuardedBy("this")
  private final Deque<Candidate> candidates = new ArrayDeque<>();

  private volatile @Nullable CatalogSnapshot published;
  private final Map<Long, Manifest> lateManifestsById = new ConcurrentHashMap<>();

  public PublishedCatalog(Catalog source, Clock clock) {
    this.source = source;
    this.clock = clock;
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    CatalogSnapshot latest = source.getSnapshot();
    return latest == published ? latest : choosePublished();
  }

  @Override
  public boolean isFresh() {
    return source.isFresh();
  }

  /** The caller has found the published files outdated, so the result is not held back. */
  @Override
  public CompletableFuture<CatalogSnapshot> refreshTables(Collection<String> tableNames) {
    return source
        .refreshTables(tableNames)
        .thenApply(_ -> {
          publishSnapshot(observeLatest());
          return getSnapshot();
        });
  }

  @Override
  public CompletableFuture<?> refreshChangedTable(String tableName) {
    return source.refreshChangedTable(tableName);
  }

  @Override
  public void distrustWriter(StatisticsContradiction contradiction) {
    source.distrustWriter(contradiction);
  }

  @Override
  public void removeParts(LongPredicate partIds) {
    source.removeParts(partIds);
  }

  @Override
  public void addReaderOrigin(String origin) {
    source.addReaderOrigin(origin);
  }

  @Override
  public Map<String, TableStatus> getTableStatuses() {
    return source.getTableStatuses();
  }

  @Override
  public void reportLateRead(List<Split> splits) {
    splits.forEach(split ->
        split
            .manifests()
            .forEach(manifest -> lateManifestsById.putIfAbsent(manifest.id(), manifest)));
  }

  /** Returns and forgets the manifests of {@link #reportLateRead}. */
  List<Manifest> takeLateManifests() {
    List<Manifest> manifests = List.copyOf(lateManifestsById.values());
    manifests.forEach(manifest -> lateManifestsById.remove(manifest.id()));
    return manifests;
  }

  /** Returns the source's latest snapshot, published or not. */
  synchronized CatalogSnapshot observeLatest() {
    long nanos = clock.getNanos();
    boolean isFresh = source.isFresh();
    CatalogSnapshot latest = source.getSnapshot();
    if (candidates.isEmpty() || candidates.getLast().snapshot != latest) {
      candidates.add(new Candidate(latest));
    }
    // After a pause, even the latest snapshot is outdated, and must not hold back its successor.
    candidates.getLast().currentNanos = isFresh ? nanos : nanos - MAX_DELAY.toNanos() - 1;
    while (candidates.size() > 1
        && nanos - candidates.getFirst().currentNanos > MAX_DELAY.toNanos()) {
      candidates.removeFirst();
    }
    published = candidates.getFirst().snapshot;
    return latest;
  }

  /** Publishes an observed {@code snapshot}, unless a later one is published already. */
  synchronized void publishSnapshot(CatalogSnapshot snapshot) {
    if (candidates.stream().anyMatch(candidate -> candidate.snapshot == snapshot)) {
      while (candidates.getFirst().snapshot != snapshot) {
        candidates.removeFirst();
      }
      published = snapshot;
    }
  }

  private synchronized CatalogSnapshot choosePublished() {
    observeLatest();
    return candidates.getFirst().snapshot;
  }
}
