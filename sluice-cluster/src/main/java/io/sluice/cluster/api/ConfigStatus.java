package io.sluice.cluster.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code system.configuration}, without its node.
 *
 * @param version a hash of the files that are in force, or null before the first load
 * @param errorMessage why the location's current files are not in force, or null if they are
 */
public record ConfigStatus(
    String part,
    String location,
    @Nullable String version,
    @Nullable Instant loadTime,
    @Nullable String errorMessage) {
  public ConfigStatus withError(@Nullable String message) {
    return new ConfigStatus(part, location, version, loadTime, message);
  }
}
