package io.sluice.storage.parquet;

import java.lang.module.ModuleDescriptor.Version;
import org.jspecify.annotations.Nullable;

/**
 * The unit in which fastparquet stores a duration. It always declares microseconds, but only recent
 * releases scale every unit to them. An append keeps the pandas metadata of the first rows, so the
 * unit in that metadata cannot replace the declared one.
 */
final class FastparquetDurations {
  /** Earlier releases divide values of any unit by 1,000, as if they were nanoseconds. */
  private static final Version FIRST_EXACT_MICROS = Version.parse("2023.8.0");

  private static final Version FIRST_SCALED_MILLIS = Version.parse("2026.9.0");
  private static final Version FIRST_SCALED_SECONDS = Version.parse("2026.12.0");

  private FastparquetDurations() {}

  /**
   * Returns the unit that the stored values may have instead of microseconds, or null. The {@code
   * numpyType} of a categorical column may be unknown.
   */
  static @Nullable String findOtherUnit(Version release, String numpyType) {
    if (numpyType.equals("timedelta64[ns]") || release.compareTo(FIRST_SCALED_SECONDS) >= 0) {
      return null;
    }
    boolean isDivided = release.compareTo(FIRST_EXACT_MICROS) < 0;
    return switch (numpyType) {
      case "timedelta64[us]" -> isDivided ? "milliseconds" : null;
      case "timedelta64[ms]" ->
          release.compareTo(FIRST_SCALED_MILLIS) >= 0
              ? null
              : isDivided ? "seconds" : "milliseconds";
      default -> isDivided ? "thousands of seconds" : "seconds";
    };
  }
}
