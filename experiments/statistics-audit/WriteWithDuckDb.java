import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Writes the audit's columns to the directory {@code args[0]}, with the DuckDB on the class path. */
final class WriteWithDuckDb {
  /** Expressions of a signed integer {@code n}. They cross the sign bits of each representation. */
  private static final List<String> VALUES =
      List.of(
          "n % 2 = 0", "(n % 128)::TINYINT", "(n % 32768)::SMALLINT", "(n * 40000)::INTEGER",
          "n * 100000000000000", "(abs(n) % 256)::UTINYINT", "(2147483648 + n)::UINTEGER",
          "(9223372036854775808 + n)::UBIGINT", "(n / 100)::DECIMAL(9, 2)",
          "(n * 1000003)::DECIMAL(18, 3)", "(n::HUGEINT * 9223372036854775807)::DECIMAL(38, 2)",
          "n::DECIMAL(30, 2)", "DATE '1970-01-01' + n::INTEGER",
          "TIME '12:00:00' + to_microseconds(n * 100003)", "make_timestamp(n * 1000000007)",
          "make_timestamp(n * 1000000007)::TIMESTAMP_MS", "make_timestamp(n * 1000000007)::TIMESTAMP_NS",
          "make_timestamp(n * 1000000007)::TIMESTAMP_S", "to_timestamp(n)",
          "['', 'a', 'é', '😀', 'Z', '～'][abs(n) % 6 + 1] || if(n % 5 = 0, '', n::TEXT)",
          "repeat('é', abs(n) % 3 * 150) || n", "if(n % 4999 = 1 AND i % 97 = 0, repeat('z', 12000), n::TEXT)",
          "unhex(md5(n::TEXT))", "md5(n::TEXT)::UUID", "['z', 'a', 'm'][abs(n) % 3 + 1]::category",
          "{'member': if(n % 3 = 0, NULL, n)}");

  /** Few distinct values, random values, ascending values, and a dictionary that overflows. */
  private static final List<String> DISTRIBUTIONS =
      List.of("i * 7919 % 11 - 5", "i * 7919 % 100003 - 50000", "i - 30000",
          "if(i % 20480 < 9000, i % 3, i * 7919 % 100003 - 50000)");

  private static final List<String> NULL_CONDITIONS =
      List.of("false", "true", "i % 2 = 0", "i < 25000", "i % 20011 = 20010");

  public static void main(String[] args) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET threads = 2; SET autoinstall_known_extensions = false");
      statement.execute("CREATE TYPE category AS ENUM ('z', 'a', 'm', 'unused')");
      List<String> columns = new ArrayList<>();
      for (String value : VALUES) {
        for (String condition : NULL_CONDITIONS) {
          columns.add("if(%s, NULL, %s) AS value%d_nulls%d"
              .formatted(condition, value, VALUES.indexOf(value), NULL_CONDITIONS.indexOf(condition)));
        }
      }
      for (String distribution : DISTRIBUTIONS) {
        statement.execute(
            "COPY (SELECT %s FROM (SELECT i, %s AS n FROM range(60000) t(i))) TO '%s/%d.parquet' (ROW_GROUP_SIZE 20480, COMPRESSION zstd)"
                .formatted(String.join(", ", columns), distribution, args[0], DISTRIBUTIONS.indexOf(distribution)));
      }
    }
  }
}
