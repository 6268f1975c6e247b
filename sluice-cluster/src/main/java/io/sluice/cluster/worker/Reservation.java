package io.sluice.cluster.worker;

/** A claim on resources of a worker, which a coordinator's session holds. Thread-safe. */
interface Reservation {
  /** Waits for the resources. The grant may be reported before this returns. */
  void enqueueRequest();

  /** Releases the resources or withdraws the request. Idempotent. */
  void releaseResources();
}
