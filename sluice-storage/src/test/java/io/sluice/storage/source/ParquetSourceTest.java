package io.sluice.storage.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.NestedType;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.store.RoutingObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ParquetSourceTest extends CatalogFixture {
  private FooterCache footers;

  @BeforeEach
  void createFooterCache() {
    footers = new FooterCache(new RoutingObjectStore(directory.toString(), null), worker.getPool());
  }

  @Test
  void sharesOneProjectionOfTheStoredMembersAmongEqualSchemas() throws Exception {
    files.writeFile("t/wide.parquet", "SELECT {a: 1, b: 2, c: 3} AS item");
    files.writeFile("t/narrow/day=1/a.parquet", "SELECT {b: 4} AS item");
    files.writeFile("t/narrow/day=2/a.parquet", "SELECT {b: 5} AS item");

    List<ColumnBinding> bindings =
        BoundRanges.bindRanges(createBinder(listColumns()), listRanges("t/narrow"), footers)
            .rowGroups()
            .stream()
            .map(rowGroup -> rowGroup.file().bindings()[0])
            .toList();

    assertThat(bindings).hasSize(2).first().isSameAs(bindings.getLast());
    FieldProjection projection = ((ColumnBinding.Stored) bindings.getFirst()).field();
    assertThat(((FieldProjection.Struct) projection).members()).containsOnlyKeys("b");
  }

  @Test
  void sharesFootersThatAreInUseAfterTheirEviction() throws Exception {
    Path path = files.writeFile("t/a.parquet", "SELECT {a: 1, b: 2} AS item");
    List<Column> columns = listColumns();
    List<RowGroupRange> ranges = listRanges("t");
    FileBinder binder = createBinder(columns);
    ParquetSource source = ParquetSource.openRanges(binder, ranges, footers);
    Files.delete(path);
    footers.evictAll();

    assertThat(ParquetSource.openRanges(createBinder(columns), ranges, footers))
        .isNotSameAs(source);
    // Types with another order of members are equal, but their values are not.
    NestedType reversed =
        NestedType.createStruct(
            new LinkedHashMap<>(columns.getFirst().nestedType().fields()).reversed());
    assertFailure(
        () ->
            ParquetSource.openRanges(
                createBinder(List.of(Column.createNested("item", reversed))), ranges, footers),
        SqlState.UNDEFINED_FILE,
        "a.parquet");
    assertThat(ParquetSource.openRanges(binder, ranges, footers)).isSameAs(source);
  }

  @Test
  void weighsNamesAndBounds() throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT {%s: repeat('x', 100)} AS item FROM range(2048 * 100)"
            .formatted("n".repeat(20_000)),
        "ROW_GROUP_SIZE 2048");
    List<RowGroupRange> ranges = listRanges("t");

    assertThat(
            List.of(
                BoundRanges.estimateOpenBytes(ranges, 1),
                ParquetSource.openRanges(createBinder(listColumns()), ranges, footers)
                    .estimateRetainedBytes()))
        .allMatch(byteCount -> byteCount > 20_000 + 100 * 2 * 100);
  }

  private List<Column> listColumns() {
    return openCatalog().getSnapshot().findTable("t").getColumns();
  }

  private FileBinder createBinder(List<Column> columns) {
    return new FileBinder(TableLayout.createLayout(columns, -1), directory + "/t", List.of());
  }

  private List<RowGroupRange> listRanges(String relativePath) {
    return footers.getStore().listObjects(directory + "/" + relativePath).stream()
        .map(object -> {
          ParquetFooter footer = footers.getFooter(object);
          return new RowGroupRange(
              object,
              footer.hash(),
              0,
              footer.rowGroups().size(),
              footer.schema().estimateRetainedBytes(),
              footer.estimateRowGroupBytes(),
              FileOverlay.NONE);
        })
        .toList();
  }
}
