package io.sluice.columnar.text;

import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * The session settings on which the values of expressions and their text depend.
 *
 * @param timeZoneName the value of the TimeZone setting, which has the abbreviation of a POSIX zone
 * @param extraFloatDigits if positive, floating-point numbers have the shortest text that
 *     identifies them; otherwise it is added to their 15 or 6 significant digits
 */
public record FormatSettings(ZoneId timeZone, String timeZoneName, int extraFloatDigits) {
  public static final FormatSettings DEFAULT = new FormatSettings(ZoneOffset.UTC, "UTC", 1);

  public FormatSettings withTimeZone(ZoneId zone) {
    return new FormatSettings(
        zone, zone.equals(timeZone) ? timeZoneName : zone.getId(), extraFloatDigits);
  }
}
