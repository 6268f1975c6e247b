package io.sluice.cluster.statistics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.api.StatementSnapshot;
import io.sluice.sql.cache.StatementTemplate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sums a coordinator's queries by shape and tenant, in bounded memory. Thread-safe.
 *
 * <p>Invariant: every call stays in exactly one entry. A rarely used entry is merged into its
 * shape's entry for {@link #OTHER} tenants, and a rarely used one of those into a single remainder.
 */
public final class StatementRegistry {
  private static final String OTHER = "(other)";
  private static final StatementTemplate OTHER_SHAPES = new StatementTemplate(0, OTHER);
  private static final int OTHER_TENANTS_DIVISOR = 4;

  /**
   * Selects the rows of a report.
   *
   * @param tenant the only tenant to include, or null for all that {@code requester} may see
   * @param isByTenant whether each tenant has its own row for a shape
   */
  public record Request(AccessScope requester, @Nullable String tenant, boolean isByTenant) {}

  /** A row of one coordinator's report. {@code tenant} is null unless it is by tenant. */
  public record Row(
      StatementTemplate template, @Nullable String tenant, StatementCounters counters) {}

  /** {@code scope} keeps a service user's calls for a tenant from that tenant's own users. */
  private record Key(StatementTemplate template, String tenant, AccessScope scope) {}

  private record Group(long shapeId, @Nullable String tenant) {}

  private static final class Entry {
    @GuardedBy("this")
    private @Nullable StatementCounters counters = new StatementCounters();

    /** Returns false if the entry has been evicted. */
    synchronized <T> boolean tryUpdate(BiConsumer<StatementCounters, T> update, T argument) {
      if (counters != null) {
        update.accept(counters, argument);
      }
      return counters != null;
    }

    synchronized @Nullable StatementCounters takeCounters() {
      StatementCounters taken = counters;
      counters = null;
      return taken;
    }
  }

  private final Cache<Key, Entry> tenantEntries;
  private final Cache<Key, Entry> shapeEntries;
  private final Entry remainder = new Entry();

  /** Creates a registry of about {@code capacity} entries. */
  public StatementRegistry(int capacity) {
    int shapeCapacity = capacity / OTHER_TENANTS_DIVISOR;
    this.shapeEntries =
        createCache(
            shapeCapacity,
            (_, counters) -> remainder.tryUpdate(StatementCounters::addCounters, counters));
    this.tenantEntries = createCache(capacity - shapeCapacity, this::addToOtherTenants);
  }

  public void addQuery(EndedQuery query) {
    if (query.template() != null) {
      Key key = new Key(query.template(), query.tenant(), query.scope());
      updateEntry(tenantEntries, key, StatementCounters::addQuery, query);
    }
  }

  /** Returns copies of the selected entries. One that is evicted meanwhile may be counted twice. */
  public Row[] createReport(Request request) {
    Map<Group, Row> rows = new LinkedHashMap<>();
    BiConsumer<Key, Entry> addEntry =
        (key, entry) -> {
          if (request.requester().includesScope(key.scope())
              && (request.tenant() == null || request.tenant().equals(key.tenant()))) {
            String tenant = request.isByTenant() ? key.tenant() : null;
            entry.tryUpdate(
                (counters, _) -> addRow(rows, new Row(key.template(), tenant, counters)), key);
          }
        };
    tenantEntries.asMap().forEach(addEntry);
    shapeEntries.asMap().forEach(addEntry);
    addEntry.accept(new Key(OTHER_SHAPES, OTHER, AccessScope.UNRESTRICTED), remainder);
    return rows.values().toArray(Row[]::new);
  }

  /** Sums the coordinators' {@code reports}, and orders the rows by decreasing elapsed time. */
  public static List<StatementSnapshot> mergeReports(Request request, List<Row[]> reports) {
    Map<Group, Row> rows = new LinkedHashMap<>();
    reports.forEach(report -> List.of(report).forEach(row -> addRow(rows, row)));
    List<StatementSnapshot> snapshots = new ArrayList<>();
    for (Row row : rows.values()) {
      snapshots.add(
          row.counters()
              .takeSnapshot(
                  HexFormat.of().toHexDigits(row.template().id()),
                  row.tenant(),
                  row.template().text(),
                  request.requester().isBound()));
    }
    snapshots.removeIf(snapshot -> snapshot.callCount() == 0);
    snapshots.sort(Comparator.comparingDouble(StatementSnapshot::elapsedMillis).reversed());
    return snapshots;
  }

  private static void addRow(Map<Group, Row> rows, Row row) {
    rows.computeIfAbsent(
            new Group(row.template().id(), row.tenant()),
            _ -> new Row(row.template(), row.tenant(), new StatementCounters()))
        .counters()
        .addCounters(row.counters());
  }

  private void addToOtherTenants(Key evictedKey, StatementCounters counters) {
    Key key = new Key(evictedKey.template(), OTHER, AccessScope.UNRESTRICTED);
    updateEntry(shapeEntries, key, StatementCounters::addCounters, counters);
  }

  private static <T> void updateEntry(
      Cache<Key, Entry> entries, Key key, BiConsumer<StatementCounters, T> update, T argument) {
    while (!entries.get(key, _ -> new Entry()).tryUpdate(update, argument)) {
      // The entry was evicted since the lookup.
    }
  }

  private static Cache<Key, Entry> createCache(
      int capacity, BiConsumer<Key, StatementCounters> receiver) {
    return Caffeine.newBuilder()
        .maximumSize(capacity)
        .executor(Runnable::run)
        .<Key, Entry>removalListener((key, entry, _) -> {
          if (key != null
              && entry != null
              && entry.takeCounters() instanceof StatementCounters counters) {
            receiver.accept(key, counters);
          }
        })
        .build();
  }
}
