package io.sluice.storage.catalog;

import java.time.Duration;

/**
 * How often tables are refreshed, and how old their snapshots may become.
 *
 * @param interval the time between the starts of two refreshes of a table
 * @param maxStaleness how long a snapshot serves after its refresh was due
 */
public record RefreshSchedule(Duration interval, Duration maxStaleness) {
  Duration getMaxAge() {
    return interval.plus(maxStaleness);
  }
}
