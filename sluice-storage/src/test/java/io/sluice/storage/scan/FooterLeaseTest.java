package io.sluice.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.TableSnapshot;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FooterLeaseTest {
  private static final int ROW_GROUP_COUNT = 300;
  private static final int MIN_FOOTER_BYTES_PER_ROW_GROUP = 100;

  @Test
  void reservesFootersForAsLongAsAStreamHoldsThem(@TempDir Path directory) throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile(
          "events/a.parquet",
          "SELECT i // 1000 AS tenant_id, md5(i::VARCHAR) AS page FROM range(%d) t(i)"
              .formatted(ROW_GROUP_COUNT * 2048),
          "ROW_GROUP_SIZE 2048");
    }
    TestWorker worker = new TestWorker(directory.toString(), 8 << 20);
    TableSnapshot table =
        worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("events");
    TableScan scan =
        worker.createScan(table.selectSplits(List.of()), table.getColumns(), List.of());
    MorselCursor cursor = scan.openCursor(() -> {});
    var _ = scan.advanceCursor(cursor);

    // The timers end the group's own use of the footers, and the consumer stops the stream.
    worker.runOperations();
    worker.evictBytes(Integer.MAX_VALUE);
    long heldBytes = worker.getCache().getReservedBytes();
    scan.closeCursor(cursor);
    worker.runOperations();
    worker.evictBytes(Integer.MAX_VALUE);

    assertThat(heldBytes - worker.getCache().getReservedBytes())
        .isGreaterThan(ROW_GROUP_COUNT * MIN_FOOTER_BYTES_PER_ROW_GROUP);
  }
}
