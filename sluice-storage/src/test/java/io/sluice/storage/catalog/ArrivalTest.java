package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.RoutingObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that a refresh adds to a snapshot without visiting the others. */
class ArrivalTest extends CatalogFixture {
  private static final List<String> FILE_QUERIES =
      List.of(
          "SELECT id % 7 AS tenant_id, id FROM range(3000) t(id)",
          "SELECT id, id % 7 AS tenant_id FROM range(40) t(id)",
          "SELECT id % 7 AS tenant_id, id, 'a' AS label FROM range(5) t(id)",
          "SELECT id % 7 AS tenant_id, id, 1 AS label FROM range(9) t(id)",
          "SELECT 1::BIGINT AS tenant_id, 1::BIGINT AS id WHERE false");

  /** Rare files change the columns, their order or types, the clustering or the defects. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void givesTheTableThatANewCatalogFinds(int seed) throws Exception {
    Random random = new Random(seed);
    List<Path> originals = new ArrayList<>();
    for (String query : FILE_QUERIES) {
      originals.add(files.writeFile("." + originals.size() + ".parquet", query));
    }
    copyFile(originals.getFirst(), "t/day=5/m.parquet");
    RefreshingCatalog catalog = openCatalog();
    for (int round = 0; round < 16; round++) {
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        String day = random.nextInt(24) == 0 ? "late" : Integer.toString(random.nextInt(10));
        copyFile(
            originals.get(random.nextInt(4) == 0 ? random.nextInt(originals.size()) : 0),
            "t/day=%s/%x.parquet".formatted(day, random.nextLong()));
      }

      catalog.refreshSnapshot();

      RefreshingCatalog fresh = openCatalog();
      TableSnapshot actual = catalog.getSnapshot().findTable("t");
      TableSnapshot expected = fresh.getSnapshot().findTable("t");
      assertThat(actual.getColumns()).isEqualTo(expected.getColumns());
      assertThat(actual.findChangesSince(expected))
          .isEqualTo(new PartChanges(List.of(), List.of()));
      assertThat(actual.getRowCount()).isEqualTo(expected.getRowCount());
      assertThat(catalog.getTableStatuses().get("t"))
          .usingRecursiveComparison()
          .isEqualTo(fresh.getTableStatuses().get("t"));
      assertThat(scanTable(catalog.getSnapshot(), "id", "day", "tenant_id=3"))
          .isEqualTo(scanTable(fresh.getSnapshot(), "id", "day", "tenant_id=3"));
      fresh.close();
    }
  }

  /** Only a build that examines all files collects their defects anew. */
  @Test
  void examinesAllFilesOnlyIfAnArrivalAffectsThem() throws Exception {
    String location = directory.resolve("t").toString();
    FooterCache footers =
        new FooterCache(new RoutingObjectStore(directory.toString(), null), worker.getPool());
    FileReservation reservation =
        new FileReservation(location, worker.getPool(), new ReservationGroup());
    TimeColumnSelector timeColumn = new TimeColumnSelector(() -> null);
    TableAssembler assembler = new TableAssembler("t", location, "tenant_id", timeColumn, footers);
    TableStateBuilder builder =
        new TableStateBuilder(
            location, assembler, reservation, footers, worker, new VerificationScheduler());
    DirectoryTable table =
        new DirectoryTable(
            new TableContext(
                location, "tenant_id", timeColumn, footers, worker, reservation, builder));
    Path original = files.writeFile("t/a.parquet", FILE_QUERIES.get(1));
    TableState first = table.refreshState();

    copyFile(original, "t/b.parquet");
    TableState second = table.refreshState();
    copyFile(files.writeFile(".wide.parquet", FILE_QUERIES.get(2)), "t/c.parquet");
    TableState third = table.refreshState();

    assertThat(second.snapshot().findChangesSince(first.snapshot()).addedParts()).hasSize(1);
    assertThat(second.defects()).isSameAs(first.defects());
    assertThat(third.snapshot().getColumns()).hasSize(3);
    assertThat(third.defects()).isNotSameAs(first.defects());
  }

  private void copyFile(Path original, String relativePath) throws IOException {
    Path target = directory.resolve(relativePath);
    Files.createDirectories(target.getParent());
    Files.copy(original, target);
  }
}
