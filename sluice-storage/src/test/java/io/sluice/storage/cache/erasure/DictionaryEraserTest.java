package io.sluice.storage.cache.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Value;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.dictionary.DictionarySet;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segment.DictionaryEvent;
import io.sluice.storage.segment.DictionaryRequest;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.TableDefinition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two tables share the dictionaries of their tenants, and one of them loses a file. */
class DictionaryEraserTest {
  private static final long POOL_BYTES = 1 << 24;
  private static final String DELETED_PREFIX = "deleted-";

  enum Residence {
    MEMORY_ONLY,
    MEMORY_AND_DISK,
    DISK_ONLY,
    DISK_AFTER_RESTART
  }

  @TempDir Path directory;
  private TableSnapshot events;
  private TableSnapshot users;

  @ParameterizedTest
  @EnumSource
  void erasesDeletedValuesAndKeepsOtherRows(Residence residence) throws Exception {
    boolean hasDisk = residence != Residence.MEMORY_ONLY;
    TestWorker worker = startWorker("first", hasDisk);
    Set<Long> deletedIds = loadTablesAndDeleteFile(worker, DELETED_PREFIX);
    List<List<Value>> expectedRows = readTables(startWorker("reference", false));
    assertThat(readCachedText(worker, "first")).contains(DELETED_PREFIX);
    if (residence == Residence.DISK_ONLY) {
      worker.evictBytes(Long.MAX_VALUE);
    } else if (residence == Residence.DISK_AFTER_RESTART) {
      worker = startWorker("first", true);
    }
    deleteSourceFiles();

    deleteParts(worker, deletedIds);
    worker.runOperations();

    TestWorker.assertSameRows(readTables(worker), expectedRows);
    assertThat(readCachedText(worker, "first").contains(DELETED_PREFIX)).isFalse();
    if (hasDisk) {
      TestWorker restarted = startWorker("first", true);
      TestWorker.assertSameRows(readTables(restarted), expectedRows);
      assertThat(findEmailFamily(restarted).getCurrentKey(createTenantKey()).generation())
          .isEqualTo(1);
    }
  }

  /** The damage makes the worker rebuild the dictionary, and so hides its earlier records. */
  @Test
  void erasesDamagedDictionaryRecords() throws Exception {
    TestWorker first = startWorker("first", true);
    Set<Long> deletedIds = loadTablesAndDeleteFile(first, DELETED_PREFIX);
    // These rows keep the log file from being rewritten without its obsolete records.
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile(
          "data/large/a.parquet",
          "SELECT 1 AS tenant_id, (hash(i) >> 1)::BIGINT AS number FROM range(60000) t(i)");
    }
    first.readTable(first.getStorage().openCatalog("tenant_id").getSnapshot().findTable("large"));
    first.runOperations();
    try (Stream<Path> paths = Files.walk(directory.resolve("first"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        String content = Files.readString(path, StandardCharsets.ISO_8859_1);
        Files.writeString(path, content.replace("user-", "USER-"), StandardCharsets.ISO_8859_1);
      }
    }
    TestWorker worker = startWorker("first", true);
    TestWorker.assertSameRows(readTables(worker), readTables(startWorker("reference", false)));
    worker.runOperations();

    deleteParts(worker, deletedIds);
    worker.runOperations();

    assertThat(readCachedText(worker, "first").contains(DELETED_PREFIX)).isFalse();
  }

  @Test
  void startsAnotherPassAfterAFailure() throws Exception {
    TestWorker worker = startWorker("first", true);
    Set<Long> deletedIds = loadTablesAndDeleteFile(worker, "kept-");
    AtomicInteger passCount = new AtomicInteger();
    worker
        .getCache()
        .getEraser()
        .setDerivedCache(
            new DerivedCache() {
              @Override
              public void removeParts(LongPredicate partIds) {}

              @Override
              public void removeDictionaries(LongPredicate domainIds) {
                if (passCount.incrementAndGet() == 1) {
                  throw new IllegalStateException("the first pass fails");
                }
              }
            });

    deleteParts(worker, deletedIds);
    worker.runOperations();

    assertThat(passCount).hasValueGreaterThan(1);
  }

  @Test
  void keepsDictionaryWhoseValuesAreAllStillUsed() throws Exception {
    TestWorker worker = startWorker("first", true);
    Set<Long> deletedIds = loadTablesAndDeleteFile(worker, "kept-");
    worker.evictBytes(Long.MAX_VALUE);
    long verifiedCount = DictionaryEvent.VERIFIED_ENTRIES.getCount();

    deleteParts(worker, deletedIds);
    worker.runOperations();

    assertThat(DictionaryEvent.VERIFIED_ENTRIES.getCount()).isGreaterThan(verifiedCount);
    assertThat(findEmailFamily(worker).getCurrentKey(createTenantKey()).generation()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void returnsSameRowsWhileDictionariesAreReplaced(int seed) throws Exception {
    Random random = new Random(seed);
    TestWorker worker = startWorker("first", true);
    Set<Long> deletedIds = loadTablesAndDeleteFile(worker, DELETED_PREFIX);
    List<List<Value>> expectedRows = readTables(startWorker("reference", false));
    deleteParts(worker, deletedIds);
    worker.setScanInterleaving(() -> worker.runRandomOperation(random));

    for (int round = 0; round < 6; round++) {
      worker.evictBytes(random.nextLong(1 + worker.getCache().getReservedBytes()));
      TestWorker.assertSameRows(readTables(worker), expectedRows);
    }
    worker.runOperations();

    assertThat(readCachedText(worker, "first").contains(DELETED_PREFIX)).isFalse();
    worker.evictBytes(Long.MAX_VALUE);
    assertThat(worker.getCache().getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {DELETED_PREFIX, "kept-"})
  void exportsOnlyDictionariesWithoutDeletedValues(String prefix) throws Exception {
    TestWorker worker = startWorker("first", true);
    Set<Long> deletedIds = loadTablesAndDeleteFile(worker, prefix);
    TableDefinition table = TestWorker.listManifests(events).getFirst().table();
    SegmentKey key = createTenantKey();
    DictionaryRequest request =
        new DictionaryRequest(
            table, key.getBucket(), List.of(new DictionaryRequest.Reference(1, key, 0, 0)));
    worker.evictBytes(Long.MAX_VALUE);
    worker.getCache().getEraser().requestPass();
    worker
        .getCache()
        .getTables()
        .deleteStoredGroups(
            worker
                .getCache()
                .getTable(table)
                .getResources()
                .storedGroups()
                .findGroups(deletedIds::contains));

    String reply =
        new String(worker.answerRequest(request).join().orElseThrow(), StandardCharsets.ISO_8859_1);

    assertThat(reply.contains("kept-")).isEqualTo(!prefix.equals(DELETED_PREFIX));
    assertThat(reply).doesNotContain(DELETED_PREFIX);
  }

  /** Returns the ids of the deleted parts, whose values begin with {@code prefix}. */
  private Set<Long> loadTablesAndDeleteFile(TestWorker worker, String prefix) throws Exception {
    String query =
        """
        SELECT CASE WHEN i %% 50 = 0 THEN 10 + i %% 7 ELSE i %% 3 END AS tenant_id,
          CASE WHEN i %% 11 > 0 THEN '%s' || i %% 200 END AS email FROM range(9000) t(i)
        """;
    Set<Long> partIds = new HashSet<>();
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile("data/users/kept.parquet", query.formatted("user-"));
      Path deleted = files.writeFile("data/events/deleted.parquet", query.formatted(prefix));
      openTables();
      readTables(worker);
      worker.runOperations();
      TestWorker.listManifests(events)
          .forEach(manifest -> manifest.parts().forEach(part -> partIds.add(part.id())));
      files.writeFile("data/events/kept.parquet", query.formatted("kept-"));
      Files.delete(deleted);
    }
    openTables();
    readTables(worker);
    worker.runOperations();
    return partIds;
  }

  private static void deleteParts(TestWorker worker, Set<Long> partIds) {
    worker.getCache().deleteParts(partIds::contains);
    worker.getCache().getEraser().requestPass();
  }

  private void deleteSourceFiles() throws IOException {
    Files.delete(directory.resolve("data/users/kept.parquet"));
    Files.delete(directory.resolve("data/events/kept.parquet"));
  }

  private void openTables() {
    CatalogSnapshot snapshot =
        startWorker("catalog", false).getStorage().openCatalog("tenant_id").getSnapshot();
    events = snapshot.findTable("events");
    users = snapshot.findTable("users");
  }

  private List<List<Value>> readTables(TestWorker worker) {
    return Stream.of(events, users).flatMap(table -> worker.readTable(table).stream()).toList();
  }

  /** Returns the worker's cache files, and the entries of its dictionaries in memory. */
  private String readCachedText(TestWorker worker, String name) throws IOException {
    StringBuilder text = new StringBuilder();
    if (worker.getCache().hasDiskTier()) {
      try (Stream<Path> paths = Files.walk(directory.resolve(name))) {
        for (Path path : paths.filter(Files::isRegularFile).toList()) {
          text.append(Files.readString(path, StandardCharsets.ISO_8859_1));
        }
      }
    }
    DictionarySet dictionarySet = findEmailFamily(worker);
    for (SharedDictionary.Key key : dictionarySet.listResidentKeys()) {
      try (LoadBudget budget = new LoadBudget(dictionarySet.getResources().queue(), true, 1)) {
        SharedDictionary dictionary = dictionarySet.pinDictionary(key, budget);
        BytesVector entries = (BytesVector) dictionary.getDomain().getDictionary().getValues();
        text.append(new String(entries.getData(), StandardCharsets.ISO_8859_1));
        dictionary.releasePin();
      }
    }
    return text.toString();
  }

  private DictionarySet findEmailFamily(TestWorker worker) {
    TableDefinition table = TestWorker.listManifests(events).getFirst().table();
    return worker.getCache().getTable(table).getColumn(1).getDictionarySet();
  }

  private static SegmentKey createTenantKey() {
    return new SegmentKey.Tenant(Value.fromLong(1));
  }

  private TestWorker startWorker(String name, boolean hasDisk) {
    return new TestWorker(
        TestWorker.configureDisk(
            directory.resolve("data").toString(), directory.resolve(name), hasDisk ? 1 << 30 : 0),
        POOL_BYTES);
  }
}
