package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The {@code key=value} directories between a table's location and one of its files. */
public final class HivePartitions {
  private static final Set<String> NULL_MARKERS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");
  private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,18}");
  private static final Pattern STRAY_PERCENT = Pattern.compile("%(?![0-9a-fA-F]{2})");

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

  /** Returns bigint or date if all {@code values} are of that type, and otherwise text. */
  public static DataType inferType(Collection<String> values) {
    if (values.stream().allMatch(INTEGER.asMatchPredicate())) {
      return DataType.BIGINT;
    }
    return values.stream().allMatch(HivePartitions::isDate) ? DataType.DATE : DataType.TEXT;
  }

  private static boolean isDate(String value) {
    try {
      return LocalDate.parse(value).getYear() > 0;
    } catch (DateTimeException _) {
      return false;
    }
  }

  private static String decodeElement(String element) {
    String escaped = STRAY_PERCENT.matcher(element).replaceAll("%25").replace("+", "%2B");
    return URLDecoder.decode(escaped, StandardCharsets.UTF_8);
  }
}
