package io.sluice.cluster.coordinator;

/** A state of a state machine. An invalid transition fails the query with an internal error. */
interface MachineState<S extends MachineState<S>> {
  boolean hasTransitionTo(S next);

  /** Returns {@code next}, or throws if it cannot follow this state. */
  default S transitionTo(S next) {
    if (!hasTransitionTo(next)) {
      throw new IllegalStateException(
          "%s has no transition from state=%s to state=%s"
              .formatted(getClass().getName(), this, next));
    }
    return next;
  }
}
