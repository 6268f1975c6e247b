package io.sluice.runtime.scheduler;

/** The event that a blocked task waits for. */
public enum WaitReason {
  EXCHANGE_DATA,
  EXCHANGE_CREDIT,
  /** A producer has sent all its rows, and waits for the consumers to acknowledge them. */
  EXCHANGE_ACKNOWLEDGEMENT,
  RESULT_CREDIT,
  STORAGE_READ,
  SPILL,
  JOIN_BUILD,
  SPOOL,
  IDLE_THREAD,
  PARTIAL_RESULT,
  MEMORY;

  /** Returns whether further queries on this node would prolong the wait. */
  public boolean isLocalResource() {
    return this == STORAGE_READ || this == SPILL || this == MEMORY;
  }
}
