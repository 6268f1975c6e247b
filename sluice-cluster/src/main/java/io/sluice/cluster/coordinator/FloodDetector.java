package io.sluice.cluster.coordinator;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Detects a tenant that starts many queries within one iteration of the event loop. Thread-safe, and
 * approximate: tenants may share a counter.
 *
 * <p>Queries that cost a worker less than they cost the network threads never fill their execution
 * slots. Their backlog would wait in the sockets, where other tenants' requests wait behind it. Such
 * queries must queue for admission, whose grants pass through the event loop, so that each iteration
 * serves only as many as the tenant has slots.
 */
final class FloodDetector {
  private static final int COUNTER_COUNT = 1 << 10;

  /** This start asks the event loop to reset the counter. */
  private static final int RESET_COUNT = 16;

  private static final int FLOOD_COUNT = RESET_COUNT + 48;

  private final Executor eventLoop;
  private final AtomicIntegerArray startCounts = new AtomicIntegerArray(COUNTER_COUNT);

  FloodDetector(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Records the start of an attempt, and returns whether it is part of a flood. */
  boolean recordStart(String tenant) {
    int index = tenant.hashCode() & (COUNTER_COUNT - 1);
    int count = startCounts.incrementAndGet(index);
    if (count == RESET_COUNT) {
      eventLoop.execute(() -> startCounts.set(index, 0));
    }
    return count >= FLOOD_COUNT;
  }
}
