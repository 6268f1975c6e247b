package io.sluice.sql.logical;

import io.sluice.columnar.Column;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.JoinType;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. Under the right input of a {@link DependentJoin}, expressions may refer to
 * columns of its left input, but keys and aggregate or window arguments may not: the binder first
 * copies those into a {@link Project}.
 */
public sealed interface LogicalPlan {
  List<LogicalPlan> getInputs();

  /** Adds the result columns to {@code target}, in order. */
  void collectOutputs(Collection<ColumnReference> target);

  default List<ColumnReference> getOutputs() {
    List<ColumnReference> outputs = new ArrayList<>();
    collectOutputs(outputs);
    return outputs;
  }

  /** A node without inputs. */
  sealed interface Leaf extends LogicalPlan {
    List<ColumnReference> outputs();

    @Override
    default List<LogicalPlan> getInputs() {
      return List.of();
    }

    @Override
    default void collectOutputs(Collection<ColumnReference> target) {
      target.addAll(outputs());
    }
  }

  /** A node with one input. */
  sealed interface Unary extends LogicalPlan {
    LogicalPlan input();

    @Override
    default List<LogicalPlan> getInputs() {
      return List.of(input());
    }

    @Override
    default void collectOutputs(Collection<ColumnReference> target) {
      input().collectOutputs(target);
    }
  }

  /**
   * A table of the catalog, with all its columns and then any derived ones. {@code outputs} has one
   * entry for each of {@code columns}. In a bound plan, the output of a column of JSON documents is
   * {@code jsonb}; the optimizer adds the conversion.
   */
  record Scan(String tableName, List<Column> columns, List<ColumnReference> outputs)
      implements Leaf {}

  /** A table whose rows the coordinator supplies, with all its columns. */
  record VirtualScan(String tableName, List<Column> columns, List<ColumnReference> outputs)
      implements Leaf {}

  /**
   * One use of a subplan that runs once for several. {@code source} is already optimized, and reads
   * only spools with lower ids. {@code outputs} has one entry for each of {@code sourceColumns}.
   */
  record SpoolScan(
      int spoolId,
      LogicalPlan source,
      List<ColumnReference> sourceColumns,
      List<ColumnReference> outputs)
      implements Leaf {
    /** Ignores {@code source}: a chain of spools has exponentially many paths. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof SpoolScan scan
          && spoolId == scan.spoolId
          && outputs.equals(scan.outputs);
    }

    @Override
    public int hashCode() {
      return Objects.hash(spoolId, outputs);
    }
  }

  /**
   * In the step of a {@link Recursion}: the rows of its previous iteration, or of all earlier ones.
   */
  record RecursionScan(boolean readsAllRows, List<ColumnReference> outputs) implements Leaf {}

  /** WITH RECURSIVE: the rows of {@code anchor}, then those of {@code step} until it has none. */
  record Recursion(
      LogicalPlan anchor,
      List<ColumnReference> anchorColumns,
      LogicalPlan step,
      List<ColumnReference> stepColumns,
      List<ColumnReference> outputs)
      implements LogicalPlan {
    @Override
    public List<LogicalPlan> getInputs() {
      return List.of(anchor, step);
    }

    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      target.addAll(outputs);
    }
  }

  /** VALUES. A SELECT without FROM reads one row without columns. */
  record ValuesList(List<List<Expression>> rows, List<ColumnReference> outputs) implements Leaf {}

  record Filter(LogicalPlan input, Expression predicate) implements Unary {}

  /** Adds columns to those of its input. No assignment refers to another of the same node. */
  record Project(LogicalPlan input, List<Assignment<Expression>> assignments) implements Unary {
    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      input.collectOutputs(target);
      addColumns(assignments, target);
    }
  }

  /**
   * Returns each input row once for each of {@code rows}, which define the {@code added} columns.
   * For grouping sets these are the keys, NULL where a set omits them, and the index of the set.
   */
  record Expand(LogicalPlan input, List<List<Expression>> rows, List<ColumnReference> added)
      implements Unary {
    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      input.collectOutputs(target);
      target.addAll(added);
    }
  }

  /** Adds the values of set-returning functions; see {@code PlanNode.TableFunction}. */
  record TableFunction(
      LogicalPlan input,
      List<Assignment<Expression.Call>> calls,
      @Nullable ColumnReference ordinality)
      implements Unary {
    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      input.collectOutputs(target);
      addColumns(calls, target);
      if (ordinality != null) {
        target.add(ordinality);
      }
    }
  }

  /** Returns {@code keys} and the results of {@code calls}. Without keys, it returns one row. */
  record Aggregate(
      LogicalPlan input, List<ColumnReference> keys, List<Assignment<AggregateCall>> calls)
      implements Unary {
    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      target.addAll(keys);
      addColumns(calls, target);
    }
  }

  /**
   * Adds window functions that share a partitioning and an order.
   *
   * @param tieBreakers the order among peers, which the optimizer chooses
   */
  record Window(
      LogicalPlan input,
      List<ColumnReference> partitionKeys,
      List<SortKey> orderKeys,
      List<SortKey> tieBreakers,
      List<Assignment<WindowCall>> calls)
      implements Unary {
    /**
     * A {@code row_number} of which only the order is observed, so that any filter may run before
     * it.
     */
    public static final String ROW_POSITION = "row_position";

    /** Creates a window that assigns the ranking function {@code name} to {@code column}. */
    public static Window createRanking(
        LogicalPlan input,
        List<ColumnReference> partitionKeys,
        List<SortKey> orderKeys,
        String name,
        ColumnReference column) {
      WindowCall call =
          new WindowCall(name, List.of(), null, WindowCall.Frame.DEFAULT, column.type());
      return new Window(
          input, partitionKeys, orderKeys, List.of(), List.of(new Assignment<>(column, call)));
    }

    public boolean assignsRowPositions() {
      return calls.getFirst().value().name().equals(ROW_POSITION);
    }

    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      input.collectOutputs(target);
      addColumns(calls, target);
    }
  }

  /**
   * ORDER BY. The order matters only for the result, and for a {@link Limit}, with nothing but
   * projections and limits above the sort.
   *
   * @param tieBreakers the select list, until the optimizer has chosen the columns that break ties
   */
  record Sort(LogicalPlan input, List<SortKey> keys, List<ColumnReference> tieBreakers)
      implements Unary {}

  /**
   * One reference to a WITH query, whose result is {@code columns}. The optimizer removes this node
   * once it has given all references with the same {@code queryId} the same tie-breakers, and if
   * they call a volatile function, the same evaluation.
   */
  record WithReference(
      LogicalPlan input, int queryId, boolean isVolatile, List<ColumnReference> columns)
      implements Unary {}

  /** OFFSET and LIMIT, as row-independent bigints. */
  record Limit(LogicalPlan input, @Nullable Expression offset, @Nullable Expression limit)
      implements Unary {}

  /** UNION ALL. {@code inputColumns} lists, for each input, the source of each output. */
  record Union(
      List<LogicalPlan> inputs,
      List<List<ColumnReference>> inputColumns,
      List<ColumnReference> outputs)
      implements LogicalPlan {
    @Override
    public List<LogicalPlan> getInputs() {
      return inputs;
    }

    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      target.addAll(outputs);
    }
  }

  /**
   * A join. The binder uses INNER, LEFT, RIGHT and FULL; a cross join has the condition TRUE.
   *
   * @param mark the column that a MARK join adds
   */
  record Join(
      JoinType type,
      LogicalPlan left,
      LogicalPlan right,
      Expression condition,
      @Nullable ColumnReference mark)
      implements LogicalPlan {
    public Join(JoinType type, LogicalPlan left, LogicalPlan right, Expression condition) {
      this(type, left, right, condition, null);
    }

    @Override
    public List<LogicalPlan> getInputs() {
      return List.of(left, right);
    }

    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      if (type.outputsLeftColumns()) {
        left.collectOutputs(target);
      }
      if (mark != null) {
        target.add(mark);
      } else if (type.outputsRightColumns()) {
        right.collectOutputs(target);
      }
    }
  }

  /**
   * Evaluates the subquery {@code right}, which need not be correlated, for each row of {@code
   * left}.
   *
   * @param condition over both inputs: the ON clause, or the comparison of ANY. For SCALAR and
   *     EXISTS it reads only {@code left}, and the result is undefined for the rows that fail it
   * @param mark the result of EXISTS and ANY, which do not return the columns of {@code right}
   */
  record DependentJoin(
      SubqueryKind kind,
      LogicalPlan left,
      LogicalPlan right,
      Expression condition,
      @Nullable ColumnReference mark)
      implements LogicalPlan {
    public DependentJoin withInputs(LogicalPlan newLeft, LogicalPlan newRight) {
      return new DependentJoin(kind, newLeft, newRight, condition, mark);
    }

    /** Returns the columns that this adds to those of {@code left}. */
    public List<ColumnReference> getResults() {
      return mark == null ? right.getOutputs() : List.of(mark);
    }

    /** Returns whether this is a join in FROM. Any other returns each row of {@code left} once. */
    public boolean isLateral() {
      return kind == SubqueryKind.INNER_LATERAL || kind == SubqueryKind.LEFT_LATERAL;
    }

    @Override
    public List<LogicalPlan> getInputs() {
      return List.of(left, right);
    }

    @Override
    public void collectOutputs(Collection<ColumnReference> target) {
      left.collectOutputs(target);
      if (mark != null) {
        target.add(mark);
      } else {
        right.collectOutputs(target);
      }
    }
  }

  /** How a {@link DependentJoin} uses the rows of its subquery. */
  enum SubqueryKind {
    /** The only row, or NULLs if there is none. */
    SCALAR,
    /** Whether there is a row. */
    EXISTS,
    /** The three-valued OR of the condition over all rows. IN is ANY; ALL is NOT ANY NOT. */
    ANY,
    INNER_LATERAL,
    LEFT_LATERAL
  }

  private static void addColumns(
      List<? extends Assignment<?>> assignments, Collection<ColumnReference> target) {
    assignments.forEach(assignment -> target.add(assignment.column()));
  }
}
