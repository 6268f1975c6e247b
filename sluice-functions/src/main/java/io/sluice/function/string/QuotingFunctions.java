package io.sluice.function.string;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code format}, and the functions that quote and parse SQL identifiers and literals. */
public final class QuotingFunctions {
  /** The text of a row, given its fields. */
  public static final String FORMAT_ROW = "row.text";

  private static final String QUOTED_FIELD_CHARACTERS = "(),\"\\ \t\n\r\f\u000B";

  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");
  private static final Pattern ASCII_UPPERCASE = Pattern.compile("[A-Z]+");
  private static final Pattern NAME_PART =
      Pattern.compile(
          "\\s*(?:\"((?:[^\"]++|\"\")++)\"|([a-zA-Z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*(\\.?)");

  /** PostgreSQL's keywords that are not allowed everywhere as names. */
  private static final Set<String> KEYWORDS =
      Set.of(
          """
          all analyse analyze and any array as asc asymmetric authorization between bigint binary
          bit boolean both case cast char character check coalesce collate collation column
          concurrently constraint create cross current_catalog current_date current_role
          current_schema current_time current_timestamp current_user dec decimal default deferrable
          desc distinct do else end except exists extract false fetch float for foreign freeze from
          full grant greatest group grouping having ilike in initially inner inout int integer
          intersect interval into is isnull join json lateral leading least left like limit
          localtime localtimestamp national natural nchar none normalize not notnull null nullif
          numeric offset on only or order out outer overlaps overlay placing position precision
          primary real references returning right row select session_user setof similar smallint
          some substring symmetric system_user table tablesample then time timestamp to trailing
          treat trim true union unique user using values varchar variadic verbose when where window with
          json_array json_arrayagg json_exists json_object json_objectagg json_query json_scalar
          json_serialize json_table json_value merge_action xmlattributes xmlconcat xmlelement
          xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable\
          """
              .split("\\s"));

  private QuotingFunctions() {}

  public static void registerFunctions(Registry registry) {
    registry.addNonStrictFunction(FORMAT_ROW + "(any...) text", QuotingFunctions::formatRow);
    registry.addRowFunction(
        "quote_ident(text) text", row -> row.returnText(quoteIdentifier(row.getText(0))));
    registry.addRowFunction(
        "quote_literal(any) text", row -> row.returnText(quoteLiteral(castArgument(row))));
    registry.addNonStrictFunction(
        "quote_nullable(any) text", row -> row.returnText(quoteLiteral(castArgument(row))));
    ObjectNames.registerFunctions(registry);
    registry.addRowFunction("parse_ident(text, bool?) text[]", QuotingFunctions::parseIdentifier);
    registry.addNonStrictFunction("format(text) text", FormatTemplate::formatText);
    registry.addNonStrictFunction("format(text, any...) text", FormatTemplate::formatText);
  }

  public static String quoteIdentifier(String name) {
    return PLAIN_IDENTIFIER.matcher(name).matches() && !KEYWORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  static String quoteLiteral(@Nullable String text) {
    return text == null
        ? "NULL"
        : (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Returns the cast of the only argument to text, which for a boolean is not its output form. */
  private static @Nullable String castArgument(Row row) {
    return row.getType(0).kind() == TypeKind.BOOLEAN && !row.isNull(0)
        ? Boolean.toString(row.getLong(0) != 0)
        : formatArgument(row, 0, row.startBuffer());
  }

  /** Returns the output form of an argument. Uses the space after the end of {@code buffer}. */
  static @Nullable String formatArgument(Row row, int index, TextBuffer buffer) {
    if (row.isNull(index)) {
      return null;
    }
    int start = buffer.getLength();
    row.formatArgument(index, buffer);
    String text =
        new String(buffer.getBytes(), start, buffer.getLength() - start, StandardCharsets.UTF_8);
    buffer.setLength(start);
    return text;
  }

  private static void parseIdentifier(Row row) {
    String text = row.getText(0);
    BytesVector parts = (BytesVector) row.startElements();
    Matcher matcher = NAME_PART.matcher(text);
    for (int start = 0; matcher.region(start, text.length()).lookingAt(); start = matcher.end()) {
      parts.appendText(readNamePart(matcher));
      if (matcher.group(3).isEmpty()) {
        if (matcher.end() < text.length() && row.getInt(1, 1) != 0) {
          break;
        }
        row.returnArray(parts);
        return;
      }
    }
    throw new QueryException(
        SqlState.INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"" + text + "\"");
  }

  /** Returns the quoted name in group 1 of {@code matcher}, or else the folded one in group 2. */
  static String readNamePart(Matcher matcher) {
    String quoted = matcher.group(1);
    return quoted != null ? quoted.replace("\"\"", "\"") : foldCase(matcher.group(2));
  }

  static String foldCase(String name) {
    return ASCII_UPPERCASE
        .matcher(name)
        .replaceAll(letters -> letters.group().toLowerCase(Locale.ROOT));
  }

  private static void formatRow(Row row) {
    TextBuffer buffer = row.startBuffer();
    for (int index = 0; index < row.getArgumentCount(); index++) {
      buffer.appendByte(index == 0 ? '(' : ',');
      if (!row.isNull(index)) {
        int start = buffer.getLength();
        row.formatArgument(index, buffer);
        quoteField(buffer, start);
      }
    }
    buffer.appendByte(')');
    row.returnBuffer();
  }

  /**
   * Quotes the text from {@code start} to the end of {@code buffer}, if a row's syntax requires it.
   */
  private static void quoteField(TextBuffer buffer, int start) {
    byte[] field = Arrays.copyOfRange(buffer.getBytes(), start, buffer.getLength());
    boolean needsQuotes = field.length == 0;
    for (byte character : field) {
      needsQuotes |= QUOTED_FIELD_CHARACTERS.indexOf(character) >= 0;
    }
    if (needsQuotes) {
      buffer.setLength(start);
      buffer.appendByte('"');
      for (byte character : field) {
        buffer.appendByte(character);
        if (character == '"' || character == '\\') {
          buffer.appendByte(character);
        }
      }
      buffer.appendByte('"');
    }
  }
}
