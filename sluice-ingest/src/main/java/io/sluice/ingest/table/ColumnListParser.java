package io.sluice.ingest.table;

import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.TypeKind;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses {@code NAME TYPE [NOT NULL], ...} with PostgreSQL's names of types. */
final class ColumnListParser {
  private static final Pattern COLUMN =
      Pattern.compile(
          """
          (?isx) \\G \\s* (?: "(?<quoted>(?:[^"]|"")++)" \\s* | (?<name>[\\p{L}_][\\p{L}\\d_]*) \\s+ )
          (?<type>\\w+ (?: \\s+ (?:precision | varying | with(?:out)? \\s+ time \\s+ zone) )?)
          \\s* (?: \\( \\s* (?<precision>\\d{1,9}) \\s* (?: , \\s* (?<scale>\\d{1,9}) \\s* )? \\) )?
          \\s* (?<array>\\[\\s*])? \\s* (?: (?<required>not\\s+)? null )? \\s* (?: , \\s* | $ )
          """);

  /** One column that a user has written. */
  record ColumnDeclaration(String name, DataType type, boolean isRequired) {}

  private ColumnListParser() {}

  static List<ColumnDeclaration> parseColumns(String text) {
    List<ColumnDeclaration> columns = new ArrayList<>();
    Matcher matcher = COLUMN.matcher(text);
    int position = 0;
    while (position < text.length() && matcher.find()) {
      String name =
          matcher.group("name") == null
              ? matcher.group("quoted").replace("\"\"", "\"")
              : matcher.group("name").toLowerCase(Locale.ROOT);
      if (columns.stream().anyMatch(column -> column.name().equalsIgnoreCase(name))) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" is declared twice".formatted(name));
      }
      DataType type = parseType(name, matcher);
      columns.add(
          new ColumnDeclaration(
              name,
              matcher.group("array") == null ? type : DataType.createArray(type),
              matcher.group("required") != null));
      position = matcher.end();
    }
    if (position < text.length() || columns.isEmpty()) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "expected NAME TYPE [NOT NULL] at \"%s\"".formatted(text.substring(position)));
    }
    return columns;
  }

  private static DataType parseType(String columnName, Matcher matcher) {
    String name = matcher.group("type").toLowerCase(Locale.ROOT).replaceAll("\\s+", " ");
    PostgresType type = PostgresType.findByName(name);
    if (type == null) {
      throw new QueryException(
          SqlState.UNDEFINED_OBJECT,
          "type \"%s\" of column \"%s\" does not exist".formatted(name, columnName));
    } else if (matcher.group("precision") == null) {
      return type.getDataType().kind() == TypeKind.TEXT ? DataType.TEXT : type.getDataType();
    }
    int precision = Integer.parseInt(matcher.group("precision"));
    int scale = matcher.group("scale") == null ? 0 : Integer.parseInt(matcher.group("scale"));
    if (!type.getDataType().isDecimal()) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "Iceberg has no length or precision for column \"%s\"; write %s without it"
              .formatted(columnName, name));
    } else if (precision < 1 || precision > DataType.MAX_DECIMAL_PRECISION || scale > precision) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "column \"%s\" has precision=%d and scale=%d; expected scale <= precision <= %d"
              .formatted(columnName, precision, scale, DataType.MAX_DECIMAL_PRECISION));
    }
    return DataType.createDecimal(precision, scale);
  }
}
