package io.sluice.plan;

/** The rows that a join returns. The left input probes a table built from the right input. */
public enum JoinType {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** Left rows with a match. */
  SEMI,
  /** Left rows without a match. */
  ANTI,
  /** Right rows with a match. */
  RIGHT_SEMI,
  /** Right rows without a match. */
  RIGHT_ANTI,
  /** Every left row once, with a boolean that is never NULL and tells whether it has a match. */
  MARK,
  /** LEFT, but a second match for a left row is error 21000, as for a scalar subquery. */
  SINGLE;

  /** Returns whether the result includes right rows depending on all left rows. */
  public boolean tracksRightMatches() {
    return this == RIGHT || this == FULL || this == RIGHT_SEMI || this == RIGHT_ANTI;
  }

  /** Returns whether a left row without a match appears in the result. */
  public boolean keepsUnmatchedLeftRows() {
    return this == LEFT || this == FULL || this == ANTI || this == MARK || this == SINGLE;
  }

  /** Returns whether a right row without a match appears in the result. */
  public boolean keepsUnmatchedRightRows() {
    return this == RIGHT || this == FULL || this == RIGHT_ANTI;
  }

  public boolean outputsLeftColumns() {
    return this != RIGHT_SEMI && this != RIGHT_ANTI;
  }

  public boolean outputsRightColumns() {
    return this != SEMI && this != ANTI && this != MARK;
  }
}
