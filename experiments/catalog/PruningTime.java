import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.source.ColumnConstraint;

static final int TENANT_COUNT = 3000;
static final int DAY_COUNT = 1000;
static final Column TENANT = new Column("tenant_id", DataType.BIGINT);
static final Column TIME = new Column("event_time", DataType.TIMESTAMP);

/**
 * Times the pruning of one tenant's last 30 days out of 1,000, for several numbers of source sets.
 *
 * <p>It applies to commit 05161f3; manifests have since replaced source sets. Run with {@code java
 * --add-modules=jdk.incubator.vector -cp '.sluice/latest-build/lib/*'}.
 */
void main() {
  for (int setsPerDay : new int[] {1, 200}) {
    for (boolean isClustered : new boolean[] {true, false}) {
      TableSnapshot table = createTable(setsPerDay, isClustered);
      long[] durations = new long[4000];
      for (int query = 0; query < durations.length; query++) {
        long startNanos = System.nanoTime();
        table.selectSplits(
            List.of(
                new ColumnConstraint(
                    TENANT, Comparison.EQUAL, List.of(Value.fromLong(query % TENANT_COUNT))),
                new ColumnConstraint(
                    TIME, Comparison.GREATER_OR_EQUAL, List.of(Value.fromLong(DAY_COUNT - 30)))));
        durations[query] = System.nanoTime() - startNanos;
      }
      Arrays.sort(durations);
      IO.println(
          "%d sets of %s: median %d us"
              .formatted(
                  setsPerDay * DAY_COUNT,
                  isClustered ? "tenant ranges" : "all tenants",
                  durations[durations.length / 2] / 1000));
    }
  }
}

/** Each set has two rows, which are its bounds. */
TableSnapshot createTable(int setsPerDay, boolean isClustered) {
  List<List<Value>> rows = new ArrayList<>();
  int width = isClustered ? TENANT_COUNT / setsPerDay : TENANT_COUNT;
  for (int day = 0; day < DAY_COUNT; day++) {
    for (int set = 0; set < setsPerDay; set++) {
      int firstTenant = set * width % TENANT_COUNT;
      rows.add(List.of(Value.fromLong(firstTenant), Value.fromLong(day)));
      rows.add(List.of(Value.fromLong(firstTenant + width - 1), Value.fromLong(day)));
    }
  }
  MemoryCatalog catalog = new MemoryCatalog(TENANT.name());
  catalog.putTable("events", List.of(TENANT, TIME), rows, 1);
  return catalog.getSnapshot().findTable("events");
}
