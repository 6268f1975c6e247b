package io.sluice.storage.cache.dictionary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.catalog.TableSnapshot;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DictionaryChainTest {
  /**
   * A write holds the chain's monitor while it reserves memory, which needs the eviction's lock.
   */
  @Test
  void evictsDictionaryWhileItsChainIsWritten(@TempDir Path directory) throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile(
          "t/a.parquet", "SELECT 1 AS tenant_id, 'page' || i % 500 AS page FROM range(50000) t(i)");
    }
    TestWorker worker = new TestWorker(directory.toString(), 64 << 20);
    TableSnapshot table = worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t");
    worker.readTable(table);
    worker.runOperations();
    CachedTable cached = worker.getCache().streamTables().findFirst().orElseThrow();
    DictionarySet dictionaries = cached.getColumn(1).getDictionarySet();
    SharedDictionary dictionary =
        dictionaries.tryPinDictionary(dictionaries.listResidentKeys().getFirst());
    dictionary.releasePin();

    synchronized (dictionary.getChain()) {
      CompletableFuture.runAsync(() -> worker.evictBytes(Long.MAX_VALUE)).get(30, TimeUnit.SECONDS);
    }

    assertThat(dictionaries.hasDictionaries()).isFalse();
  }
}
