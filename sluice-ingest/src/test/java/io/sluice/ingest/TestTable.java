package io.sluice.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.NestedType;
import io.sluice.ingest.commit.KeyIndex;
import io.sluice.ingest.commit.KeyRecord;
import io.sluice.ingest.commit.TableCommitter;
import io.sluice.ingest.file.IcebergFileIo;
import io.sluice.ingest.maintenance.MaintenanceContext;
import io.sluice.ingest.maintenance.TableMaintainer;
import io.sluice.ingest.row.BatchParser;
import io.sluice.ingest.row.ParquetRowReader;
import io.sluice.ingest.row.RowCollector;
import io.sluice.ingest.row.RowFormat;
import io.sluice.ingest.table.DataLocations;
import io.sluice.ingest.table.DirectoryTableLog;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.ingest.table.TableEditor;
import io.sluice.ingest.table.TableLog;
import io.sluice.ingest.table.TableSettings;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.S3Config;
import io.sluice.storage.store.TransientMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** A table in a {@link MemoryFileStore}, and writers that share only that store. */
final class TestTable {
  static final String NAME = "events";
  static final TableSettings DEFAULT_SETTINGS = new TableSettings(null, null, null, null);
  static final S3Config NO_S3 = new S3Config(null, "us-east-1", false, null);
  static final TransientMemory FOOTER_MEMORY = new TransientMemory(new MemoryPool(64 << 20), null);
  static final MemoryBudget UNLIMITED =
      new MemoryBudget() {
        @Override
        public void reserve(long bytes) {}

        @Override
        public void release(long bytes) {}
      };

  final MemoryFileStore store = new MemoryFileStore();
  final String location;
  final TableDefinition definition;

  /** The clock of keys, retention and the expiry of snapshots by a sweep. */
  Instant now = Instant.now();

  long maxRewriteBytes = 1 << 20;

  TestTable(Path directory, String columns, TableSettings settings) throws IOException {
    editTables(directory, editor -> editor.createTable(NAME, columns, settings));
    Path first = directory.resolve(NAME + "/metadata/v1.metadata.json");
    store.files.put(first.toString(), Files.readAllBytes(first));
    this.location = directory.resolve(NAME).toString();
    this.definition = TableDefinition.describeTable(NAME, loadMetadata(), "tenant_id");
  }

  static void editTables(Path directory, Consumer<TableEditor> action) {
    try (DataLocations locations =
        new DataLocations(directory.toString(), Map.of(), NO_S3, Runnable::run)) {
      action.accept(new TableEditor(locations, "tenant_id"));
    }
  }

  TableMetadata loadMetadata() {
    return openLog().loadHead().metadata();
  }

  void setProperties(Map<String, String> properties) {
    TableLog.Head head = openLog().loadHead();
    head.committer()
        .accept(TableMetadata.buildFrom(head.metadata()).setProperties(properties).build());
  }

  PendingBatch parseBatch(String key, String json) {
    byte[] content = json.getBytes(UTF_8);
    RowCollector rows = new RowCollector(definition, null, ZoneOffset.UTC, UNLIMITED);
    new BatchParser(FOOTER_MEMORY)
        .parseRows(new RowFormat.Json(UTF_8), content, content.length, rows);
    return new PendingBatch(
        definition,
        rows.finishRows(),
        key == null ? null : KeyRecord.Key.hashKey(null, key),
        KeyRecord.hashContent("", content, content.length),
        new BatchBuffer(UNLIMITED, 0),
        new CompletableFuture<>());
  }

  List<DataFile> listFiles(TableMetadata metadata, Snapshot snapshot) {
    List<DataFile> files = new ArrayList<>();
    IcebergFileIo io = new IcebergFileIo(store);
    for (ManifestFile manifest :
        snapshot == null ? List.<ManifestFile>of() : snapshot.dataManifests(io)) {
      try (var reader = ManifestFiles.read(manifest, io, metadata.specsById())) {
        reader.forEach(files::add);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return files;
  }

  List<DataFile> listFiles() {
    TableMetadata metadata = loadMetadata();
    return listFiles(metadata, metadata.currentSnapshot());
  }

  /** Returns the column {@code id} of all rows, in the order of their files. */
  List<Long> readIds() {
    List<Long> ids = new ArrayList<>();
    for (DataFile file : listFiles()) {
      byte[] content = new IcebergFileIo(store).readFile(file.location());
      try (var reader =
          new ParquetRowReader(
              file.location(), content, content.length, FOOTER_MEMORY, UNLIMITED)) {
        ParquetField.Member member = reader.listMembers().get(definition.findColumn("id"));
        reader.readRows(
            List.of(member),
            List.of(NestedType.createPlain(member.field().getDataType())),
            (vectors, rowCount) -> {
              for (int row = 0; row < rowCount; row++) {
                ids.add(((Int64Vector) vectors[0]).getLong(row));
              }
            });
      }
    }
    return ids;
  }

  private TableLog openLog() {
    return new DirectoryTableLog(store, NAME, location, TestTable::runCleanup);
  }

  /** As in a node, the failure of a deletion reaches no commit. */
  private static void runCleanup(Runnable deletion) {
    try {
      deletion.run();
    } catch (UncheckedIOException _) {
      // The files stay.
    }
  }

  /** The state of one coordinator. */
  final class Writer {
    final TableCommitter committer =
        new TableCommitter(NAME, openLog(), new IcebergFileIo(store), TestTable::runCleanup);
    final KeyIndex keys = new KeyIndex(UNLIMITED);
    final TableMaintainer maintainer =
        new TableMaintainer(
            committer,
            new MaintenanceContext(
                "test",
                "tenant_id",
                store,
                UNLIMITED,
                maxRewriteBytes,
                FOOTER_MEMORY,
                () -> now,
                _ -> {}));

    GroupAppend.Outcome appendBatches(List<PendingBatch> batches) {
      return new GroupAppend(committer, keys, () -> now, batches).commitBatches();
    }

    /** Returns whether the batch was new. */
    boolean appendBatch(String key, String json) {
      return appendBatches(List.of(parseBatch(key, json))).duplicates().isEmpty();
    }
  }
}
