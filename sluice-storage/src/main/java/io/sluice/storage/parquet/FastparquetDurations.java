package io.sluice.storage.parquet;

import io.sluice.storage.parquet.PrimitiveType.Conversion;
import java.lang.module.ModuleDescriptor.Version;
import org.jspecify.annotations.Nullable;

/**
 * The unit in which fastparquet stores a duration. It always declares microseconds, but only recent
 * releases scale every unit to them. See journal/bugs/fastparquet-timedelta-is-not-scaled.md.
 */
final class FastparquetDurations {
  /** Earlier releases divide values of any unit by 1,000, as if they were nanoseconds. */
  private static final Version FIRST_UNSCALED = Version.parse("2023.8.0");

  private static final Version LAST_UNSCALED_MILLIS = Version.parse("2026.5.0");
  private static final Version FIRST_SCALED_MILLIS = Version.parse("2026.9.0");
  private static final Version LAST_UNSCALED_SECONDS = Version.parse("2026.11.0");
  private static final Version FIRST_SCALED_SECONDS = Version.parse("2026.12.0");

  private FastparquetDurations() {}

  /**
   * Returns null if the unit is unknown. The {@code numpyType} of a categorical column is that of
   * its codes, so its unit is known only if {@code version} scales all units.
   */
  static @Nullable Conversion findConversion(String version, String numpyType) {
    Version release = Version.parse(version.matches("\\d[\\w.]*") ? version : "0");
    return switch (numpyType) {
      case "timedelta64[ns]" -> Conversion.MICROS_TO_INTERVAL;
      case "timedelta64[us]" -> findScaledConversion(release, FIRST_UNSCALED);
      case "timedelta64[ms]" ->
          isUnscaled(release, LAST_UNSCALED_MILLIS)
              ? Conversion.MILLIS_TO_INTERVAL
              : findScaledConversion(release, FIRST_SCALED_MILLIS);
      case "timedelta64[s]" ->
          isUnscaled(release, LAST_UNSCALED_SECONDS)
              ? Conversion.SECONDS_TO_INTERVAL
              : findScaledConversion(release, FIRST_SCALED_SECONDS);
      default -> findScaledConversion(release, FIRST_SCALED_SECONDS);
    };
  }

  private static boolean isUnscaled(Version release, Version lastUnscaled) {
    return release.compareTo(FIRST_UNSCALED) >= 0 && release.compareTo(lastUnscaled) <= 0;
  }

  private static @Nullable Conversion findScaledConversion(Version release, Version firstScaled) {
    return release.compareTo(firstScaled) >= 0 ? Conversion.MICROS_TO_INTERVAL : null;
  }
}
