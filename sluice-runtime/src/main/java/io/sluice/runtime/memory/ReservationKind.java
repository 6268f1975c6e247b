package io.sluice.runtime.memory;

/** The purpose of a reservation, which determines how much of the pool it may fill. */
enum ReservationKind {
  /** State that its owner can spill instead. */
  SPILLABLE,
  /** Read-ahead, and the admission of an attempt that is not light. They leave room to grow. */
  DEFERRABLE,
  /** A request that waits if it is refused. It leaves the pool's reserve free. */
  QUEUED,
  /** A request of an attempt that others wait for. It may take half of the reserve. */
  URGENT,
  /** Memory without which a query fails. It may take the reserve. */
  REQUIRED;

  /** Returns whether the query can continue after a refusal. */
  boolean isOptional() {
    return this == SPILLABLE || this == DEFERRABLE;
  }
}
