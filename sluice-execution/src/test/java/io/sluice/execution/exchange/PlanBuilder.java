package io.sluice.execution.exchange;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.Distribution;
import io.sluice.plan.Distribution.Hash.Scope;
import io.sluice.plan.Expression;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.SortKey;
import io.sluice.plan.Stage;
import io.sluice.plan.TableScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds a distributed plan over {@link TestRow}s, and computes its result independently. */
final class PlanBuilder {
  /** A plan fragment and the rows that all its partitions return together. */
  record Relation(PlanNode node, boolean parallel, List<TestRow> rows) {}

  private static final List<SortKey> SORT_KEYS =
      IntStream.range(0, TestRow.TYPES.size())
          .mapToObj(index ->
              SortKey.createAscending(
                  new Expression.ColumnReference(index, TestRow.TYPES.get(index))))
          .toList();
  private static final List<Column> COLUMNS =
      TestRow.TYPES.stream().map(type -> new Column("column", type)).toList();

  private final List<Stage> stages = new ArrayList<>();
  private final Map<String, List<TestRow>> tables = new HashMap<>();

  Relation scanRows(List<TestRow> rows) {
    String tableName = "table" + tables.size();
    tables.put(tableName, rows);
    return new Relation(new PlanNode.VirtualScan(tableName, COLUMNS), true, rows);
  }

  Relation shuffleByKey(Relation input) {
    return addStage(input, new Distribution.Hash(List.of(0), Scope.GLOBAL), true);
  }

  Relation shuffleBatches(Relation input) {
    return addStage(input, new Distribution.Hash(List.of(), Scope.GLOBAL), true);
  }

  Relation shuffleLocally(Relation input) {
    return addStage(input, new Distribution.Hash(List.of(0), Scope.LOCAL), true);
  }

  Relation gatherRows(Relation input) {
    return addStage(input, new Distribution.Gather(), false);
  }

  /** Sorts each partition and merges the runs. */
  Relation sortRows(Relation input) {
    PlanNode sort = new PlanNode.Sort(input.node(), SORT_KEYS, null, null);
    Relation runs = new Relation(sort, input.parallel(), input.rows().stream().sorted().toList());
    return addStage(runs, new Distribution.Merge(SORT_KEYS), false);
  }

  /** Keeps the least {@code rowCount} rows, which closes the merge early. */
  Relation limitRows(Relation input, int rowCount) {
    return keepFirstRows(sortRows(input), rowCount);
  }

  /** The input has one partition. */
  Relation keepFirstRows(Relation input, int rowCount) {
    Expression limit = new Expression.Constant(new Value.Int64(rowCount), DataType.BIGINT);
    return new Relation(
        new PlanNode.Limit(input.node(), null, limit),
        false,
        input.rows().stream().limit(rowCount).toList());
  }

  /** Both inputs are parallel. */
  Relation uniteRows(Relation first, Relation second) {
    return new Relation(
        new PlanNode.Union(List.of(first.node(), second.node())),
        true,
        Stream.concat(first.rows().stream(), second.rows().stream()).toList());
  }

  /** Joins on the key with {@code type} SEMI or ANTI. */
  Relation joinRows(JoinType type, Relation probe, Relation build, boolean broadcast) {
    Relation left = broadcast ? probe : shuffleByKey(probe);
    Relation right =
        broadcast
            ? addStage(build, new Distribution.Broadcast(), probe.parallel())
            : shuffleByKey(build);
    Set<Long> keys = build.rows().stream().map(TestRow::key).collect(Collectors.toSet());
    return new Relation(
        new PlanNode.Join(
            type,
            left.node(),
            right.node(),
            List.of(new JoinKey(0, 0, false)),
            null,
            List.of(0, 1, 2),
            broadcast ? TableScope.BROADCAST : TableScope.INSTANCE,
            List.of()),
        left.parallel(),
        probe.rows().stream()
            .filter(row -> keys.contains(row.key()) == (type == JoinType.SEMI))
            .toList());
  }

  /** Returns a random parallel relation with exchanges up to {@code depth} levels deep. */
  Relation createRandomRelation(RandomGenerator random, int depth) {
    if (depth == 0) {
      return scanRows(createRandomRows(random));
    }
    Relation input = createRandomRelation(random, random.nextInt(depth));
    JoinType joinType = random.nextBoolean() ? JoinType.SEMI : JoinType.ANTI;
    return switch (random.nextInt(10)) {
      case 0 -> shuffleByKey(input);
      case 1 -> shuffleBatches(gatherRows(input));
      case 2 -> shuffleByKey(limitRows(input, random.nextInt(50)));
      case 3 -> uniteRows(input, createRandomRelation(random, depth - 1));
      case 4, 5 -> joinRows(joinType, input, createRandomRelation(random, depth - 1), true);
      case 6 -> shuffleLocally(input);
      case 7 -> shuffleLocally(gatherRows(input));
      default -> joinRows(joinType, input, createRandomRelation(random, depth - 1), false);
    };
  }

  /** Ends the plan with {@code result}, which has one partition. */
  QueryPlan buildPlan(Relation result) {
    stages.add(new Stage(stages.size(), result.node(), false, new Distribution.Result()));
    return new QueryPlan(List.copyOf(stages), COLUMNS);
  }

  List<TestRow> getTable(String tableName) {
    return tables.get(tableName);
  }

  /** Returns no, few or many rows, in which one key sometimes has 90%. */
  private static List<TestRow> createRandomRows(RandomGenerator random) {
    int rowCount = random.nextInt(new int[] {2, 30, 400, 3_000}[random.nextInt(4)]);
    int keyCount = 1 + random.nextInt(500);
    int skewPercent = random.nextInt(4) == 0 ? 90 : 0;
    return IntStream.range(0, rowCount)
        .mapToObj(value ->
            new TestRow(random.nextInt(100) < skewPercent ? 0 : random.nextInt(keyCount), value))
        .toList();
  }

  private Relation addStage(Relation input, Distribution output, boolean consumerParallel) {
    int stageId = stages.size();
    stages.add(new Stage(stageId, input.node(), input.parallel(), output));
    return new Relation(
        new PlanNode.ExchangeSource(stageId, TestRow.TYPES), consumerParallel, input.rows());
  }
}
