package io.sluice.storage.cache.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.store.ReadCancellation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CanceledLoadTest extends CatalogFixture {
  @Test
  void decodesOneColumnInEachCanceledLoad() throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT id, id + 1 AS second, id + 2 AS third, id + 3 AS fourth FROM range(100) t(id)");
    TableSnapshot snapshot = openCatalog().getSnapshot().findTable("t");
    Manifest manifest = TestWorker.listManifests(snapshot).getFirst();
    CachedTable table = worker.getCache().getTable(manifest.table());

    SegmentLoad load =
        SegmentLoad.forKeys(
            table.openManifestView(manifest).views().getFirst().getGroup(),
            List.of(new SegmentKey.Whole()),
            table.resolveColumns(snapshot.getColumns(), 0),
            100);
    ReadCancellation cancellation = new ReadCancellation();
    cancellation.cancelReads();

    for (int expectedCount : new int[] {3, 2}) {
      cancellation.runLoads(Duration.ZERO, () -> runLoad(load));
      assertThat(load.findMissingColumns()).hasSize(expectedCount);
    }
    cancellation.runLoads(Duration.ofDays(1), () -> runLoad(load));
    assertThat(load.findMissingColumns()).isEmpty();
  }

  private void runLoad(SegmentLoad load) {
    ((LoadOutcome.Loaded) worker.getCache().getLoader().loadSegments(load, LoadCause.DEMAND))
        .segments()
        .forEach(Segment::releasePin);
  }
}
