package io.sluice.sql.stage;

/** The resources for which a plan is made. */
public enum PlanScale {
  /** One instance of one stage. */
  SINGLE_INSTANCE,
  /** Parallel stages on one worker, whose instances can share state. */
  SINGLE_WORKER,
  /** Parallel stages on any number of workers, at the least cost on a few. */
  DISTRIBUTED,
  /** Parallel stages on any number of workers, at the least cost on many. */
  WIDE
}
