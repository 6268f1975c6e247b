package io.sluice.bench.live;

import static java.util.Objects.requireNonNull;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.process.FileTrees;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;

/**
 * Iceberg tables on S3. Each second's files of a table are one commit. One user's events are
 * deleted every minute, and the small files are compacted every two.
 */
public final class IcebergTables implements LiveTables {
  private static final int DELETION_PERIOD_SECONDS = 60;
  private static final int COMPACTION_PERIOD_SECONDS = 120;
  private static final String EVENTS = "events";

  /** Marks a location as this benchmark's, whose objects a later run may delete. */
  private static final String MARKER = "/_live_benchmark";

  private final String location;
  private final UploadingFileIo io;
  private final DuckDb database;
  private final ExecutorService executor = Executors.newFixedThreadPool(32);
  private final Map<String, IcebergWriter> writers = new HashMap<>();
  private final List<Future<?>> compactions = new ArrayList<>();
  private int secondCount;

  /** Creates the tables of {@code dataDirectory} below {@code location}, which must be unused. */
  public IcebergTables(Path dataDirectory, String location, URI endpoint, DuckDb.Limits limits)
      throws IOException, SQLException {
    this.location = location.replaceAll("/+$", "");
    this.io = new UploadingFileIo(endpoint);
    this.database = DuckDb.openInMemory(limits);
    deleteObjects();
    io.newOutputFile(this.location + MARKER).create().close();
    for (Path table : DuckDb.listTableDirectories(dataDirectory)) {
      List<Path> files = FileTrees.listParquetFiles(table);
      String name = table.getFileName().toString();
      IcebergWriter writer =
          new IcebergWriter(io, database, this.location + "/" + name, files.getFirst());
      writer.appendFiles(List.copyOf(uploadFiles(writer, files).values()));
      writers.put(name, writer);
    }
  }

  @Override
  public void addFiles(List<ArrivalFile> files, TableHistory history)
      throws IOException, SQLException {
    secondCount++;
    for (var entry :
        files.stream().collect(Collectors.groupingBy(ArrivalFile::tableName)).entrySet()) {
      IcebergWriter writer = requireNonNull(writers.get(entry.getKey()));
      List<Path> sources = entry.getValue().stream().map(ArrivalFile::path).toList();
      Map<Path, DataFile> uploaded = uploadFiles(writer, sources);
      long startNanos = System.nanoTime();
      writer.appendSmallFiles(uploaded);
      history.recordAddition(entry.getValue(), startNanos);
      if (entry.getKey().equals(EVENTS)
          && secondCount % DELETION_PERIOD_SECONDS == DELETION_PERIOD_SECONDS / 2) {
        startNanos = System.nanoTime();
        history.recordDeletion(EVENTS, writer.deleteUser(sources.getLast()), startNanos);
      }
    }
    if (secondCount % COMPACTION_PERIOD_SECONDS == 0) {
      for (IcebergWriter writer : writers.values()) {
        compactions.add(
            executor.submit(() -> {
              writer.compactFiles();
              return null;
            }));
      }
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    try (io;
        database;
        executor) {
      for (Future<?> compaction : compactions) {
        awaitResult(compaction);
      }
      deleteObjects();
    }
  }

  private Map<Path, DataFile> uploadFiles(IcebergWriter writer, List<Path> sources)
      throws IOException {
    List<Future<DataFile>> uploads =
        sources.stream().map(source -> executor.submit(() -> writer.uploadFile(source))).toList();
    Map<Path, DataFile> files = new LinkedHashMap<>();
    for (int index = 0; index < sources.size(); index++) {
      files.put(sources.get(index), awaitResult(uploads.get(index)));
    }
    return files;
  }

  private void deleteObjects() throws IOException {
    List<String> objects = new ArrayList<>(io.listLocations(location));
    if (!objects.isEmpty() && !objects.remove(location + MARKER)) {
      throw new IOException(
          "--iceberg=%s has objects that this benchmark did not write".formatted(location));
    }
    for (Future<?> deletion :
        objects.stream().map(object -> executor.submit(() -> io.deleteFile(object))).toList()) {
      awaitResult(deletion);
    }
  }

  private static <T> T awaitResult(Future<T> future) throws IOException {
    try {
      return future.get();
    } catch (InterruptedException | ExecutionException failure) {
      throw new IOException("cannot change the Iceberg tables: " + failure.getMessage(), failure);
    }
  }
}
