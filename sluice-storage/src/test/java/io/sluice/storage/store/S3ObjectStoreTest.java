package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.object.SegmentStoreContract;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class S3ObjectStoreTest {
  @TempDir static Path serverDirectory;
  private static SeaweedServer server;

  @TempDir Path directory;

  @BeforeAll
  static void startServer() throws Exception {
    server = new SeaweedServer(serverDirectory);
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 30, 24 << 20})
  void readsPartitionedTableWhetherLoadedOrStreamed(long poolBytes) throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      for (int part = 0; part < 3; part++) {
        String key = "t/part=%d/a b.parquet".formatted(part);
        String query =
            "SELECT i % 40 AS tenant_id, hash(i)::VARCHAR AS text, [i] IS NULL AS flag FROM range(60000) t(i)";
        server.putObject("scan/" + key, files.writeFile(key, query, "ROW_GROUP_SIZE 4096"));
      }
      server.putObject(
          "scan/t/_temporary/b.parquet", files.writeFile("hidden.parquet", "SELECT 1 AS other"));
      TestWorker worker = createWorker("scan", "test-secret", poolBytes);
      TableSnapshot table =
          worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t");
      TestWorker.assertSameRows(
          worker.readTable(table),
          files.readRows("'" + directory + "/t/*/*.parquet'", table.getColumns()));
      assertThat(worker.getPool().getQueryBytes()).isZero();
    }
  }

  @Test
  void keepsContractOfSegmentStore() {
    String location = "s3://" + SeaweedServer.BUCKET + "/segments";
    try (RoutingObjectStore objects =
        new RoutingObjectStore(location, server.createConfig("test-secret"))) {
      SegmentStoreContract.checkEmptyStore(StoreRoot.openStore(location, objects).getStore());
    }
  }

  @Test
  void failsRetryablyWhenObjectIsReplacedOrDeleted() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      server.putObject("change/t/a.parquet", files.writeFile("1.parquet", "SELECT 1 AS id"));
      TestWorker worker = createWorker("change", "test-secret", 1 << 28);
      RefreshingCatalog catalog = worker.getStorage().openCatalog("tenant_id");
      server.putObject("change/t/a.parquet", files.writeFile("2.parquet", "SELECT 2 AS id"));
      assertVanished(worker, catalog);
      catalog.refreshSnapshot();
      assertThat(worker.readTable(catalog.getSnapshot().findTable("t")))
          .containsExactly(List.of(Value.fromLong(2)));
      server.deleteObject("change/t/a.parquet");
      assertVanished(createWorker("change", "test-secret", 1 << 28), catalog);
    }
  }

  @Test
  void readsKeysThatXmlOrUrlsMustEncode() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      Path path = files.writeFile("1.parquet", "SELECT 1 AS id");
      List<String> names = List.of("a\u0001b", "a+b", "a b", "a%41", "ü&<");
      for (String name : names) {
        server.putObject("keys/t+ u/" + name + ".parquet", path);
      }
      TestWorker worker = createWorker("keys", "test-secret", 1 << 28);
      TableSnapshot table =
          worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t+ u");
      assertThat(worker.readTable(table)).hasSameSizeAs(names);
    }
  }

  @Test
  void reportsRejectedCredentials() {
    assertThatThrownBy(
            () -> createWorker("scan", "wrong", 1 << 28).getStorage().openCatalog("tenant_id"))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining("s3://tables/scan");
  }

  private static void assertVanished(TestWorker worker, Catalog catalog) {
    assertThatThrownBy(() -> worker.readTable(catalog.getSnapshot().findTable("t")))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getSqlState()).isEqualTo(SqlState.UNDEFINED_FILE));
  }

  private static TestWorker createWorker(String prefix, String secretKey, long poolBytes) {
    String location = "s3://" + SeaweedServer.BUCKET + "/" + prefix;
    return new TestWorker(
        new StorageConfig(location, server.createConfig(secretKey), null, 0, false, false),
        poolBytes);
  }
}
