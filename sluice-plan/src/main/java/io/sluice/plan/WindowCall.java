package io.sluice.plan;

import io.sluice.columnar.DataType;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One ranking, value or aggregate function over a window.
 *
 * @param arguments columns or row-independent expressions
 * @param filter the boolean column of an aggregate's FILTER clause
 */
public record WindowCall(
    String name,
    List<Expression> arguments,
    Expression.@Nullable ColumnReference filter,
    Frame frame,
    DataType type) {

  /**
   * The first argument in the partition's latest row whose second argument is true, or NULL. SQL
   * cannot call it.
   */
  public static final String LAST_MARKED = "last_marked";

  /** Returns this call with {@code mapper}, which maps columns to columns, on each expression. */
  public WindowCall mapExpressions(UnaryOperator<Expression> mapper) {
    return new WindowCall(
        name,
        arguments.stream().map(mapper).toList(),
        filter == null ? null : (Expression.ColumnReference) mapper.apply(filter),
        new Frame(
            frame.unit(),
            mapBound(frame.start(), mapper),
            mapBound(frame.end(), mapper),
            frame.exclusion()),
        type);
  }

  /** Returns the arguments, the filter and the frame offsets. */
  public List<Expression> listOperands() {
    return Stream.concat(
            arguments.stream(),
            Stream.of(filter, frame.start().offset(), frame.end().offset())
                .filter(Objects::nonNull))
        .toList();
  }

  private static FrameBound mapBound(FrameBound bound, UnaryOperator<Expression> mapper) {
    return bound.offset() == null
        ? bound
        : new FrameBound(bound.kind(), mapper.apply(bound.offset()));
  }

  /** The rows of the partition that the function sees for each row. */
  public record Frame(FrameUnit unit, FrameBound start, FrameBound end, Exclusion exclusion) {
    /** RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW. */
    public static final Frame DEFAULT =
        new Frame(
            FrameUnit.RANGE,
            new FrameBound(BoundKind.UNBOUNDED_PRECEDING, null),
            new FrameBound(BoundKind.CURRENT_ROW, null));

    public Frame(FrameUnit unit, FrameBound start, FrameBound end) {
      this(unit, start, end, Exclusion.NO_OTHERS);
    }

    public boolean excludesPeers() {
      return exclusion == Exclusion.GROUP || exclusion == Exclusion.TIES;
    }
  }

  /**
   * One end of a frame.
   *
   * @param offset for PRECEDING and FOLLOWING only. Under ROWS and GROUPS, a row-independent
   *     bigint. Under RANGE, a column with the order key's value at the bound, in the order key's
   *     type or in a type that differs only in integer width or decimal precision. It is NULL for a
   *     NULL key, or if the bound lies beyond all values of the type
   */
  public record FrameBound(BoundKind kind, @Nullable Expression offset) {}

  /** The rows that EXCLUDE removes from a frame. TIES are the peers of the current row. */
  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  public enum FrameUnit {
    ROWS,
    RANGE,
    GROUPS
  }

  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }
}
