package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.CostModel;
import io.sluice.cluster.placement.Placement;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt adds to the work in flight of its workers, by which further attempts are placed.
 * A queued attempt counts too, so that placement spreads a backlog. Confined to the query's
 * mailbox.
 */
final class AttemptLoad {
  private enum State {
    RUNNABLE,
    /** It waits for another node or for storage, and so delays no other attempt. */
    WAITING,
    REMOVED
  }

  private final Placement placement;
  private final State[] states;

  /** By worker; null unless the attempt is interactive and its result is incomplete. */
  private long @Nullable [] interactiveWork;

  /** The priority level of that work: the predicted one, until the attempt passes it. */
  private int level;

  /** Adds the load to all workers. */
  AttemptLoad(Placement placement, CostModel costModel) {
    this.placement = placement;
    this.states = new State[placement.shares().size()];
    this.interactiveWork = placement.isInteractive() ? costModel.predictWork(placement) : null;
    this.level = costModel.predictLevel(placement.countRows(), states.length);
    Arrays.fill(states, State.RUNNABLE);
    placement.shares().forEach(share -> share.worker().addAttempts(1));
    addToAllWorkers(1);
  }

  /** Applies one worker's report. {@code totalCpuNanos} is the sum of all reports. */
  void recordProgress(int workerIndex, boolean isRunnable, long totalCpuNanos) {
    setState(workerIndex, isRunnable ? State.RUNNABLE : State.WAITING);
    int reachedLevel =
        PriorityLevels.computeLevel(Placement.computePriorityNanos(totalCpuNanos, states.length));
    if (reachedLevel > level) {
      addToAllWorkers(-1);
      level = reachedLevel;
      addToAllWorkers(1);
    }
  }

  /**
   * Records whether the attempt waits for its turn. One on several workers then counts on none: it
   * would hide the difference between the worker that it waits for and the others.
   */
  void setQueued(boolean isQueued) {
    for (int index = 0; index < states.length && states.length > 1; index++) {
      setState(index, isQueued ? State.WAITING : State.RUNNABLE);
    }
  }

  void removeWorker(int workerIndex) {
    getWorker(workerIndex).addAttempts(-1);
    setState(workerIndex, State.REMOVED);
  }

  /** The client's next query must find the threads free, although some ends are unreported. */
  void recordCompletion() {
    addToAllWorkers(-1);
    interactiveWork = null;
  }

  private void setState(int workerIndex, State state) {
    if (states[workerIndex] != state) {
      addToWorker(workerIndex, -1);
      states[workerIndex] = state;
      addToWorker(workerIndex, 1);
    }
  }

  private void addToAllWorkers(int sign) {
    for (int index = 0; index < states.length; index++) {
      addToWorker(index, sign);
    }
  }

  private void addToWorker(int index, int sign) {
    if (interactiveWork != null && states[index] != State.REMOVED) {
      long work = states[index] == State.RUNNABLE ? interactiveWork[index] : 0;
      getWorker(index).addInteractiveLoad(level, sign, sign * work);
    }
  }

  private Member getWorker(int workerIndex) {
    return placement.shares().get(workerIndex).worker();
  }
}
