package io.sluice.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.source.ColumnConstraint;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdmissionTest {
  private static final int POOL_BYTES = 64 << 20;
  private static final int TENANT_COUNT = 8;
  private static final int TENANT_ROW_COUNT = 60_000;
  private static final int RANGE_SECONDS = 300;

  @TempDir Path directory;

  @Test
  void keepsFrequentTenantAndReadsOnlyTheRangesOfRareOnes() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.executeStatement(
          """
          CREATE TABLE source AS
          SELECT tenant_id, make_timestamp(second * 1000000) AS event_time, second, second % 200 AS narrow,
                 nullif(hash(second) % 9000, 7)::INT AS medium, (hash(second) % 1000000000)::INT AS wide,
                 'page-' || hash(second + tenant_id) % 900 AS page, 1 AS constant
          FROM range(8) a(tenant_id), range(60000) b(second) ORDER BY ALL\
          """);
      files.writeFile("data/t/a.parquet", "FROM source", "ROW_GROUP_SIZE 20000");
      TestWorker first = startWorker();
      TableSnapshot table =
          first.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t");
      BitSet columns = new BitSet();
      columns.set(0, table.getColumns().size());
      first.getCache().getPreloader().addTargets(TestWorker.listManifests(table), columns);
      first.runOperations();
      long tenantBytes = first.getCache().getDiskBytes() / TENANT_COUNT;

      TestWorker worker = startWorker();
      assertThat(worker.getPool().registerCache((_, _) -> 0).tryReserve(POOL_BYTES / 100 * 86))
          .isTrue();
      Random random = new Random(1);
      for (int round = 0; round < 30; round++) {
        long frequentBytes = 0;
        for (int scan = 0; scan < 4; scan++) {
          frequentBytes += checkScan(worker, files, table, scan % 2, random);
        }
        long rareBytes = checkScan(worker, files, table, 2 + round % (TENANT_COUNT - 3), random);
        if (round > 20) {
          assertThat(frequentBytes).as("round=%d", round).isZero();
          assertThat(rareBytes).isLessThanOrEqualTo(tenantBytes);
        }
      }
      for (int scan = 0; scan < 2; scan++) {
        assertThat(checkScan(worker, files, table, TENANT_COUNT - 1, random))
            .isBetween(1L, tenantBytes * 2 / 3);
      }
      assertThat(worker.getCache().getReadBytes()).isZero();
    }
  }

  /**
   * Scans a random range of {@code tenant}, and returns the bytes that it read from the disk tier.
   */
  private static long checkScan(
      TestWorker worker, DuckDbFiles files, TableSnapshot table, int tenant, Random random)
      throws SQLException {
    long start = random.nextInt(-RANGE_SECONDS, TENANT_ROW_COUNT);
    List<ColumnConstraint> constraints =
        List.of(
            createConstraint(table, 0, Comparison.EQUAL, tenant),
            createConstraint(table, 1, Comparison.GREATER, start * 1_000_000),
            createConstraint(table, 1, Comparison.LESS, (start + RANGE_SECONDS) * 1_000_000));
    long previousBytes = worker.getCache().getDiskReadBytes();
    TestWorker.assertSameRows(
        worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints),
        files.readRows(
            "(FROM source WHERE tenant_id = %d AND second > %d AND second < %d)"
                .formatted(tenant, start, start + RANGE_SECONDS),
            table.getColumns()));
    return worker.getCache().getDiskReadBytes() - previousBytes;
  }

  private static ColumnConstraint createConstraint(
      TableSnapshot table, int columnIndex, Comparison comparison, long value) {
    return new ColumnConstraint(
        table.getColumns().get(columnIndex), comparison, List.of(Value.fromLong(value)));
  }

  private TestWorker startWorker() {
    return new TestWorker(
        TestWorker.configureDisk(
            directory.resolve("data").toString(), directory.resolve("cache"), 1 << 30),
        POOL_BYTES);
  }
}
