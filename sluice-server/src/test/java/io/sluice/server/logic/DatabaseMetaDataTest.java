package io.sluice.server.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** pgjdbc's metadata calls, which query {@code pg_catalog}. */
class DatabaseMetaDataTest {
  private static LogicTestNode node;
  private static Connection connection;
  private static DatabaseMetaData metadata;

  @BeforeAll
  static void startNode(@TempDir Path temporaryDirectory) throws IOException, SQLException {
    node = new LogicTestNode(temporaryDirectory);
    connection = node.openConnection("extended");
    metadata = connection.getMetaData();
  }

  @AfterAll
  static void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  @Test
  void listsCatalogsSchemasAndTables() throws SQLException {
    assertThat(readRows(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("sluice");
    assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM"))
        .containsExactly("information_schema", "pg_catalog", "public", "system");
    assertThat(
            readRows(
                metadata.getTables(null, "public", "p%", new String[] {"TABLE"}), "TABLE_NAME"))
        .contains("people", "purchases");
    assertThat(connection.getSchema()).isEqualTo("public");
  }

  @Test
  void describesColumns() throws SQLException {
    assertThat(
            readRows(
                metadata.getColumns(null, null, "purchases", "%t"),
                "COLUMN_NAME",
                "DATA_TYPE",
                "TYPE_NAME",
                "ORDINAL_POSITION"))
        .containsExactly(
            "product " + Types.VARCHAR + " text 4",
            "amount " + Types.NUMERIC + " numeric 5",
            "weight " + Types.DOUBLE + " float8 6",
            "is_gift " + Types.BIT + " bool 8");
    assertThat(
            readRows(
                metadata.getColumns(null, null, "purchases", "amount"),
                "COLUMN_SIZE",
                "DECIMAL_DIGITS"))
        .containsExactly("10 2");
  }

  @Test
  void listsTypesAndPrivileges() throws SQLException {
    assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME")).contains("int8", "_text", "jsonb");
    assertThat(readRows(metadata.getTablePrivileges(null, "public", "people"), "PRIVILEGE"))
        .contains("SELECT");
    assertThat(metadata.getSQLKeywords()).contains("ilike");
    assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
    assertThat(metadata.getDefaultTransactionIsolation())
        .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
  }

  @Test
  void findsNoKeysIndexesOrRoutines() throws SQLException {
    for (ResultSet rows :
        List.of(
            metadata.getPrimaryKeys(null, "public", "people"),
            metadata.getImportedKeys(null, "public", "people"),
            metadata.getExportedKeys(null, "public", "people"),
            metadata.getIndexInfo(null, "public", "people", false, true),
            metadata.getBestRowIdentifier(
                null, "public", "people", DatabaseMetaData.bestRowSession, true),
            metadata.getFunctions(null, "public", "%"),
            metadata.getProcedures(null, "public", "%"),
            metadata.getProcedureColumns(null, "public", "%", "%"),
            metadata.getUDTs(null, "public", "%", null))) {
      assertThat(readRows(rows)).isEmpty();
    }
  }

  private static List<String> readRows(ResultSet rows, String... columnNames) throws SQLException {
    try (rows) {
      List<String> lines = new ArrayList<>();
      while (rows.next()) {
        List<String> values = new ArrayList<>();
        for (String columnName : columnNames) {
          values.add(rows.getString(columnName));
        }
        lines.add(String.join(" ", values));
      }
      return lines;
    }
  }
}
