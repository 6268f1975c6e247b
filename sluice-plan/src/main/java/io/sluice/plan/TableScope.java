package io.sluice.plan;

/** The instances that build and probe one table of a join. */
public enum TableScope {
  /** Each instance joins its own left and right rows. */
  INSTANCE,
  /**
   * The right input is the exchange source of a BROADCAST stage: the instances of each node
   * together receive every right row once, and share one table. The join type does not {@linkplain
   * JoinType#tracksRightMatches track right matches}.
   */
  BROADCAST,
  /**
   * Matching rows are on one node, whose instances add their right rows to one table. They wait for
   * each other, so every instance must reach the join unless the stage's consumer closes.
   */
  STAGE
}
