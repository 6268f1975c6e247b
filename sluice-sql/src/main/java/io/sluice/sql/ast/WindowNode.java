package io.sluice.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A window specification, which extends the window named {@code baseName} if that is given. */
public record WindowNode(
    @Nullable String baseName,
    List<ExpressionNode> partitionBy,
    List<SortItem> orderBy,
    @Nullable Frame frame,
    int position) {

  public enum FrameMode {
    ROWS,
    RANGE,
    GROUPS
  }

  /** The kinds of frame bound, from the earliest to the latest. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  public record Bound(BoundKind kind, @Nullable ExpressionNode offset) {}

  public record Frame(FrameMode mode, Bound start, Bound end, Exclusion exclusion) {}
}
