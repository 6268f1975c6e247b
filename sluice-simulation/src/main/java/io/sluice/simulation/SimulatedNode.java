package io.sluice.simulation;

import io.sluice.runtime.io.EventLoop;
import io.sluice.runtime.io.HandlerBudget;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.scheduler.Scheduler;
import io.sluice.runtime.scheduler.SteppedScheduler;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Timeout;

/**
 * One process of a simulation. Its own {@link EventLoop} methods stop while it is paused or
 * crashed.
 */
public final class SimulatedNode implements EventLoop {
  private static final long WAKE_NANOS = 50_000;
  private static final long TURN_NANOS = 200_000;
  private static final long IO_NANOS = 300_000;

  private final Simulation simulation;
  private final SteppedScheduler scheduler;
  private final SimulatedTransport transport;
  private final SimulatedDisk disk = new SimulatedDisk();
  private final List<Runnable> pausedActions = new ArrayList<>();

  /** A task yields at one check in this many, on average. */
  private int yieldInterval;

  private long ioDelayNanos;
  private int cpuSlowdown = 1;

  /** The CPU time of each turn, or 0 if it is random. */
  private long stepNanos;

  private boolean turnScheduled;
  private boolean paused;
  private boolean crashed;

  SimulatedNode(Simulation simulation, NodeAddress address, int threadCount) {
    this.simulation = simulation;
    this.yieldInterval = 1 << simulation.getRandom().nextInt(6);
    this.scheduler = new SteppedScheduler(threadCount, this::admitTask);
    this.transport = new SimulatedTransport(simulation, this, address);
    simulation.getNetwork().addTransport(transport);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public Transport getTransport() {
    return transport;
  }

  /** Returns an executor that runs each operation after a random delay, in any order. */
  public IoExecutor getIoExecutor() {
    return (group, operation) ->
        scheduleWork(ioDelayNanos + simulation.drawDelay(IO_NANOS), operation);
  }

  /** Adds {@code delay} to each later I/O operation, as a slow disk does. */
  public void setIoDelay(Duration delay) {
    ioDelayNanos = delay.toNanos();
  }

  /** Leaves the node one part in {@code factor} of its cores' time, as a busy machine does. */
  public void setCpuSlowdown(int factor) {
    cpuSlowdown = factor;
  }

  /** Gives the node's cores a steady speed: each turn is one step of {@code cpuTime}. */
  public void setStepTime(Duration cpuTime) {
    stepNanos = cpuTime.toNanos();
    yieldInterval = 1;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  @Override
  public void execute(Runnable action) {
    scheduleAction(0, action);
  }

  @Override
  public Timeout scheduleAction(long delayNanos, Runnable action) {
    return scheduleWork(delayNanos, () -> HandlerBudget.runAction(action));
  }

  /** Returns an executor that stands for one thread beside the event loop. It keeps the order. */
  public Executor getSerialExecutor() {
    return action -> scheduleWork(0, action);
  }

  private Timeout scheduleWork(long delayNanos, Runnable action) {
    AtomicBoolean cancelled = new AtomicBoolean();
    Timeout timeout =
        simulation.scheduleAction(
            delayNanos,
            () -> {
              if (paused) {
                pausedActions.add(() -> runUnlessCancelled(action, cancelled));
              } else if (!crashed) {
                action.run();
              }
            });
    return () -> {
      cancelled.set(true);
      timeout.cancel();
    };
  }

  /** Freezes the process, as SIGSTOP does. */
  public void pause() {
    paused = !crashed;
    simulation.getNetwork().checkConnections();
  }

  /** Runs what became due during the pause, in order and before anything newer. */
  public void resume() {
    paused = false;
    List<Runnable> actions = List.copyOf(pausedActions);
    pausedActions.clear();
    actions.forEach(Runnable::run);
    simulation.getNetwork().checkConnections();
  }

  /** Ends the process, as SIGKILL does. Its address becomes free. */
  public void crash() {
    crashed = true;
    paused = false;
    pausedActions.clear();
    simulation.getNetwork().removeTransport(transport);
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean isCrashed() {
    return crashed;
  }

  private static void runUnlessCancelled(Runnable action, AtomicBoolean cancelled) {
    if (!cancelled.get()) {
      action.run();
    }
  }

  /** Delays each wake-up at random, so that tasks run in orders that real threads could produce. */
  private void admitTask(Runnable enqueueAction) {
    scheduleAction(
        simulation.drawDelay(WAKE_NANOS),
        () -> {
          enqueueAction.run();
          if (!turnScheduled) {
            turnScheduled = true;
            scheduleWork(0, this::runTurn);
          }
        });
  }

  private void runTurn() {
    long elapsedNanos =
        cpuSlowdown * (stepNanos > 0 ? stepNanos : simulation.drawDelay(TURN_NANOS));
    turnScheduled =
        scheduler.runNextTask(
            () -> simulation.getRandom().nextInt(yieldInterval) == 0, elapsedNanos);
    if (turnScheduled) {
      scheduler.recordRun(elapsedNanos, elapsedNanos / cpuSlowdown);
      scheduleWork(elapsedNanos / scheduler.getThreadCount(), this::runTurn);
    }
  }
}
