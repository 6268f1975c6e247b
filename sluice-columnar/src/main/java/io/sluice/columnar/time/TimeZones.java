package io.sluice.columnar.time;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Resolves PostgreSQL's time zone names. */
public final class TimeZones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[a-z]{3,}|<[^>]*>)?([+-]?)(\\d{1,2})(?::(\\d\\d)(?::(\\d\\d))?)?");

  /** The links of the time zone database that the JDK omits. */
  private static final Map<String, String> LINKS =
      Map.of(
          "est",
          "America/Panama",
          "mst",
          "America/Phoenix",
          "hst",
          "Pacific/Honolulu",
          "roc",
          "Asia/Taipei");

  /** Loaded on the first use of a region name. */
  private static final class Regions {
    static final Map<String, String> BY_LOWERCASE_NAME =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
  }

  private TimeZones() {}

  /**
   * Resolves a region, an abbreviation, or a POSIX offset, in any letter case. POSIX offsets count
   * westward, so {@code UTC+3} and {@code +03:00} are three hours behind UTC.
   *
   * @throws QueryException with SQLSTATE 22023 for any other name
   */
  public static ZoneId parseZone(String name) {
    ZoneId zone = findZone(name);
    if (zone == null) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
    }
    return zone;
  }

  /** Returns the zone that {@link #parseZone} would, or null. */
  public static @Nullable ZoneId findZone(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    if (key.equals("utc")) {
      return ZoneOffset.UTC;
    }
    String region = LINKS.getOrDefault(key, Regions.BY_LOWERCASE_NAME.get(key));
    if (region != null) {
      return ZoneId.of(region);
    }
    Matcher matcher = POSIX_OFFSET.matcher(key);
    if (!matcher.matches()) {
      return ZoneAbbreviations.findDefaultOffset(key);
    }
    int seconds = 0;
    for (int group = 2; group <= 4; group++) {
      String digits = matcher.group(group);
      seconds = 60 * seconds + (digits == null ? 0 : Integer.parseInt(digits));
    }
    return seconds > ZoneOffset.MAX.getTotalSeconds()
        ? null
        : ZoneOffset.ofTotalSeconds(matcher.group(1).equals("-") ? seconds : -seconds);
  }

  /** Returns the abbreviation in the {@code name} of a fixed zone, such as EST for {@code EST5}. */
  public static String extractAbbreviation(String name) {
    if (name.startsWith("<")) {
      return name.substring(1, name.indexOf('>'));
    }
    int end = 0;
    while (end < name.length() && Character.isLetter(name.charAt(end))) {
      end++;
    }
    return name.substring(0, end);
  }

  /** Resolves a zone in an argument, which may be the abbreviation of a fixed session zone. */
  public static ZoneConverter parseConverter(
      String name, ZoneId sessionZone, String sessionZoneName) {
    return sessionZone instanceof ZoneOffset
            && !name.isEmpty()
            && name.equalsIgnoreCase(extractAbbreviation(sessionZoneName))
        ? new ZoneConverter(sessionZone)
        : parseConverter(name, sessionZone);
  }

  /** Resolves a zone in a value or an argument, where an abbreviation precedes a region. */
  public static ZoneConverter parseConverter(String name, ZoneId sessionZone) {
    ZoneConverter abbreviated = ZoneAbbreviations.findConverter(name, sessionZone);
    return abbreviated != null ? abbreviated : new ZoneConverter(parseZone(name));
  }
}
