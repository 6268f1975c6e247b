package io.sluice.storage.cache.group;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the users of a group's reserved footers. The creator is the first. Thread-safe. */
final class FooterReservation {
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final Runnable releaseAction;

  /** Creates a reservation whose last user runs {@code releaseAction}. */
  FooterReservation(Runnable releaseAction) {
    this.releaseAction = releaseAction;
  }

  /** Returns false if the last user has left. */
  boolean tryAddReference() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      releaseAction.run();
    }
  }
}
