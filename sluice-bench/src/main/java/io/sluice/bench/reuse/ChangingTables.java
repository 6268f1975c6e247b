package io.sluice.bench.reuse;

import io.sluice.bench.duckdb.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The tables {@code facts}, {@code members} and {@code accounts} of three tenants, and random
 * changes to them.
 */
public final class ChangingTables {
  /** Has a different result after every change. */
  static final String VERSION_SQL =
      """
      SELECT count(*), sum(write_id) FROM facts UNION ALL SELECT count(*), sum(write_id) FROM members
      UNION ALL SELECT count(*), sum(write_id) FROM accounts
      """;

  static final int DAY_COUNT = 30;

  private static final int MAX_FILE_COUNT = 24;
  private static final int INITIAL_FILE_COUNT = 3;

  private static final String FACTS_SQL =
      """
      SELECT [1, 1, 1, 1, 2, 2, 3][1 + draw(n, 1, 7)] AS tenant_id,
             TIMESTAMP '2026-03-01' + to_minutes(%d * 1440 + draw(n, 2, %d * 1440)) AS time,
             draw(n, 3, 400 + write_id) * 1000000007 AS member_id,
             CASE WHEN draw(n, 4, 9) > 0 THEN 'kind-' || draw(n, 5, 8 + write_id // 16) END AS kind,
             'page-' || draw(n, 6, 1 + draw(n, 7, 3000)) AS page,
             nullif(draw(n, 8, 1000) - 100, 7)::INTEGER AS amount,
             (draw(n, 9, 2001) - 1000) * pow(10, draw(n, 10, 30) - 15) AS score,
             (draw(n, 11, 100000) * 0.01)::DECIMAL(30, 2) AS price, write_id
      FROM (SELECT write_id * 1000000 + range AS n, write_id FROM range(%d), writes)
      """;

  /** Select lists that add, omit, widen, reorder or rename columns of the facts. */
  private static final List<String> OTHER_SCHEMAS =
      List.of(
          "amount AS added, *",
          "* EXCLUDE (kind)",
          "* REPLACE (amount::BIGINT AS amount)",
          "* REPLACE (price::DECIMAL(32, 3) AS price)",
          "write_id, page, kind, * EXCLUDE (write_id, page, kind)",
          "* RENAME (kind AS page, page AS kind)");

  private final Path directory;
  private final DuckDb database;
  private final RandomGenerator random;
  private final List<Path> factFiles = new ArrayList<>();
  private long writeCount;

  /**
   * Writes the first state of the tables into {@code directory}, with views in {@code database}.
   */
  public ChangingTables(Path directory, DuckDb database, RandomGenerator random)
      throws IOException, SQLException {
    this.directory = directory;
    this.database = database;
    this.random = random;
    // Files are replaced within the resolution of these caches' timestamps.
    database.executeScript(
        "SET GLOBAL parquet_metadata_cache = false; SET enable_external_file_cache = false");
    database.executeScript(
        "CREATE MACRO draw(n, k, bound) AS ((hash(xor(hash(n), hash(%d + k))) >> 1)::BIGINT %% bound)"
            .formatted(random.nextInt(1 << 30)));
    int daysPerFile = DAY_COUNT / INITIAL_FILE_COUNT;
    for (int day = 0; day < DAY_COUNT; day += daysPerFile) {
      addFacts(FACTS_SQL.formatted(day, daysPerFile, 100_000) + " ORDER BY tenant_id, time");
    }
    replaceMembers(0, 1000);
    replaceAccounts();
    for (String table : List.of("facts", "members", "accounts")) {
      database.executeScript(
          "CREATE VIEW %s AS SELECT write_id FROM read_parquet(%s, union_by_name = true)"
              .formatted(table, DuckDb.quoteLiteral(directory.resolve(table) + "/*.parquet")));
    }
  }

  /**
   * Adds recent or late rows, deletes rows or a file, compacts files, or changes a schema or the
   * members.
   */
  void applyRandomChange() throws IOException, SQLException {
    switch (factFiles.size() == MAX_FILE_COUNT ? 0 : random.nextInt(11)) {
      case 0 -> compactFiles();
      case 1 -> deleteRows();
      case 2 -> deleteFile();
      case 3, 4 -> replaceMembers(1 + random.nextInt(3), random.nextInt(1, 100));
      case 8 -> changeSchema();
      case 7 -> replaceAccounts();
      case 5, 6 -> addFacts(FACTS_SQL.formatted(DAY_COUNT - 1, 1, random.nextInt(1, 8_000)));
      default -> addFacts(FACTS_SQL.formatted(0, DAY_COUNT, random.nextInt(1, 2_000)));
    }
  }

  private void compactFiles() throws IOException, SQLException {
    if (factFiles.size() > INITIAL_FILE_COUNT) {
      Path source = factFiles.removeLast();
      Path target = chooseFile();
      writeFile(formatRewrite(source) + " UNION ALL BY NAME " + formatRewrite(target), target);
      Files.delete(source);
    }
  }

  private void deleteRows() throws IOException, SQLException {
    Path file = chooseFile();
    writeFile(formatRewrite(file) + " WHERE member_id % 50 <> " + random.nextInt(50), file);
  }

  /**
   * Adds or removes a file that changes the table's schema, and leaves all other files as they are.
   */
  private void changeSchema() throws IOException, SQLException {
    Path file = directory.resolve("facts/other-schema.parquet");
    if (!Files.deleteIfExists(file)) {
      writeFile(
          "SELECT %s FROM (%s)"
              .formatted(
                  OTHER_SCHEMAS.get(random.nextInt(OTHER_SCHEMAS.size())),
                  FACTS_SQL.formatted(0, DAY_COUNT, random.nextInt(1, 2_000))),
          file);
    }
  }

  private void deleteFile() throws IOException {
    if (factFiles.size() > INITIAL_FILE_COUNT) {
      Files.delete(factFiles.remove(random.nextInt(INITIAL_FILE_COUNT, factFiles.size())));
    }
  }

  private void replaceMembers(int fileIndex, int rowCount) throws IOException, SQLException {
    writeFile(
        """
        SELECT (1 + draw(n, 1, 3))::INTEGER AS tenant_id, draw(n, 2, 500) * 1000000007 AS member_id,
               nullif('plan-' || draw(n, 3, 5), 'plan-0') AS plan, write_id
        FROM (SELECT write_id * 1000000 + range AS n, write_id FROM range(%d), writes)
        """
            .formatted(rowCount),
        directory.resolve("members/" + fileIndex + ".parquet"));
  }

  /** Unlike members, accounts have unique keys. */
  private void replaceAccounts() throws IOException, SQLException {
    writeFile(
        """
        SELECT (1 + range % 3)::INTEGER AS tenant_id, range // 3 * 1000000007 AS member_id,
               nullif('plan-' || draw(range + write_id, 3, 5), 'plan-0') AS plan, write_id
        FROM range(90000), writes WHERE draw(range + write_id, 4, 10) > 0 ORDER BY 1
        """,
        directory.resolve("accounts/0.parquet"));
  }

  private void addFacts(String query) throws IOException, SQLException {
    factFiles.add(directory.resolve("facts/" + writeCount + ".parquet"));
    writeFile(query, factFiles.getLast());
  }

  private Path chooseFile() {
    return factFiles.get(random.nextInt(factFiles.size()));
  }

  private static String formatRewrite(Path file) {
    return "SELECT f.* REPLACE (writes.write_id AS write_id) FROM read_parquet(%s) f, writes"
        .formatted(DuckDb.quoteLiteral(file.toString()));
  }

  private void writeFile(String query, Path file) throws IOException, SQLException {
    Path hiddenFile = Files.createDirectories(file.getParent()).resolve(".partial");
    database.executeScript(
        "COPY (WITH writes AS (SELECT %d::BIGINT AS write_id) %s) TO %s (FORMAT parquet)"
            .formatted(++writeCount, query, DuckDb.quoteLiteral(hiddenFile.toString())));
    Files.move(hiddenFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
