package io.sluice.simulation;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.NodeAddress;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The virtual clock and event queue of a simulated cluster. Not thread-safe. */
public final class Simulation implements Clock, Timer {
  private static final long START_EPOCH_MICROS = 1_700_000_000_000_000L;

  private static final class Event implements Comparable<Event>, Timeout {
    final long timeNanos;
    final long sequence;
    @Nullable Runnable action;

    Event(long timeNanos, long sequence, Runnable action) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.action = action;
    }

    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }

    @Override
    public void cancel() {
      action = null;
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final SimulatedNetwork network = new SimulatedNetwork(this);
  private long nowNanos;
  private long sequence;

  public Simulation(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Starts a node at {@code address}, where no other node may be running. */
  public SimulatedNode startNode(NodeAddress address, int threadCount) {
    return new SimulatedNode(this, address, threadCount);
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public long getEpochMicros() {
    return START_EPOCH_MICROS + nowNanos / 1_000;
  }

  /** Schedules an action that belongs to no node, such as a client's or a fault. */
  @Override
  public Timeout scheduleAction(long delayNanos, Runnable action) {
    Event event = new Event(nowNanos + Math.max(0, delayNanos), sequence++, action);
    events.add(event);
    return event;
  }

  /** Runs events until {@code condition} holds; returns false if {@code timeout} passes first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.timeNanos;
      if (event.action != null) {
        event.action.run();
      }
    }
    return true;
  }

  /** Runs the events of the next {@code duration}. */
  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Returns a delay below {@code typicalNanos} or, one time in 16, below 64 times that. */
  long drawDelay(long typicalNanos) {
    return random.nextLong(random.nextInt(16) == 0 ? 64 * typicalNanos : typicalNanos);
  }
}
