package io.sluice.runtime.scheduler;

import java.util.Objects;
import java.util.concurrent.Executor;

/** The scheduling policy without threads: its single-threaded caller runs one turn at a time. */
public final class SteppedScheduler extends AbstractScheduler {
  private final RunQueue.Turn turn = new RunQueue.Turn();
  private final Executor admission;
  private RunTimes runTimes = new RunTimes(0, 0);

  /**
   * Creates a scheduler that reports {@code threadCount} threads.
   *
   * @param admission runs, now or later, the actions that put runnable tasks into the run queue
   */
  public SteppedScheduler(int threadCount, Executor admission) {
    super(threadCount, ThreadPoolScheduler.DEFAULT_QUANTUM_NANOS);
    this.admission = admission;
  }

  /** Runs the next task and charges it {@code elapsedNanos}; returns false if none is queued. */
  public boolean runNextTask(Quantum quantum, long elapsedNanos) {
    if (!runQueue.hasTasks(PriorityLevels.ALL_LEVELS_MASK)) {
      return false;
    }
    runQueue.startTurn(turn, PriorityLevels.ALL_LEVELS_MASK);
    boolean requeue = Objects.requireNonNull(turn.task).runOnce(quantum);
    runQueue.finishTurn(turn, elapsedNanos, requeue);
    return true;
  }

  /** Returns how many quanta the last turn was allowed. */
  int countTurnQuanta() {
    return turn.countQuanta();
  }

  /** Adds a run to {@link #measureRunTimes}. */
  public void recordRun(long elapsedNanos, long cpuNanos) {
    runTimes = new RunTimes(runTimes.elapsedNanos() + elapsedNanos, runTimes.cpuNanos() + cpuNanos);
  }

  @Override
  public RunTimes measureRunTimes() {
    return runTimes;
  }

  @Override
  int countIdleThreads() {
    return runQueue.hasTasks(PriorityLevels.ALL_LEVELS_MASK) ? 0 : getThreadCount() - 1;
  }

  @Override
  boolean tryStartLongStep() {
    return true;
  }

  @Override
  long getCurrentRunNanos(ScheduledGroup group) {
    return 0;
  }

  @Override
  void requeueGroup(ScheduledGroup group) {
    runQueue.requeueGroup(group);
  }

  @Override
  void enqueueTask(ScheduledTask task) {
    admission.execute(() -> runQueue.addTask(task));
  }
}
