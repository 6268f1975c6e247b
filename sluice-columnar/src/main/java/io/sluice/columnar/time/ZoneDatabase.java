package io.sluice.columnar.time;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Joda-Time's copy of the time zone database. It is part of the release, so all nodes have the same
 * rules, whatever the age of their JDKs.
 */
public final class ZoneDatabase {
  private ZoneDatabase() {}

  /** Returns the version of the database, such as {@code 2026f}. */
  public static String readVersion() {
    try {
      JarURLConnection jar =
          (JarURLConnection) DateTimeZone.class.getResource("DateTimeZone.class").openConnection();
      return jar.getMainAttributes().getValue("Time-Zone-Database-Version").replace("gtz", "");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns whether {@code zone} has daylight saving time at {@code instant}. */
  public static boolean isDaylightSavingTime(ZoneId zone, Instant instant) {
    return findHistory(zone) instanceof DateTimeZone history
        ? !history.isStandardOffset(instant.toEpochMilli())
        : zone.getRules().isDaylightSavings(instant);
  }

  /** Returns the history of {@code zone}, or null if it is no region of the database. */
  static @Nullable DateTimeZone findHistory(ZoneId zone) {
    return hasHistory(zone) ? DateTimeZone.forID(zone.getId()) : null;
  }

  static boolean hasHistory(ZoneId zone) {
    return !(zone instanceof ZoneOffset) && DateTimeZone.getAvailableIDs().contains(zone.getId());
  }
}
