package io.sluice.bench.fuzz;

import io.sluice.bench.duckdb.DuckDb;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** The tables that random queries read. They share one schema and differ in size. */
public final class FuzzData {
  record Table(String name, int rowCount) {}

  static final List<Table> TABLES =
      List.of(
          new Table("facts", 5_000),
          new Table("items", 200),
          new Table("labels", 12),
          new Table("blanks", 0));

  /** The first column is unique and never NULL. */
  static final List<Operand> COLUMNS =
      List.of(
          new Operand("id", ValueType.INT),
          new Operand("tenant_id", ValueType.INT),
          new Operand("category", ValueType.INT),
          new Operand("quantity", ValueType.INT),
          new Operand("total", ValueType.BIG),
          new Operand("amount", ValueType.DEC),
          new Operand("balance", ValueType.DEC),
          new Operand("score", ValueType.DBL),
          new Operand("name", ValueType.TEXT),
          new Operand("path", ValueType.TEXT),
          new Operand("active", ValueType.BOOL),
          new Operand("due_date", ValueType.DATE),
          new Operand("event_time", ValueType.TS),
          new Operand("update_time", ValueType.TSTZ),
          new Operand("document", ValueType.JSON));

  /** A struct and a map of other columns. PostgreSQL has them as a composite value and jsonb. */
  private static final String DUCKDB_NESTED_COLUMNS =
      """
      CASE WHEN id % 11 <> 0 THEN {'quantity': quantity, 'amount': amount, 'score': score,
        'name': name, 'event_time': event_time} END AS details,
      CASE WHEN id % 13 <> 0 THEN MAP {'total': total, 'key' || id % 3: quantity} END AS counts\
      """;

  private static final String POSTGRES_DETAILS_TYPE =
      """
      CREATE TYPE pg_temp.details AS
        (quantity integer, amount numeric, score float8, name text, event_time timestamp)\
      """;

  private static final String POSTGRES_NESTED_COLUMNS =
      """
      ALTER TABLE ${table} ADD details pg_temp.details, ADD counts jsonb;
      UPDATE ${table} SET
        details = CASE WHEN id % 11 <> 0
          THEN CAST((quantity, amount, score, name, event_time) AS pg_temp.details) END,
        counts = CASE WHEN id % 13 <> 0
          THEN jsonb_build_object('total', total, 'key' || id % 3, quantity) END\
      """;

  private static final int FILE_COUNT = 3;

  /** The first row of each file of the large table, followed by its row count. */
  private static final int[] LARGE_FILE_BOUNDARIES = {0, 700_000, 990_000, 1_000_000};

  private FuzzData() {}

  /** Writes the table {@code events} of the large mode into {@code dataDirectory}. */
  public static void writeLargeTable(Path dataDirectory, long seed, DuckDb.Limits limits)
      throws IOException, SQLException {
    Path directory = Files.createDirectories(dataDirectory.resolve("events"));
    try (DuckDb database = DuckDb.openInMemory(limits)) {
      for (int file = 0; file + 1 < LARGE_FILE_BOUNDARIES.length; file++) {
        database.executeScript(
            readResource("large_table.sql")
                .replace("${first_row}", Integer.toString(LARGE_FILE_BOUNDARIES[file]))
                .replace("${end_row}", Integer.toString(LARGE_FILE_BOUNDARIES[file + 1]))
                .replace("${seed}", Long.toString(seed)));
        database.executeScript(
            "COPY events TO %s (ROW_GROUP_SIZE 50000, STRING_DICTIONARY_PAGE_SIZE_LIMIT 16000000)"
                .formatted(DuckDb.quoteLiteral(directory.resolve(file + ".parquet").toString())));
      }
    }
  }

  /** Writes each table as Parquet files in a subdirectory of {@code dataDirectory}. */
  public static void writeTables(Path dataDirectory, long seed, DuckDb.Limits limits)
      throws IOException, SQLException {
    try (DuckDb database = DuckDb.openInMemory(limits)) {
      for (Table table : TABLES) {
        database.executeScript(
            "SET TimeZone = 'UTC';\n"
                + readResource("table.sql")
                    .replace("${table}", table.name())
                    .replace("${row_count}", Integer.toString(table.rowCount()))
                    .replace("${seed}", Long.toString(seed + table.rowCount())));
        Path directory = Files.createDirectories(dataDirectory.resolve(table.name()));
        for (int file = 0; file < FILE_COUNT; file++) {
          database.executeScript(
              "COPY (SELECT *, %s FROM %s WHERE id %% %d = %d) TO %s"
                  .formatted(
                      DUCKDB_NESTED_COLUMNS,
                      table.name(),
                      FILE_COUNT,
                      file,
                      DuckDb.quoteLiteral(directory.resolve(file + ".parquet").toString())));
        }
      }
    }
  }

  /** Copies the tables of {@code source} into temporary tables of a PostgreSQL session. */
  static void copyTables(DuckDb source, Connection postgres) throws IOException, SQLException {
    String columns =
        COLUMNS.stream()
            .map(column ->
                column.sql()
                    + " "
                    + (column.type() == ValueType.DEC ? "numeric" : column.type().getSqlName()))
            .collect(Collectors.joining(", "));
    Path file = Files.createTempFile("sluice-fuzz", ".csv");
    try (Statement statement = postgres.createStatement()) {
      statement.execute(POSTGRES_DETAILS_TYPE);
      for (Table table : TABLES) {
        source.executeScript(
            "COPY (SELECT * EXCLUDE (details, counts) FROM %s) TO %s (HEADER false)"
                .formatted(table.name(), DuckDb.quoteLiteral(file.toString())));
        statement.execute("CREATE TEMPORARY TABLE %s (%s)".formatted(table.name(), columns));
        try (InputStream rows = Files.newInputStream(file)) {
          postgres
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY " + table.name() + " FROM STDIN CSV", rows);
        }
        statement.execute(POSTGRES_NESTED_COLUMNS.replace("${table}", table.name()));
        statement.execute("ANALYZE " + table.name());
      }
    } finally {
      Files.delete(file);
    }
  }

  static String readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(FuzzData.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
