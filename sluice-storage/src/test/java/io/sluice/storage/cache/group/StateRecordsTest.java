package io.sluice.storage.cache.group;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.resource.StateStore;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts with one stored state of a segment that small tenants share. */
class StateRecordsTest {
  private static final String STATE = "the aggregate of some rows";
  private static final String LABEL = "the name of a fragment";
  private static final SegmentKey KEY = new SegmentKey.Remainder(7);
  private static final Interval ROWS = new Interval(0, 100);
  private static final long MEMBERSHIP_HASH = 11;

  @TempDir Path dataDirectory;
  @TempDir Path cacheDirectory;
  private TestWorker worker;
  private TableSnapshot table;

  @BeforeEach
  void storeState() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(dataDirectory)) {
      files.writeFile(
          "t/a.parquet", "SELECT i % 3 AS tenant_id, i AS amount FROM range(20000) t(i)");
    }
    startWorker();
    findRecords(KEY, MEMBERSHIP_HASH, 0, 0)
        .writeState(ROWS, 64, output -> output.put(STATE.getBytes(ISO_8859_1)));
  }

  @AfterEach
  void stopWorker() {
    worker.getStorage().close();
  }

  @Test
  void servesOnlyTheSameRowsAndFragmentAfterRestart() {
    stopWorker();
    startWorker();

    StateRecords records = findRecords(KEY, MEMBERSHIP_HASH, 0, 0);
    assertThat(ISO_8859_1.decode(records.readState(ROWS)).toString()).isEqualTo(STATE);
    assertThat(records.readState(new Interval(0, 99))).isNull();
    assertThat(findRecords(new SegmentKey.Remainder(8), MEMBERSHIP_HASH, 0, 0).readState(ROWS))
        .isNull();
    assertThat(
            findRecords(new SegmentKey.Tenant(Value.fromLong(7)), MEMBERSHIP_HASH, 0, 0)
                .readState(ROWS))
        .isNull();
    assertThat(findRecords(KEY, MEMBERSHIP_HASH, 1, 0).readState(ROWS)).isNull();
    assertThat(findRecords(KEY, MEMBERSHIP_HASH, 0, 1).readState(ROWS)).isNull();
  }

  /** A merge and a load of the same files can give different tenants segments of their own. */
  @Test
  void ignoresTheStateOfARemainderWithOtherTenants() {
    assertThat(findRecords(KEY, MEMBERSHIP_HASH + 1, 0, 0).readState(ROWS)).isNull();
  }

  @Test
  void erasesStatesWithTheirRows() throws IOException {
    assertThat(readCacheFiles()).contains(STATE, LABEL);
    worker.deleteTable(table);
    assertThat(readCacheFiles()).doesNotContain(STATE, LABEL);
  }

  @Test
  void erasesStatesOfRowsThatWereDeletedBeforeARestart() throws IOException {
    stopWorker();
    try (Stream<Path> paths = Files.list(cacheDirectory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Files.delete(path);
      }
    }
    assertThat(readCacheFiles()).contains(STATE);
    startWorker();
    assertThat(readCacheFiles()).doesNotContain(STATE);
  }

  private void startWorker() {
    worker =
        new TestWorker(
            TestWorker.configureDisk(dataDirectory.toString(), cacheDirectory, 1 << 30), 16 << 20);
    table = worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t");
    worker.readTable(table);
    worker.runOperations();
  }

  private StateRecords findRecords(
      SegmentKey key, long membershipHash, long maskHash, int fragmentNumber) {
    Manifest manifest = TestWorker.listManifests(table).getFirst();
    FileGroup group =
        worker.getCache().getTable(manifest.table()).findGroup(manifest.parts().getFirst().id());
    var segment = new Segment.Identity(group.getId(), key, membershipHash, group.getPartIds());
    return requireNonNull(
        new StateRecords.Source(group, segment, List.of())
            .findRecords(
                new StateStore.FragmentName(
                    new byte[] {(byte) fragmentNumber}, () -> LABEL.getBytes(ISO_8859_1)),
                maskHash,
                new EncodedColumn[0]));
  }

  private String readCacheFiles() throws IOException {
    StringBuilder content = new StringBuilder();
    try (Stream<Path> paths = Files.walk(cacheDirectory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        content.append(Files.readString(path, ISO_8859_1));
      }
    }
    return content.toString();
  }
}
