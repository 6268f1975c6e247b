package io.sluice.bench.workload;

import io.sluice.bench.duckdb.DuckDb;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;

/** Generates the TPC-DS tables. The generator returns text, which DuckDB converts. */
public final class TpcdsGenerator {
  private static final Set<Table> LARGE_TABLES =
      Set.of(Table.STORE_SALES, Table.CATALOG_SALES, Table.WEB_SALES, Table.INVENTORY);
  private static final int LARGE_TABLE_FILES_PER_SCALE_UNIT = 4;

  private TpcdsGenerator() {}

  public static void generateTables(DuckDb.Limits limits, double scaleFactor, Path outputDirectory)
      throws InterruptedException, ExecutionException {
    List<StagedFile> files = new ArrayList<>();
    for (Table table : Table.getBaseTables()) {
      int fileCount =
          (int)
              Math.ceil(
                  LARGE_TABLES.contains(table)
                      ? scaleFactor * LARGE_TABLE_FILES_PER_SCALE_UNIT
                      : 1);
      for (int index = 0; index < fileCount && table != Table.DBGEN_VERSION; index++) {
        Session session =
            Session.getDefaultSession()
                .withScale(scaleFactor)
                .withTable(table)
                .withParallelism(fileCount)
                .withChunkNumber(index + 1);
        files.add(
            new StagedFile(
                table.getName(),
                index,
                Stream.of(table.getColumns()).map(column -> column.getName() + " VARCHAR").toList(),
                Stream.of(table.getColumns()).map(TpcdsGenerator::formatConversion).toList(),
                appender -> appendRows(appender, Results.constructResults(table, session))));
      }
    }
    StagedFile.writeFiles(files, limits, outputDirectory);
  }

  private static void appendRows(DuckDBAppender appender, Results results) throws SQLException {
    for (List<List<String>> rowWithChildren : results) {
      appender.beginRow();
      for (String value : rowWithChildren.getFirst()) {
        appender.append(value);
      }
      appender.endRow();
    }
  }

  private static String formatConversion(Column column) {
    ColumnType type = column.getType();
    String typeName =
        switch (type.getBase()) {
          case IDENTIFIER -> "BIGINT";
          case INTEGER, DATE, TIME -> type.getBase().name();
          case DECIMAL ->
              "DECIMAL(%d, %d)"
                  .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
          case VARCHAR, CHAR -> "VARCHAR";
        };
    return "CAST(%1$s AS %2$s) AS %1$s".formatted(column.getName(), typeName);
  }
}
