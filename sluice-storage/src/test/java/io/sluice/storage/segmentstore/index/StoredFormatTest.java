package io.sluice.storage.segmentstore.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Value;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.PartitionDelta;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.TableDelta;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.source.FilePart;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Reads a golden store of the current format. After a change of the format, raise {@link
 * SectionDirectory#FORMAT_VERSION}, and run this once with {@code -Dsluice.golden.write=true}.
 */
class StoredFormatTest extends IndexFixture {
  private static final Path GOLDEN_FILE =
      Path.of("src/test/resources/segmentstore/format-" + SectionDirectory.FORMAT_VERSION + ".bin");

  /** Has every encoding of a column and of a block. */
  private static final String ROWS =
      """
      SELECT (i // 3 %% 2)::INT AS tenant_id, TIMESTAMP '2026-01-01' + to_seconds(i) AS at,
        i %% 40 * 12345678901 AS user_id, i * i * i * 1000003 AS wide,
        CASE WHEN i %% 9 = 0 THEN i %% 200 END AS sparse, i // 50 * 37 %% 101 AS runs,
        (i %% 64) / 4 AS score, 'page-' || i %% 7 AS page, 'https://example.com/items/' || i AS url,
        md5((i %% 5)::TEXT)::UUID AS device
      FROM range(%d, %d) t(i)
      """;

  @Test
  void readsAndCompactsTheGoldenStore() throws Exception {
    files.writeFile("t/a.parquet", ROWS.formatted(0, 8000));
    files.writeFile("t/b.parquet", ROWS.formatted(8000, 8300));
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = new IndexedTable(describeTable(catalog, "t").definition(), 2);
    if (Boolean.getBoolean("sluice.golden.write")) {
      Files.write(GOLDEN_FILE, writeStore(table, listParts(catalog, "t")));
    }

    readStore(table, Unpooled.wrappedBuffer(Files.readAllBytes(GOLDEN_FILE)));

    assertThat(getManifest(table).level0()).hasSize(1);
    assertStoredRows(table, "t/*");
    compactTable(table);
    assertStoredRows(table, "t/*");
  }

  private byte[] writeStore(IndexedTable table, List<FilePart> parts) {
    map = new PartitionMap(Map.of(Value.fromLong(1), 2), Map.of());
    indexParts(table, parts.stream().filter(part -> part.rowCount() == 8000).toList());
    List<ObjectKey> level0Keys = List.copyOf(store.objects.keySet());
    compactTable(table);
    level0Keys.forEach(store.objects::remove);
    commitDelta(table, new TableDelta(List.of(), List.of(), 8000, 0));
    ByteBuf output = Unpooled.buffer().writeInt(SegmentCodec.FORMAT_VERSION);
    map.encode(output);
    getManifest(table).encode(output);
    Indexer.Result arrival =
        indexParts(table, parts.stream().filter(part -> part.rowCount() == 300).toList());
    TableDelta.addBatches(List.of(arrival.batch())).encode(output);
    WirePrimitives.writeList(
        output,
        List.copyOf(partitionManifests.entrySet()),
        entry -> {
          entry.getKey().encode(output);
          entry.getValue().encode(output.writeLong(entry.getKey().computeHash()));
        });
    WirePrimitives.writeList(
        output,
        List.copyOf(store.objects.entrySet()),
        entry -> {
          WirePrimitives.writeText(output, entry.getKey().path());
          WirePrimitives.writeBytes(output, entry.getValue());
        });
    return ByteBufUtil.getBytes(output);
  }

  private void readStore(IndexedTable table, ByteBuf input) {
    assertThat(input.readInt())
        .as("the version of the encodings, with which the store's version must change")
        .isEqualTo(SegmentCodec.FORMAT_VERSION);
    map = PartitionMap.decode(input);
    tableManifests.put(
        table.computeTableId(), TableManifest.decode(input).applyDelta(TableDelta.decode(input)));
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      PartitionId partition = PartitionId.decode(input);
      assertThat(input.readLong()).isEqualTo(partition.computeHash());
      PartitionManifest stored = PartitionManifest.decode(input);
      // A table's id covers its location, which differs from run to run.
      partitionManifests.put(
          partition,
          PartitionManifest.EMPTY.applyDelta(
              new PartitionDelta(
                  table.computeTableId(),
                  List.of(),
                  stored.tables().values().iterator().next(),
                  List.copyOf(stored.dictionaries().values()))));
    }
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      store.objects.put(
          new ObjectKey(WirePrimitives.readText(input)), WirePrimitives.readBytes(input));
    }
    // New objects must not repeat the stored ids.
    ids.setSeed(2);
  }
}
