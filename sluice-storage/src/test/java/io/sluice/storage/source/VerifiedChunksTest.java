package io.sluice.storage.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.UnlimitedBudget;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerifiedChunksTest extends CatalogFixture {
  private static final int ROW_GROUP_ROWS = 2048;

  @Test
  void excludesOnlyRowGroupsWhoseChunkWasDecodedInFull() throws Exception {
    files.writeFile(
        "t/a.parquet", "FROM range(4 * 2048) t(id)", "ROW_GROUP_SIZE " + ROW_GROUP_ROWS);
    TableSnapshot table = openCatalog().getSnapshot().findTable("t");
    Manifest manifest = TestWorker.listManifests(table).getFirst();
    FooterCache footers =
        new FooterCache(new RoutingObjectStore(directory.toString(), null), worker.getPool());
    SourceData data = manifest.table().openParts(manifest.parts(), footers);
    try (SourceReader reader = data.createReader(new UnlimitedBudget())) {
      readRows(reader.openColumn(0, 0), 0, ROW_GROUP_ROWS);
      readRows(reader.openColumn(1, 0), 1, ROW_GROUP_ROWS - 1);
      readRows(reader.openColumn(2, 0), 0, ROW_GROUP_ROWS - 1);
    }
    Column id = table.getColumns().getFirst();
    BitSet rowGroups = data.getIndex().selectAllRowGroups();
    data.getIndex()
        .pruneRowGroups(
            new ColumnConstraint(id, ScanPredicate.Comparison.EQUAL, List.of(Value.fromLong(-1))),
            rowGroups);
    assertThat(rowGroups.stream()).containsExactly(1, 2, 3);
  }

  private static void readRows(ColumnCursor cursor, int skippedRowCount, int rowCount) {
    cursor.skipRows(skippedRowCount);
    for (int remaining = rowCount; remaining > 0; ) {
      remaining -= cursor.readRows(remaining).getRowCount();
    }
  }
}
