package io.sluice.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.TableSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RepairTaskTest extends CatalogFixture {
  private static final int ROW_COUNT = 140_000;
  private static final int COLUMN_COUNT = 30;

  /** The only segment takes 34 MB. */
  @Test
  void storesLostColumnsOneByOneIfTheyExceedThePoolTogether() throws Exception {
    String items =
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(index -> "(hash(i, %1$d) >> 1)::BIGINT AS value_%1$d".formatted(index))
            .collect(Collectors.joining(", "));
    files.writeFile(
        "t/a.parquet",
        "SELECT i AS id, 1 AS tenant_id, %s FROM range(%d) t(i)".formatted(items, ROW_COUNT));
    StorageConfig config =
        TestWorker.configureDisk(directory.toString(), directory.resolve("_cache"), 1 << 30);
    worker = new TestWorker(config, 1 << 28);
    TableSnapshot table = openCatalog().getSnapshot().findTable("t");
    BitSet columns = new BitSet();
    columns.set(0, table.getColumns().size());
    worker.getCache().getPreloader().addTargets(TestWorker.listManifests(table), columns);
    worker.runOperations();
    worker.getStorage().close();
    worker = new TestWorker(config, 24 << 20);

    TableScan scan =
        worker.createScan(table.selectSplits(List.of()), table.getColumns(), List.of());
    MorselCursor cursor = scan.openCursor(() -> {});
    List<List<Value>> rows = new ArrayList<>();
    for (TableScan.Status status;
        (status = scan.advanceCursor(cursor)) != TableScan.Status.FINISHED; ) {
      if (status == TableScan.Status.BLOCKED) {
        worker.runOperations();
        // Closing a reservation starts a round of the arbitrator.
        worker.getPool().createQueryMemory().close();
        continue;
      }
      if (rows.isEmpty()) {
        var _ =
            worker
                .getCache()
                .streamTables()
                .findFirst()
                .orElseThrow()
                .getResources()
                .diskTier()
                .tryRemoveRecords(key -> key.findSegmentKey() != null);
      }
      TestWorker.readMorsel(scan, cursor, table.getColumns().subList(0, 1), rows);
    }
    scan.closeCursor(cursor);

    assertThat(rows.stream().mapToLong(row -> row.getFirst().toLong()).sorted().toArray())
        .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
    assertThat(worker.getCache().getReadBytes()).isPositive();
    worker.getStorage().close();
  }
}
