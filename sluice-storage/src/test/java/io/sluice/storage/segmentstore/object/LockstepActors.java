package io.sluice.storage.segmentstore.object;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/**
 * Runs blocking actors one at a time, and switches between them in an order that a seed replays. An
 * actor is sometimes paused for hundreds of the others' steps.
 */
public final class LockstepActors {
  private static final ScopedValue<Actor> CURRENT = ScopedValue.newInstance();

  private static final class Actor {
    final Semaphore turn = new Semaphore(0);
    long resumeStep;
    boolean isAtomic;
  }

  private final RandomGenerator random;
  private final List<Actor> actors = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private final Semaphore stepEnd = new Semaphore(0);
  private long step;

  public LockstepActors(RandomGenerator random) {
    this.random = random;
  }

  /** Adds an actor, also from within another. */
  public void startActor(Runnable body) {
    Actor actor = new Actor();
    actors.add(actor);
    Thread.startVirtualThread(() -> {
      actor.turn.acquireUninterruptibly();
      try {
        ScopedValue.where(CURRENT, actor).run(body);
      } catch (Throwable failure) {
        failures.add(failure);
      }
      actors.remove(actor);
      stepEnd.release();
    });
  }

  /** Returns whether the caller is an actor outside {@link #runWithoutYielding}. */
  public boolean isActor() {
    return CURRENT.isBound() && !CURRENT.get().isAtomic;
  }

  /** Runs {@code body}, in which only {@link #forceYield} lets other actors run. */
  public void runWithoutYielding(Runnable body) {
    CURRENT.get().isAtomic = true;
    body.run();
    CURRENT.get().isAtomic = false;
  }

  /** Lets other actors run, if the caller is one. */
  public void yieldTurn() {
    if (isActor()) {
      waitForSteps(random.nextInt(40) == 0 ? random.nextInt(1500) : random.nextInt(4));
    }
  }

  /** Lets the others run for some steps, and never pauses the calling actor. */
  public void forceYield() {
    waitForSteps(20);
  }

  private void waitForSteps(int stepCount) {
    Actor actor = CURRENT.get();
    actor.resumeStep = step + stepCount;
    stepEnd.release();
    actor.turn.acquireUninterruptibly();
  }

  /** Runs all actors to their ends, and throws the first failure. */
  public void runActors() {
    while (!actors.isEmpty()) {
      Actor next = actors.getFirst();
      for (Actor actor : actors) {
        next = actor.resumeStep < next.resumeStep ? actor : next;
      }
      step = Math.max(step + 1, next.resumeStep);
      next.turn.release();
      stepEnd.acquireUninterruptibly();
    }
    if (!failures.isEmpty()) {
      throw new AssertionError("an actor has failed", failures.getFirst());
    }
  }
}
