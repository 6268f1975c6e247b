package io.sluice.server.config;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations in PostgreSQL's notation for settings: a number with an optional unit. */
public final class Durations {
  private static final Pattern SYNTAX =
      Pattern.compile("(\\d{1,10}(?:\\.\\d{1,6})?) *(us|ms|s|min|h|d)?");

  private Durations() {}

  /**
   * Parses a duration such as {@code 500ms}, {@code 30s} or {@code 5min}; the default unit is ms.
   */
  public static Duration parseDuration(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a duration such as 500ms, 30s or 5min");
    }
    double unitMillis =
        switch (matcher.group(2)) {
          case "us" -> 0.001;
          case "s" -> 1_000;
          case "min" -> 60_000;
          case "h" -> 3_600_000;
          case "d" -> 86_400_000;
          case null, default -> 1;
        };
    double millis = Math.ceil(Double.parseDouble(matcher.group(1)) * unitMillis);
    if (millis > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "'" + text + "' exceeds the limit of " + Integer.MAX_VALUE + "ms");
    }
    return Duration.ofMillis((long) millis);
  }

  /** Formats a duration in the largest unit that divides it. */
  public static String formatDuration(Duration duration) {
    long millis = duration.toMillis();
    if (millis == 0) {
      return "0";
    } else if (millis % 86_400_000 == 0) {
      return duration.toDays() + "d";
    } else if (millis % 3_600_000 == 0) {
      return duration.toHours() + "h";
    } else if (millis % 60_000 == 0) {
      return duration.toMinutes() + "min";
    }
    return millis % 1_000 == 0 ? duration.toSeconds() + "s" : millis + "ms";
  }
}
