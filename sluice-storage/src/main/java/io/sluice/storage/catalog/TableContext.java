package io.sluice.storage.catalog;

import io.sluice.runtime.io.Clock;
import io.sluice.storage.source.FooterCache;

/** What the reader of one table's files works with. */
record TableContext(
    String location,
    String tenantColumn,
    TimeColumnSelector timeColumn,
    FooterCache footers,
    Clock clock,
    FileReservation reservation,
    TableStateBuilder stateBuilder) {
  /** Returns whether the same files would now give another state. */
  boolean isStateOutdated() {
    return timeColumn.isOutdated() || stateBuilder.isOutdated();
  }
}
