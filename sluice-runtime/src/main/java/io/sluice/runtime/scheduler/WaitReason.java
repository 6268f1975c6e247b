package io.sluice.runtime.scheduler;

/** The event that a blocked task waits for. */
public enum WaitReason {
  EXCHANGE_DATA,
  EXCHANGE_CREDIT,
  RESULT_CREDIT,
  MEMORY,
  STORAGE_READ,
  SPILL,
  JOIN_BUILD,
  SPOOL
}
