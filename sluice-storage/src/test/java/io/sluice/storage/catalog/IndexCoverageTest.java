package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.catalog.IndexedSnapshot.LogVersion;
import io.sluice.storage.segmentstore.manifest.ColumnSet;
import io.sluice.storage.segmentstore.manifest.IndexedBatch;
import io.sluice.storage.segmentstore.manifest.IndexedPart;
import io.sluice.storage.segmentstore.manifest.TableDelta;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexCoverageTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT), new Column("event_time", DataType.TIMESTAMP));

  private static final int PART_COUNT = 6000;
  private static final int TAIL_PART_COUNT = 31;
  private static final int PARTS_PER_MANIFEST = 3;

  @Test
  void describesOnlyTheDifferenceBetweenTheSnapshotAndTheLog() {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    TableDefinition table = catalog.defineTable(COLUMNS);
    List<FilePart> parts =
        IntStream.range(0, PART_COUNT)
            .mapToObj(index ->
                MemoryCatalog.describeRows(
                    table, List.of(List.of(Value.fromLong(1), Value.fromLong(index))), index))
            .toList();

    // The log still has the first two parts, and lacks the last ones.
    int indexedCount = PART_COUNT - TAIL_PART_COUNT;
    ColumnSet columns = new ColumnSet(Set.of(), Set.of());
    List<IndexedPart> indexed =
        IntStream.range(0, indexedCount)
            .mapToObj(index -> new IndexedPart(parts.get(index).id(), index, 1, columns))
            .toList();
    TableManifest manifest =
        TableManifest.EMPTY.applyDelta(
            TableDelta.addBatches(List.of(new IndexedBatch(List.of(), indexed, List.of()))));
    catalog.putManifests(
        "events",
        table,
        parts.stream().skip(2).gather(Gatherers.windowFixed(PARTS_PER_MANIFEST)).toList());
    IndexCoverage coverage =
        IndexCoverage.compareParts(
            catalog.getSnapshot().listTables().getFirst(),
            -1,
            new IndexCoverage.Log(new LogVersion(1, 1, 1, 1, 1, indexedCount), manifest, 1),
            Set.of());

    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                COLUMNS.getFirst(), ScanPredicate.Comparison.EQUAL, List.of(Value.fromLong(1))));
    List<Split> splits = coverage.selectSplits(constraints);
    assertThat(splits).hasSize(1);
    assertThat(splits.getFirst().manifests().stream().flatMap(each -> each.parts().stream()))
        .containsExactlyElementsOf(parts.subList(indexedCount, PART_COUNT));
    IndexedSnapshot snapshot = requireNonNull(splits.getFirst().indexed()).snapshot();
    assertThat(snapshot.getMaskedRowIds()).containsExactly(new Int64Range(0, 1));

    ByteBuf encoded = Unpooled.buffer();
    snapshot.encode(encoded);
    assertThat(encoded.readableBytes()).isLessThan(256);
    assertThat(IndexedSnapshot.decode(encoded).getId()).isEqualTo(snapshot.getId());
  }
}
