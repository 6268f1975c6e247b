package io.sluice.storage.cache.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.source.DeletedRows;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupRange;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** The delete file with a given number removes the row with that number. */
class PartDeletesTest extends CatalogFixture {
  private static final int ROW_COUNT = 100;
  private static final TableDefinition TABLE =
      TableDefinition.defineFileTable(
          new FileBinder(
              TableLayout.createLayout(List.of(new Column("id", DataType.BIGINT)), -1),
              "/t",
              List.of()));

  private final Map<Long, Integer> rowsByDeleteId = new HashMap<>();
  private int readFileCount;

  @Test
  void readsNoDeleteFileAgainForOlderSnapshots() {
    CachedTable table = worker.getCache().getTable(TABLE);
    for (int fileCount = 1; fileCount <= ROW_COUNT; fileCount++) {
      table.openManifestViews(List.of(createManifest(fileCount)), this::readDeletes);
      table.openManifestViews(
          List.of(createManifest(Math.max(1, fileCount - 20))), this::readDeletes);
    }
    assertThat(readFileCount).isEqualTo(ROW_COUNT);
  }

  @Test
  void defersOnlySnapshotsWithUnreadFilesDuringRead() {
    CachedTable table = worker.getCache().getTable(TABLE);
    for (int fileCount = 1; fileCount < 10; fileCount++) {
      table.openManifestViews(List.of(createManifest(fileCount)), this::readDeletes);
    }
    List<CompletableFuture<Void>> deferrals = new ArrayList<>();
    table.openManifestViews(
        List.of(createManifest(10)),
        (definition, parts) -> {
          assertThat(table.tryOpenManifestView(createManifest(1), deferrals::add)).isNotNull();
          assertThat(table.tryOpenManifestView(createManifest(10), deferrals::add)).isNull();
          assertThat(deferrals).hasSize(1).noneMatch(CompletableFuture::isDone);
          return readDeletes(definition, parts);
        });
    assertThat(deferrals.getFirst()).isDone();
    assertThat(table.findManifestView(createManifest(10))).isNotNull();
  }

  @Test
  void findsExactRowsOfAnySequenceOfVersions() {
    FileGroup group =
        worker
            .getCache()
            .getTable(TABLE)
            .openManifestView(createManifest(0))
            .views()
            .getFirst()
            .getGroup();
    PartDeletes partDeletes = new PartDeletes(TABLE);
    Random random = new Random(1);
    RoaringBitmap expected = RoaringBitmap.bitmapOf(0);
    for (int step = 0; step < 500; step++) {
      random
          .ints(random.nextInt(4), 1, ROW_COUNT)
          .forEach(step % 100 < 70 ? expected::add : expected::flip);
      FilePart part = createPart(expected.stream());
      Map<Long, DeletedRows> deletes = new HashMap<>();
      for (PartDeletes.CompletedRead read :
          partDeletes.readDeletes(
              partDeletes.planReads(List.of(part), deletes), this::readDeletes)) {
        partDeletes.retainDeletes(read, group);
        deletes.put(part.id(), read.result());
      }
      assertThat(deletes.get(part.id()).rows().toArray()).isEqualTo(expected.toArray());
    }
  }

  private List<RoaringBitmap> readDeletes(TableDefinition definition, List<FilePart> parts) {
    RoaringBitmap rows = new RoaringBitmap();
    for (long deleteId : definition.listDeleteIds(parts.getFirst())) {
      rows.add(rowsByDeleteId.get(deleteId));
      readFileCount++;
    }
    return List.of(rows);
  }

  private Manifest createManifest(int deleteFileCount) {
    return Manifest.createManifest(
        1, TABLE, List.of(createPart(IntStream.range(0, deleteFileCount))), true);
  }

  private FilePart createPart(IntStream deletedRows) {
    List<Integer> rows = deletedRows.boxed().toList();
    List<FileOverlay.DeleteFile> deletes =
        rows.stream()
            .<FileOverlay.DeleteFile>map(
                row -> new FileOverlay.PositionDeletes(new StoredObject("/t/delete-" + row, 1, "")))
            .toList();
    FilePart part =
        TABLE.describeRange(
            new RowGroupRange(
                new StoredObject("/t/data", 1, ""),
                0,
                0,
                1,
                0,
                0,
                new FileOverlay(Map.of(), deletes)),
            ROW_COUNT);
    long[] deleteIds = TABLE.listDeleteIds(part);
    for (int index = 0; index < deleteIds.length; index++) {
      rowsByDeleteId.put(deleteIds[index], rows.get(index));
    }
    return part;
  }
}
