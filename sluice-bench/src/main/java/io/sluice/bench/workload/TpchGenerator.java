package io.sluice.bench.workload;

import io.sluice.bench.duckdb.DuckDb;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.duckdb.DuckDBAppender;

/** Generates the TPC-H tables in parallel, one Parquet file per task. */
public final class TpchGenerator {
  private TpchGenerator() {}

  public static void generateTables(DuckDb.Limits limits, double scaleFactor, Path outputDirectory)
      throws InterruptedException, ExecutionException {
    List<StagedFile> files = new ArrayList<>();
    for (TpchTable<?> table : TpchTable.getTables()) {
      int fileCount =
          switch (table.getTableName()) {
            case "nation", "region", "supplier" -> 1;
            case "lineitem" -> (int) Math.ceil(scaleFactor * 2);
            default -> (int) Math.ceil(scaleFactor / 2);
          };
      for (int index = 0; index < fileCount; index++) {
        files.add(describeFile(table, scaleFactor, index, fileCount));
      }
    }
    StagedFile.writeFiles(files, limits, outputDirectory);
  }

  private static <E extends TpchEntity> StagedFile describeFile(
      TpchTable<E> table, double scaleFactor, int fileIndex, int fileCount) {
    return new StagedFile(
        table.getTableName(),
        fileIndex,
        table.getColumns().stream().map(TpchGenerator::formatColumn).toList(),
        List.of("*"),
        appender ->
            appendRows(
                appender,
                table.getColumns(),
                table.createGenerator(scaleFactor, fileIndex + 1, fileCount)));
  }

  private static <E extends TpchEntity> void appendRows(
      DuckDBAppender appender, List<TpchColumn<E>> columns, Iterable<E> rows) throws SQLException {
    for (E row : rows) {
      appender.beginRow();
      for (TpchColumn<E> column : columns) {
        switch (column.getType().getBase()) {
          case IDENTIFIER -> appender.append(column.getIdentifier(row));
          case INTEGER -> appender.append(column.getInteger(row));
          case DATE -> appender.appendEpochDays(column.getDate(row));
          case DOUBLE -> appender.appendDecimal(Math.round(column.getDouble(row) * 100));
          case VARCHAR -> appender.append(column.getString(row));
        }
      }
      appender.endRow();
    }
  }

  private static String formatColumn(TpchColumn<?> column) {
    return column.getColumnName()
        + switch (column.getType().getBase()) {
          case IDENTIFIER -> " BIGINT";
          case INTEGER -> " INTEGER";
          case DATE -> " DATE";
          case DOUBLE -> " DECIMAL(15, 2)";
          case VARCHAR -> " VARCHAR";
        };
  }
}
