package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.memory.PinnedMemory;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class TableQuotaTest extends CatalogFixture {
  private static final int TABLE_COUNT = 400;

  @Test
  void leavesOutTablesThatDoNotFitUntilOthersLeave() throws Exception {
    for (int index = 0; index < TABLE_COUNT; index++) {
      Files.createDirectory(getTablePath(index));
    }
    worker = new TestWorker(directory.toString(), 8 << 20);
    RefreshingCatalog catalog = openCatalog();
    assertThat(catalog.getTableStatuses()).hasSizeBetween(200, 300).containsKey("u000");
    assertThat(catalog.getSnapshot().lacksTables("")).isTrue();
    PinnedMemory others = new PinnedMemory(worker.getPool());
    assertThat(others.tryResize(others.getLimitBytes() * 3 / 4)).isFalse();

    for (int index = 0; index < TABLE_COUNT / 2; index++) {
      Files.delete(getTablePath(index));
    }
    catalog.refreshSnapshot();
    assertThat(catalog.getTableStatuses()).hasSize(TABLE_COUNT / 2).containsKey("u399");
    assertThat(catalog.getSnapshot().lacksTables("")).isFalse();
  }

  private Path getTablePath(int index) {
    return directory.resolve("u%03d".formatted(index));
  }
}
