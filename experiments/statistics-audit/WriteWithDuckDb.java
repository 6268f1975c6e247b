import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;

/**
 * Writes one file for each type and shape of column to the directory {@code args[0]}, with the
 * DuckDB on the class path.
 */
final class WriteWithDuckDb {
  /** Expressions of a signed integer {@code n}. They cross the sign bits of each representation. */
  private static final List<String> VALUES =
      List.of(
          "n % 2 = 0", "(n % 128)::TINYINT", "(n * 40000)::INTEGER",
          "n * 100000000000000", "(abs(n) % 256)::UTINYINT", "(2147483648 + n)::UINTEGER",
          "(9223372036854775808 + n)::UBIGINT", "(n / 100)::DECIMAL(9, 2)",
          "(n * 1000003)::DECIMAL(18, 3)", "(n::HUGEINT * 9223372036854775807)::DECIMAL(38, 2)",
          "n::DECIMAL(30, 2)", "DATE '1970-01-01' + n::INTEGER",
          "TIME '12:00:00' + to_microseconds(n * 100003)", "make_timestamp(n * 1000000007)",
          "make_timestamp(n * 1000000007)::TIMESTAMP_MS", "make_timestamp(n * 1000000007)::TIMESTAMP_NS",
          "make_timestamp(n * 1000000007)::TIMESTAMP_S", "to_timestamp(n)",
          "['', 'a', 'é', '😀', 'Z', '～'][abs(n) % 6 + 1] || if(n % 5 = 0, '', n::TEXT)",
          "repeat('é', abs(n) % 3 * 150) || n", "if(n % 997 = 1, repeat('z', 12000), n::TEXT)",
          "unhex(md5(n::TEXT))", "md5(n::TEXT)::UUID", "['z', 'a', 'm'][abs(n) % 3 + 1]::category",
          "if(n % 5 = 0, 'NaN'::DOUBLE, n / 4)");

  /** Expressions of a value {@code v} and a flag {@code is_null}. */
  private static final Map<String, String> SHAPES =
      Map.of(
          "flat", "if(is_null, NULL, v)",
          "member", "{'member': if(is_null, NULL, v)}",
          "deep_member", "if(is_null, NULL, {'inner': {'member': v}})",
          "list", "CASE i % 5 WHEN 1 THEN [] WHEN 2 THEN NULL ELSE [if(is_null, NULL, v), if(is_null, NULL, v)] END",
          "struct_list", "[if(is_null, NULL, {'member': v})]",
          "map", "if(i % 5 = 1, NULL, map([i % 3], [if(is_null, NULL, v)]))");

  /**
   * Each row group of two vectors has another pair of a distribution and a pattern of NULLs: few
   * distinct values, random values, ascending values, and a dictionary that overflows.
   */
  private static final String CREATE_ROWS =
      """
      CREATE TABLE numbers AS
      SELECT i, [i * 7919 % 11 - 5, i * 7919 % 100003 - 50000, i - 1000,
                 if(i < 2500, i % 3, i * 7919 % 100003 - 50000)][g // 5 + 1] AS n,
             [false, true, i % 2 = 0, i < 2500, i = 4090][g % 5 + 1] AS is_null
      FROM (SELECT r // 4096 AS g, r % 4096 AS i FROM range(20 * 4096) t(r))
      """;

  public static void main(String[] args) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET threads = 1; SET autoinstall_known_extensions = false");
      statement.execute("CREATE TYPE category AS ENUM ('z', 'a', 'm', 'unused')");
      statement.execute(CREATE_ROWS);
      for (String value : VALUES) {
        statement.execute("CREATE OR REPLACE TABLE items AS SELECT i, is_null, %s AS v FROM numbers".formatted(value));
        for (Map.Entry<String, String> shape : SHAPES.entrySet()) {
          statement.execute(
              "COPY (SELECT %s AS item FROM items) TO '%s/%s-%d.parquet' (ROW_GROUP_SIZE 4096, COMPRESSION zstd)"
                  .formatted(shape.getValue(), args[0], shape.getKey(), VALUES.indexOf(value)));
        }
      }
    }
  }
}
