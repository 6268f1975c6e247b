package io.sluice.columnar.time;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRulesProvider;
import java.util.HashMap;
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

  private static final Map<String, ZoneId> ABBREVIATIONS = new HashMap<>();

  static {
    addAbbreviations(0, "z zulu utc ut uct gmt wet");
    addAbbreviations(60, "cet bst met west wat");
    addAbbreviations(120, "cest eet mest ist sast");
    addAbbreviations(180, "eest msk eat");
    addAbbreviations(480, "hkt sgt awst");
    addAbbreviations(540, "jst kst");
    addAbbreviations(570, "acst");
    addAbbreviations(600, "aest");
    addAbbreviations(660, "aedt");
    addAbbreviations(720, "nzst");
    addAbbreviations(780, "nzdt");
    addAbbreviations(-180, "adt brt");
    addAbbreviations(-210, "nst");
    addAbbreviations(-240, "edt ast");
    addAbbreviations(-300, "est cdt");
    addAbbreviations(-360, "cst mdt");
    addAbbreviations(-420, "mst pdt");
    addAbbreviations(-480, "pst akdt");
    addAbbreviations(-540, "akst");
    addAbbreviations(-600, "hst");
  }

  /** Loaded on the first use of a region name. */
  private static final class Regions {
    static final Map<String, String> BY_LOWERCASE_NAME =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
  }

  private TimeZones() {}

  /** Returns the version of the JDK's time zone database, such as {@code 2026a}. */
  public static String getRulesVersion() {
    return ZoneRulesProvider.getVersions("UTC").lastKey();
  }

  /**
   * Resolves an abbreviation, a region, or a POSIX offset, in any letter case. POSIX offsets count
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
    ZoneId abbreviated = ABBREVIATIONS.get(key);
    if (abbreviated != null) {
      return abbreviated;
    }
    String region = Regions.BY_LOWERCASE_NAME.get(key);
    if (region != null) {
      return ZoneId.of(region);
    }
    Matcher matcher = POSIX_OFFSET.matcher(key);
    if (!matcher.matches()) {
      return null;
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

  private static void addAbbreviations(int offsetMinutes, String names) {
    for (String name : names.split(" ")) {
      ABBREVIATIONS.put(name, ZoneOffset.ofTotalSeconds(60 * offsetMinutes));
    }
  }
}
