package io.sluice.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.ingest.table.TableFormat;
import io.sluice.ingest.table.TableSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaintenanceTest {
  private TestTable table;
  private TestTable.Writer writer;

  @BeforeEach
  void createTable(@TempDir Path directory) throws IOException {
    table =
        new TestTable(
            directory,
            "tenant_id int, event_time timestamptz, id bigint, tags text[], body jsonb",
            new TableSettings(null, Duration.ofHours(1), 30, null));
    writer = table.new Writer();
  }

  @Test
  void sortsCompactedRowsByTenantAndTime() {
    for (int id = 0; id < 8; id++) {
      writer.appendBatch(
          null,
          "{\"tenant_id\": %d, \"event_time\": \"2200-01-01 00:00:%d\", \"id\": %d, \"tags\": [\"a\"], \"body\": {}}"
              .formatted(id % 2, 59 - id, id));
    }
    assertThat(writer.maintainer.rewriteFiles()).isTrue();
    assertThat(table.readIds()).containsExactly(6L, 4L, 2L, 0L, 7L, 5L, 3L, 1L);
    assertThat(table.loadMetadata().currentSnapshot().operation()).isEqualTo("replace");
    assertThat(writer.maintainer.rewriteFiles()).isFalse();
  }

  @Test
  void keepsRowsAcrossPagesAndRowGroups() {
    table.maxRewriteBytes = 64 << 20;
    writer = table.new Writer();
    int rowCount = 140_000;
    for (int file = 0; file < 10; file++) {
      writer.appendBatch(
          null,
          LongStream.range((long) file * rowCount / 10, (file + 1L) * rowCount / 10)
              .mapToObj(id ->
                  "{\"tenant_id\": %d, \"id\": %d, \"tags\": [%s]}"
                      .formatted(
                          -id,
                          id,
                          id % 3 == 0 ? "" : "\"" + "x".repeat((int) id % 50) + "\", null"))
              .collect(Collectors.joining()));
    }
    assertThat(writer.maintainer.rewriteFiles()).isTrue();
    assertThat(table.readIds())
        .isEqualTo(LongStream.range(0, rowCount).boxed().toList().reversed());
  }

  @Test
  void removesOnlyExpiredRows() {
    writer.appendBatch(null, formatRow(1, 40) + formatRow(2, 31));
    writer.appendBatch(null, formatRow(3, 40) + formatRow(4, 29));
    writer.appendBatch(null, formatRow(5, 40) + "{\"id\": 6}");
    writer.appendBatch(null, "{\"id\": 7}");
    while (writer.maintainer.rewriteFiles()) {
      assertThat(table.loadMetadata().currentSnapshot().operation()).isNotEqualTo("replace");
    }
    assertThat(table.readIds()).containsExactlyInAnyOrder(4L, 6L, 7L);
  }

  @Test
  void keepsRowsWhoseRetentionIsExtendedDuringTheRewrite() {
    writer.appendBatch(null, formatRow(1, 40) + formatRow(2, 1));
    runBeforeNext(
        "write", ".parquet", () -> table.setProperties(Map.of("sluice.retention-days", "0")));
    assertThatThrownBy(writer.maintainer::rewriteFiles).hasMessageContaining("outdated");
    assertThat(table.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void keepsRowsDeletedThatAnotherEngineDeletesDuringTheRewrite() {
    appendFiles(8);
    runBeforeNext("write", ".parquet", this::commitDeleteFile);
    assertThatThrownBy(writer.maintainer::rewriteFiles).hasMessageContaining("outdated");
    assertThat(writer.maintainer.rewriteFiles()).isFalse();
  }

  @Test
  void deletesReplacedFilesOneSweepAfterTheirSnapshotsExpire() {
    String foreignFile = table.location + "/data/00000-0-uncommitted.parquet";
    table.store.files.put(foreignFile, new byte[1]);
    appendFiles(8);
    writer.maintainer.rewriteFiles();
    table.now = table.now.plus(Duration.ofHours(2));

    writer.maintainer.sweepFiles();
    assertThat(table.store.listNames(table.location + "/data")).hasSize(10);
    writer.maintainer.sweepFiles();
    assertThat(table.store.listNames(table.location + "/data"))
        .containsExactlyInAnyOrder(
            TableFormat.getFileName(foreignFile),
            TableFormat.getFileName(table.listFiles().getFirst().location()));

    long sequenceNumber = table.loadMetadata().lastSequenceNumber();
    writer.maintainer.sweepFiles();
    assertThat(table.loadMetadata().lastSequenceNumber()).isEqualTo(sequenceNumber);
  }

  @Test
  void writesTheFileOfAPausedWriterAgainAfterItWasSwept() {
    TestTable.Writer other = table.new Writer();
    runBeforeNext(
        "create",
        ".metadata.json",
        () -> {
          other.maintainer.sweepFiles();
          other.appendBatch(null, "{\"id\": 2}");
          for (int count = 0; count < 3; count++) {
            other.maintainer.sweepFiles();
          }
          assertThat(table.store.listNames(table.location + "/data")).hasSize(1);
        });
    writer.appendBatch(null, "{\"id\": 1}");
    assertThat(table.readIds()).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void deletesNothingWhileAManifestIsTruncated() {
    appendFiles(2);
    List<DataFile> files = table.listFiles();
    table.store.files.replaceAll((location, content) ->
        location.endsWith("-m0.avro") ? Arrays.copyOf(content, content.length - 20) : content);
    TestTable.Writer restarted = table.new Writer();
    for (int count = 0; count < 3; count++) {
      assertThatThrownBy(restarted.maintainer::sweepFiles).isInstanceOf(RuntimeException.class);
    }
    assertThat(files).allMatch(file -> table.store.files.containsKey(file.location()));
  }

  @Test
  void compactsAroundADamagedFile() {
    appendFiles(9);
    table.store.files.put(table.listFiles().getFirst().location(), new byte[100]);
    assertThatThrownBy(writer.maintainer::rewriteFiles).hasMessageContaining("corrupt");
    assertThat(writer.maintainer.rewriteFiles()).isTrue();
    assertThat(table.listFiles()).hasSize(2);
  }

  @Test
  void remembersKeysThroughMergesUntilTheirWindowEnds() {
    for (int group = 0; group < 40; group++) {
      writer.appendBatches(
          LongStream.range(group * 100L, group * 100L + 100)
              .mapToObj(id -> table.parseBatch("key" + id, "{\"id\": " + id + "}"))
              .toList());
    }
    assertThat(table.store.listNames(table.location + "/_sluice/keys")).hasSizeBetween(2, 5);
    TestTable.Writer restarted = table.new Writer();
    table.now = table.now.plus(Duration.ofHours(1));
    assertThat(LongStream.range(0, 4000).filter(id -> id % 7 == 0))
        .noneMatch(id -> restarted.appendBatch("key" + id, "{\"id\": " + id + "}"));

    table.now = table.now.plus(Duration.ofMinutes(6));
    assertThat(restarted.appendBatch("key0", "{\"id\": 0}")).isTrue();
    assertThat(table.store.listNames(table.location + "/_sluice/keys")).hasSize(1);
  }

  @Test
  void refusesKeyedBatchesWhileTheirFileIsDamaged() {
    writer.appendBatch("first", "{\"id\": 1}");
    table.store.files.forEach((location, content) -> {
      if (location.endsWith(".keys")) {
        content[9] ^= 1;
      }
    });
    assertThatThrownBy(() -> table.new Writer().appendBatch("first", "{\"id\": 1}"))
        .hasMessageContaining("damaged");
    assertThat(table.readIds()).containsExactly(1L);
  }

  private String formatRow(long id, int ageDays) {
    return "{\"id\": %d, \"event_time\": \"%s\"}"
        .formatted(id, table.now.minus(Duration.ofDays(ageDays)));
  }

  private void appendFiles(int fileCount) {
    for (int id = 0; id < fileCount; id++) {
      writer.appendBatch(null, "{\"id\": " + id + "}");
    }
  }

  private void commitDeleteFile() {
    table.new Writer()
        .committer.commitChange(
            Duration.ofSeconds(10),
            stage -> {
              stage
                  .getTable()
                  .newRowDelta()
                  .addDeletes(
                      FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                          .ofPositionDeletes()
                          .withPath(table.location + "/data/deletes.parquet")
                          .withFileSizeInBytes(1)
                          .withRecordCount(1)
                          .build())
                  .commit();
              return true;
            });
  }

  /** Pauses the next {@code expectedOperation} on a file with {@code suffix} for {@code action}. */
  private void runBeforeNext(String expectedOperation, String suffix, Runnable action) {
    table.store.interceptor =
        new MemoryFileStore.Interceptor() {
          @Override
          public <T> T runCall(String operation, String location, Supplier<T> call) {
            if (operation.equals(expectedOperation) && location.endsWith(suffix)) {
              table.store.interceptor = MemoryFileStore.DIRECT;
              action.run();
            }
            return call.get();
          }
        };
  }
}
