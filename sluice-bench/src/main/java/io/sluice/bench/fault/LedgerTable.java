package io.sluice.bench.fault;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.history.LedgerHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Appends, replaces, deletes and compacts the files of the table {@code ledger}. Not thread-safe.
 */
final class LedgerTable {
  private static final int MIN_FILE_COUNT = 6;
  private static final int MAX_FILE_COUNT = 40;
  private static final int MAX_COMPACTED_ROW_COUNT = 100_000;

  private final Path directory;
  private final DuckDb database;
  private final LedgerHistory history;
  private final SplittableRandom random;
  private final Map<Path, List<LedgerHistory.Total>> totalsByFile = new LinkedHashMap<>();
  private int revision;

  LedgerTable(Path dataDirectory, DuckDb database, LedgerHistory history, SplittableRandom random)
      throws IOException, SQLException {
    this.directory = Files.createDirectory(dataDirectory.resolve("ledger"));
    this.database = database;
    this.history = history;
    this.random = random;
    while (totalsByFile.size() < MIN_FILE_COUNT) {
      appendFile();
    }
  }

  /** Makes one random change. */
  void changeFiles() throws IOException, SQLException {
    List<Path> files = new ArrayList<>(totalsByFile.keySet());
    Collections.shuffle(files, random);
    int choice =
        files.size() < MIN_FILE_COUNT ? -1 : random.nextInt(files.size() < MAX_FILE_COUNT ? 9 : 4);
    switch (choice) {
      case 0, 1 -> replaceFile(files.getFirst());
      case 2 -> deleteFile(files.getFirst());
      case 3 -> compactFiles(files.subList(0, 2 + random.nextInt(3)));
      default -> appendFile();
    }
  }

  private void appendFile() throws IOException, SQLException {
    String rows =
        "(SELECT (i %% %d)::INTEGER AS tenant_id, %d AS batch_id, i::INTEGER AS row_id FROM range(%d) t(i))"
            .formatted(LedgerHistory.TENANT_COUNT, revision, random.nextBoolean() ? 200 : 10_000);
    publishFile(writeRevision(rows), createName());
  }

  private void replaceFile(Path file) throws IOException, SQLException {
    Path written = writeRevision(DuckDb.formatFiles(List.of(file)));
    if (random.nextBoolean()) {
      Files.setLastModifiedTime(written, Files.getLastModifiedTime(file));
    }
    publishFile(written, file);
  }

  /** Each step is a state of the table: a plain directory shows both copies in between. */
  private void compactFiles(List<Path> files) throws IOException, SQLException {
    if (files.stream()
            .map(totalsByFile::get)
            .flatMap(List::stream)
            .mapToLong(LedgerHistory.Total::rowCount)
            .sum()
        <= MAX_COMPACTED_ROW_COUNT) {
      publishFile(
          writeFile("FROM " + DuckDb.formatFiles(files) + " ORDER BY tenant_id"), createName());
      for (Path file : files) {
        deleteFile(file);
      }
    }
  }

  private void deleteFile(Path file) throws IOException, SQLException {
    totalsByFile.remove(file);
    long startNanos = System.nanoTime();
    Files.delete(file);
    recordState(startNanos);
  }

  private void publishFile(Path written, Path file) throws IOException, SQLException {
    totalsByFile.put(file, readTotals(written));
    long startNanos = System.nanoTime();
    Files.move(written, file, StandardCopyOption.ATOMIC_MOVE);
    recordState(startNanos);
  }

  private void recordState(long startNanos) throws SQLException {
    long endNanos = System.nanoTime();
    history.recordState(
        totalsByFile.values().stream().flatMap(List::stream).toList(), startNanos, endNanos);
  }

  /** The bounds do not depend on the revision, so a replacement has the same size and footer. */
  private Path writeRevision(String relation) throws SQLException {
    String amount =
        "(CASE row_id WHEN 0 THEN 0 WHEN 1 THEN 1000000000 ELSE hash(row_id, %d) %% 1000000000 END)::INTEGER"
            .formatted(revision++);
    return writeFile(
        "SELECT tenant_id, batch_id, row_id, %1$s AS debit, %1$s AS credit FROM %2$s"
            .formatted(amount, relation));
  }

  private Path writeFile(String query) throws SQLException {
    Path file = directory.resolve(".partial");
    database.executeScript(
        "COPY (%s) TO %s (FORMAT parquet, COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0)"
            .formatted(query, DuckDb.quoteLiteral(file.toString())));
    return file;
  }

  private List<LedgerHistory.Total> readTotals(Path file) throws SQLException {
    return database
        .queryRows(
            "SELECT tenant_id, batch_id, count(*), sum(debit) FROM %s GROUP BY ALL"
                .formatted(DuckDb.formatFiles(List.of(file))))
        .stream()
        .map(row -> row.stream().mapToLong(Long::parseLong).toArray())
        .map(row -> new LedgerHistory.Total((int) row[0], (int) row[1], row[2], row[3]))
        .toList();
  }

  private Path createName() {
    return directory.resolve(Long.toHexString(random.nextLong()) + ".parquet");
  }
}
