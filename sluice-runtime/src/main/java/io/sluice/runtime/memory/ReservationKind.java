package io.sluice.runtime.memory;

/** The purpose of a reservation, which determines how much of the pool it may fill. */
enum ReservationKind {
  /** State that its owner can spill instead. */
  SPILLABLE,
  /** Work that can be deferred: admission, read-ahead and additional buffers. */
  DEFERRABLE,
  /** Memory without which a running query fails. */
  REQUIRED
}
