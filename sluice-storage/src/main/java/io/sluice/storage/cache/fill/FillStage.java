package io.sluice.storage.cache.fill;

import io.sluice.storage.cache.resource.BackgroundQueue.LoadPriority;

/** The parts of a {@link DiskFill}, in their order. */
public enum FillStage {
  /** The hot columns of the units whose queries the worker gets. */
  FIRST_HOT,
  /** Those of its other units. */
  SECOND_HOT,
  /** The columns that no query has missed yet, if the disk tier has room for all of them. */
  FIRST_COLD,
  SECOND_COLD;

  boolean isStandby() {
    return this == SECOND_HOT || this == SECOND_COLD;
  }

  boolean isHot() {
    return this == FIRST_HOT || this == SECOND_HOT;
  }

  LoadPriority getPriority() {
    return this == FIRST_HOT ? LoadPriority.OVERFLOW : LoadPriority.STANDBY_OVERFLOW;
  }
}
