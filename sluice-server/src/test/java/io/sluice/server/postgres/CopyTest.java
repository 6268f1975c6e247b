package io.sluice.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.node.TestNode;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** COPY TO STDOUT through pgjdbc. The expected output is PostgreSQL's. */
class CopyTest {
  private static final String QUERY =
      "(SELECT E'a\\t\\\\;\\n' AS \"x,\", '' AS y, NULL AS z, 'é\")' AS w)";

  @TempDir private static Path directory;
  @AutoClose private static TestNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    TestNode.writeFile(
        directory,
        "events/a.parquet",
        "SELECT range AS id, range % 2 AS tenant_id FROM range(100000)");
    node = new TestNode(directory, _ -> {});
    connection = node.openConnection("options=-csluice.tenant=1");
  }

  @Test
  void escapesText() throws Exception {
    assertThat(copyText(QUERY + " TO STDOUT")).isEqualTo("a\\t\\\\;\\n\t\t\\N\té\")\n");
    assertThat(copyText(QUERY + " TO STDOUT (DELIMITER ';', NULL 'nil', HEADER)"))
        .isEqualTo("x,;y;z;w\na\\t\\\\\\;\\n;;nil;é\")\n");
  }

  @Test
  void quotesCsv() throws Exception {
    assertThat(copyText(QUERY + " TO STDOUT WITH CSV HEADER"))
        .isEqualTo("\"x,\",y,z,w\n\"a\t\\;\n\",\"\",,\"é\"\")\"\n");
    assertThat(
            copyText(QUERY + " TO STDOUT (FORMAT csv, QUOTE '|', ESCAPE '\\', FORCE_QUOTE (w, z))"))
        .isEqualTo("|a\t\\\\;\n|,||,,|é\")|\n");
    assertThat(copyText("(SELECT '\\.') TO STDOUT CSV")).isEqualTo("\"\\.\"\n");
    assertThat(copyText("(SELECT 1 AS n WHERE false) TO STDOUT CSV HEADER")).isEqualTo("n\n");
  }

  @Test
  void framesBinaryRows() throws Exception {
    assertThat(copyBytes("(SELECT 7, NULL::text) TO STDOUT (FORMAT binary)"))
        .asHexString()
        .isEqualToIgnoringWhitespace(
            "5047434F50590AFF0D0A00 00000000 00000000 0002 00000004 00000007 FFFFFFFF FFFF");
  }

  @Test
  void streamsOnlyRowsOfSessionTenant() throws Exception {
    assertThat(
            copyText("public.events (id) TO STDOUT")
                .lines()
                .mapToInt(Integer::parseInt)
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(0, 50_000).map(index -> 2 * index + 1).toArray());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          (SELECT 1 / (id - 99999) FROM events) TO STDOUT | 22012
          (SELECT 1 TO STDOUT | 42601
          () TO STDOUT | 42601
          events FROM STDIN | 0A000
          events TO 'events.csv' | 0A000
          events TO STDOUT (FORMAT xml) | 22023
          events TO STDOUT (QUOTE '"') | 0A000
          events TO STDOUT (DELIMITER 'n') | 22023
          events TO STDOUT (HEADER, HEADER) | 42601
          events TO STDOUT CSV FORCE QUOTE missing | 42703
          """)
  void reportsErrorAndStaysUsable(String arguments, String sqlState) throws Exception {
    assertThatThrownBy(() -> copyBytes(arguments))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
    assertThat(copyText("(SELECT 1) TO STDOUT")).isEqualTo("1\n");
  }

  private static String copyText(String arguments) throws Exception {
    return new String(copyBytes(arguments), UTF_8);
  }

  private static byte[] copyBytes(String arguments) throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY " + arguments, output);
    return output.toByteArray();
  }
}
