package io.sluice.execution.operator;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the work that each specialized path of execution has done in this process. Workers export
 * the counts, so that tests and fuzzers can show that they reach the paths. Thread-safe.
 */
public enum PathCounter {
  JOIN_TABLE_HITS("Joins that probed a cached table instead of building one."),
  SWAPPED_JOINS("Joins that exchanged their inputs to use a cached table."),
  TOP_N_SKIPPED_GROUPS("Groups that a top-N rejected before their results were computed."),
  BASE_STATE_GROUPS("Groups of cached partial results that bypassed the aggregation's table.");

  private final String description;

  @SuppressWarnings("ImmutableEnumChecker")
  private final LongAdder count = new LongAdder();

  PathCounter(String description) {
    this.description = description;
  }

  public void addCount(long addend) {
    count.add(addend);
  }

  public long getCount() {
    return count.sum();
  }

  public String getMetricName() {
    return "sluice_" + name().toLowerCase(Locale.ROOT) + "_total";
  }

  public String getDescription() {
    return description;
  }
}
