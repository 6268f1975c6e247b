package io.sluice.plan;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One operator of a stage. Columns are identified by position. {@link #getOutputTypes} computes its
 * result, so it belongs in per-plan code, not per-execution code.
 */
public sealed interface PlanNode {
  List<PlanNode> getInputs();

  List<DataType> getOutputTypes();

  /** Returns whether this node or one below it is a join with {@link TableScope#STAGE}. */
  default boolean hasStageTable() {
    return (this instanceof Join join && join.scope() == TableScope.STAGE)
        || getInputs().stream().anyMatch(PlanNode::hasStageTable);
  }

  /** A node without inputs. */
  sealed interface Leaf extends PlanNode {
    @Override
    default List<PlanNode> getInputs() {
      return List.of();
    }
  }

  /** A node with one input. */
  sealed interface Unary extends PlanNode {
    PlanNode input();

    @Override
    default List<PlanNode> getInputs() {
      return List.of(input());
    }
  }

  /**
   * Reads the splits of a table that the execution assigns to this node.
   *
   * @param scanId the position in {@link QueryPlan#listScans}
   * @param columns the first {@code outputColumnCount} are the output; the rest serve only filters
   * @param filter a condition over {@code columns} in addition to {@code predicates}
   */
  record Scan(
      int scanId,
      String tableName,
      List<Column> columns,
      int outputColumnCount,
      List<ScanPredicate> predicates,
      @Nullable Expression filter,
      List<RuntimeFilter> runtimeFilters)
      implements Leaf {
    public Scan withFilters(@Nullable Expression newFilter, List<RuntimeFilter> newRuntimeFilters) {
      return new Scan(
          scanId, tableName, columns, outputColumnCount, predicates, newFilter, newRuntimeFilters);
    }

    @Override
    public List<DataType> getOutputTypes() {
      return columns.stream().limit(outputColumnCount).map(Column::type).toList();
    }
  }

  /**
   * Returns rows that the coordinator supplies for each execution, such as those of {@code
   * system.nodes}. It appears only in stages with one partition.
   *
   * @param tableName the qualified name
   * @param columns all columns of the table
   */
  record VirtualScan(String tableName, List<Column> columns) implements Leaf {
    @Override
    public List<DataType> getOutputTypes() {
      return columns.stream().map(Column::type).toList();
    }
  }

  /** Rows of expressions without columns. It appears only in stages with one partition. */
  record ValuesList(List<DataType> types, List<List<Expression>> rows) implements Leaf {
    @Override
    public List<DataType> getOutputTypes() {
      return types;
    }
  }

  /** Reads this partition's share of the output of stage {@code producerStageId}. */
  record ExchangeSource(int producerStageId, List<DataType> types) implements Leaf {
    @Override
    public List<DataType> getOutputTypes() {
      return types;
    }
  }

  /** Keeps the rows for which {@code predicate} is true, and the columns {@code outputIndexes}. */
  record Filter(PlanNode input, Expression predicate, List<Integer> outputIndexes)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return selectTypes(input.getOutputTypes(), outputIndexes);
    }
  }

  record Project(PlanNode input, List<Expression> expressions) implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return Expressions.getTypes(expressions);
    }
  }

  /** Returns each input row once for each of {@code projections}, as grouping sets need. */
  record Expand(PlanNode input, List<List<Expression>> projections) implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return Expressions.getTypes(projections.getFirst());
    }
  }

  /**
   * Calls set-returning functions for each input row. The output is the input columns, one column
   * for each call, and with {@code ordinality} a bigint that counts from 1. The calls advance
   * together, and one that ends before the others gives NULLs.
   *
   * @param calls each has the type of the values that it returns
   */
  record TableFunction(PlanNode input, List<Expression.Call> calls, boolean ordinality)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      List<DataType> types = concatenateTypes(input.getOutputTypes(), Expressions.getTypes(calls));
      return ordinality ? concatenateTypes(types, List.of(DataType.BIGINT)) : types;
    }
  }

  /**
   * Groups rows by keys that compare bitwise. The output is the keys, followed by the results or,
   * from a PARTIAL step, the state columns of each call. Without keys, SINGLE and FINAL return one
   * row even for an empty input.
   *
   * <p>A FINAL step reads the output layout of a PARTIAL step with the same {@code calls}, whose
   * column positions therefore refer to the input of that PARTIAL step.
   *
   * <p>A PARTIAL step may emit a group several times. Its state for a DISTINCT call is a list of
   * values.
   */
  record Aggregate(
      PlanNode input,
      AggregateStep step,
      List<Integer> keyIndexes,
      List<AggregateCall> calls,
      List<DataType> types)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return types;
    }
  }

  /** The part of an aggregation that a node computes. */
  enum AggregateStep {
    SINGLE,
    /** Any instance on a node may emit the states of another's rows, so an exchange must follow. */
    PARTIAL,
    FINAL,
    /**
     * A partial step whose input is partitioned by the one argument of its DISTINCT calls. It
     * counts each value once per group, and emits the states of the same calls without DISTINCT.
     */
    DISJOINT_PARTIAL,
    /**
     * The same for the output of a PARTIAL step, partitioned by {@link
     * Distribution.DistinctValues}.
     */
    DISJOINT_MERGE
  }

  /**
   * A hash join, or a nested-loop join if {@code keys} is empty. It reads all of {@code right}
   * before any of {@code left}, and may skip {@code left} if no row can result.
   *
   * @param condition a further requirement for a match, over the left and then the right columns
   * @param outputIndexes positions among the left columns followed by the right columns or, for
   *     MARK, followed by the mark
   */
  record Join(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      @Nullable Expression condition,
      List<Integer> outputIndexes,
      TableScope scope,
      List<RuntimeFilter> runtimeFilters)
      implements PlanNode {
    @Override
    public List<PlanNode> getInputs() {
      return List.of(left, right);
    }

    @Override
    public List<DataType> getOutputTypes() {
      List<DataType> rightTypes =
          type == JoinType.MARK ? List.of(DataType.BOOLEAN) : right.getOutputTypes();
      return selectTypes(concatenateTypes(left.getOutputTypes(), rightTypes), outputIndexes);
    }
  }

  /**
   * Sorts its input. The planner lists every column in {@code keys}, so rows tie only if their
   * values are equal; such rows (-0.0 and 0.0) are then ordered by their bits.
   *
   * @param offset with {@code limit}, a row-independent bigint that is added to it
   * @param limit a row-independent bigint; unless it is NULL, only the first {@code offset + limit}
   *     rows are returned. The {@link Limit} above applies the offset and validates both
   * @param partitionKeyCount the leading keys, which compare bitwise, whose equal values need only
   *     be adjacent
   */
  record Sort(
      PlanNode input,
      List<SortKey> keys,
      @Nullable Expression offset,
      @Nullable Expression limit,
      int partitionKeyCount)
      implements Unary {
    public Sort(
        PlanNode input,
        List<SortKey> keys,
        @Nullable Expression offset,
        @Nullable Expression limit) {
      this(input, keys, offset, limit, 0);
    }

    @Override
    public List<DataType> getOutputTypes() {
      return input.getOutputTypes();
    }
  }

  /**
   * May drop any row that at least {@code limit} rows of its partition strictly precede.
   *
   * @param partitionIndexes columns that compare bitwise
   * @param limit a row-independent integer
   */
  record RankFilter(
      PlanNode input, List<Integer> partitionIndexes, SortKey firstKey, Expression limit)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return input.getOutputTypes();
    }
  }

  /** OFFSET and LIMIT, as row-independent bigints. Absent or NULL means none. */
  record Limit(PlanNode input, @Nullable Expression offset, @Nullable Expression limit)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return input.getOutputTypes();
    }
  }

  /**
   * Appends one column for each call. The input is sorted by {@code partitionIndexes} and then by
   * {@code orderKeys}, and the output keeps its order.
   */
  record Window(
      PlanNode input,
      List<Integer> partitionIndexes,
      List<SortKey> orderKeys,
      List<WindowCall> calls)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return concatenateTypes(
          input.getOutputTypes(), calls.stream().map(WindowCall::type).toList());
    }
  }

  /**
   * Stores its input for the {@code readerCount} {@link SpoolRead} nodes with the same id, and
   * returns no rows. The final stage reads it through a {@link Union} before anything else, so it
   * always runs to its end.
   *
   * @param types the types of that union
   */
  record SpoolWrite(PlanNode input, int spoolId, int readerCount, List<DataType> types)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return types;
    }
  }

  /** Returns columns of the rows that the {@link SpoolWrite} of the same partition has stored. */
  record SpoolRead(int spoolId, List<Integer> columnIndexes, List<DataType> types) implements Leaf {
    @Override
    public List<DataType> getOutputTypes() {
      return types;
    }
  }

  /**
   * Stores partial states, whose first {@code keyCount} columns are their keys, in a spool. A
   * further column has the bucket of each key: the highest bits of its hash.
   */
  sealed interface StateSpool extends Unary {
    int spoolId();

    int keyCount();

    int getBucketBits();

    default List<DataType> getSpoolTypes() {
      return concatenateTypes(input().getOutputTypes(), List.of(DataType.BIGINT));
    }
  }

  /**
   * Returns a summary of its states for a {@link CandidateSelection}: keys, buckets and amounts.
   */
  record CandidateSearch(PlanNode input, int spoolId, int keyCount, Ranking ranking)
      implements StateSpool {
    public static final int BUCKET_BITS = 15;

    @Override
    public int getBucketBits() {
      return BUCKET_BITS;
    }

    @Override
    public List<DataType> getOutputTypes() {
      return concatenateTypes(
          input.getOutputTypes().subList(0, keyCount), List.of(DataType.BIGINT, DataType.BIGINT));
    }
  }

  /** Reads the summaries of all partitions, and returns the buckets that may have a top group. */
  record CandidateSelection(PlanNode input, Ranking ranking) implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return List.of(DataType.BIGINT);
    }
  }

  /** Returns a fingerprint of the key of each state, whose highest bits are its bucket. */
  record KeyFingerprints(PlanNode input, int spoolId, int keyCount) implements StateSpool {
    public static final int BUCKET_BITS = 22;

    @Override
    public int getBucketBits() {
      return BUCKET_BITS;
    }

    @Override
    public List<DataType> getOutputTypes() {
      return List.of(DataType.BIGINT);
    }
  }

  /**
   * Reads fingerprints that are partitioned by value, and returns the buckets of those that repeat.
   */
  record RepeatedKeys(PlanNode input) implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return List.of(DataType.BIGINT);
    }
  }

  /**
   * Returns the {@code states} of a {@link StateSpool} whose bucket is among the broadcast {@code
   * candidates}, without that column. It ends a stage with a hash exchange, which brings equal keys
   * together, but not always in the partition of their hash.
   */
  record CandidateFilter(SpoolRead states, ExchangeSource candidates, int bucketBits)
      implements PlanNode {
    @Override
    public List<PlanNode> getInputs() {
      return List.of(states, candidates);
    }

    @Override
    public List<DataType> getOutputTypes() {
      return states.types().subList(0, states.types().size() - 1);
    }
  }

  /**
   * Returns the states of {@link KeyFingerprints} that their {@link CandidateFilter} has not. Its
   * stage first reads the exchange of that filter.
   */
  record UniqueStates(SpoolRead input) implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return input.types().subList(0, input.types().size() - 1);
    }
  }

  /**
   * WITH RECURSIVE, in one partition. Returns the rows of the last input, and then those of {@code
   * step}, which runs again until it returns none. The other inputs are the parts of the step that
   * do not change between iterations.
   *
   * @param step a plan without scans or exchanges, whose leaves are {@link RecursionRead} nodes
   */
  record Recursion(List<PlanNode> inputs, PlanNode step) implements PlanNode {
    @Override
    public List<PlanNode> getInputs() {
      return inputs;
    }

    @Override
    public List<DataType> getOutputTypes() {
      return step.getOutputTypes();
    }
  }

  /** Returns an input of the enclosing {@link Recursion}, or rows of its own result. */
  record RecursionRead(int inputIndex, List<DataType> types) implements Leaf {
    /** The {@code inputIndex} for the rows of the previous iteration. */
    public static final int PREVIOUS_ROWS = -1;

    /** The {@code inputIndex} for the rows of all earlier iterations. */
    public static final int ALL_ROWS = -2;

    @Override
    public List<DataType> getOutputTypes() {
      return types;
    }
  }

  /** Returns the rows of inputs with equal types, reading one input after the other. */
  record Union(List<PlanNode> inputs) implements PlanNode {
    @Override
    public List<PlanNode> getInputs() {
      return inputs;
    }

    @Override
    public List<DataType> getOutputTypes() {
      return inputs.getFirst().getOutputTypes();
    }
  }

  private static List<DataType> selectTypes(List<DataType> types, List<Integer> indexes) {
    return indexes.stream().map(types::get).toList();
  }

  private static List<DataType> concatenateTypes(List<DataType> first, List<DataType> second) {
    List<DataType> types = new ArrayList<>(first);
    types.addAll(second);
    return List.copyOf(types);
  }
}
