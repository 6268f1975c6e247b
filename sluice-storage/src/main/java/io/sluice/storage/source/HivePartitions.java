package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code key=value} directories between a table's location and one of its files. */
public final class HivePartitions {
  private static final Set<String> NULL_MARKERS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

  private static final Pattern STRAY_PERCENT = Pattern.compile("%(?![0-9a-fA-F]{2})");

  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private HivePartitions() {}

  /** Returns the decoded value of each key, outermost first. An empty optional is NULL. */
  public static Map<String, Optional<String>> parsePath(String tableLocation, String location) {
    if (location.indexOf('=', tableLocation.length()) < 0) {
      return Map.of();
    }
    Map<String, Optional<String>> values = new LinkedHashMap<>();
    String[] elements = location.substring(tableLocation.length()).split("/");
    for (int index = 0; index < elements.length - 1; index++) {
      int separator = elements[index].indexOf('=');
      if (separator > 0) {
        String value = elements[index].substring(separator + 1);
        values.put(
            decodeElement(elements[index].substring(0, separator)),
            NULL_MARKERS.contains(value) ? Optional.empty() : Optional.of(decodeElement(value)));
      }
    }
    return values;
  }

  /** Returns bigint or date if that type keeps all {@code values} distinct, and otherwise text. */
  public static DataType inferType(Collection<String> values) {
    if (values.stream().allMatch(value -> parseValue(DataType.BIGINT, value) != null)) {
      return DataType.BIGINT;
    }
    return values.stream().allMatch(HivePartitions::isDate) ? DataType.DATE : DataType.TEXT;
  }

  /**
   * Returns {@code text} as a value of {@code type}, or null if it is none. An integer or UUID must
   * be in its canonical form, or {@code 007} and {@code 7} would be the same tenant.
   */
  static @Nullable Value parseValue(DataType type, String text) {
    try {
      Value value = TextParser.parseValue(type, text, ZoneOffset.UTC);
      boolean isIdentifier =
          type.isInteger()
              || type.kind() == TypeKind.UUID
              || (type.kind() == TypeKind.DECIMAL && type.scale() == 0);
      return isIdentifier && !TextFormatter.formatValue(type, value, ZoneOffset.UTC).equals(text)
          ? null
          : value;
    } catch (QueryException _) {
      return null;
    }
  }

  private static boolean isDate(String value) {
    try {
      return LocalDate.parse(value).getYear() > 0;
    } catch (DateTimeException _) {
      return false;
    }
  }

  private static String decodeElement(String element) {
    if (element.indexOf('%') < 0) {
      return element;
    }
    String escaped = STRAY_PERCENT.matcher(element).replaceAll("%25").replace("+", "%2B");
    String decoded = URLDecoder.decode(escaped, StandardCharsets.UTF_8);
    // Escapes that are not UTF-8 would all decode to the replacement character.
    return decoded.indexOf(REPLACEMENT_CHARACTER) < 0 ? decoded : element;
  }
}
