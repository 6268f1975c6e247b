package io.sluice.execution.reuse;

import io.sluice.columnar.DataType;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.TableScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation over a join, as one of the facts by their join keys and a join of its states.
 * Those states do not depend on the joined table.
 *
 * @param joinedStates turns states of {@code lower}, which its {@link PlanNode.ValuesList} stands
 *     for, into states of the original aggregation
 */
record JoinSplit(PlanNode.Aggregate lower, PlanNode joinedStates) {
  private static final Set<JoinType> JOIN_TYPES =
      Set.of(JoinType.INNER, JoinType.LEFT, JoinType.SEMI, JoinType.ANTI);

  /** Returns null unless the calls read only the facts, and each key only one input of the join. */
  static @Nullable JoinSplit splitAggregate(PlanNode.Aggregate node, PlanNode.Scan factScan) {
    PlanNode input = node.input();
    List<Expression> columns = listColumns(input.getOutputTypes());
    if (input instanceof PlanNode.Project project) {
      columns = project.expressions();
      input = project.input();
    }
    if (!(input instanceof PlanNode.Join join)
        || !JOIN_TYPES.contains(join.type())
        || join.keys().isEmpty()
        || join.condition() != null
        || !OperatorTree.listNodes(join.left()).contains(factScan)
        || node.calls().stream().anyMatch(AggregateCatalog::removesDuplicates)) {
      return null;
    }
    List<DataType> pairTypes = new ArrayList<>(join.left().getOutputTypes());
    pairTypes.addAll(join.right().getOutputTypes());
    List<Expression> outputs =
        join.outputIndexes().stream().map(listColumns(pairTypes)::get).toList();
    return new Builder(join, substituteColumns(columns, outputs)).buildSplit(node);
  }

  private static List<Expression> listColumns(List<DataType> types) {
    return IntStream.range(0, types.size())
        .<Expression>mapToObj(index -> new ColumnReference(index, types.get(index)))
        .toList();
  }

  private static List<Expression> substituteColumns(
      List<Expression> expressions, List<Expression> values) {
    return expressions.stream()
        .map(each -> Expressions.replaceColumns(each, column -> values.get(column.index())))
        .toList();
  }

  private static final class Builder {
    private final PlanNode.Join join;
    private final List<Expression> leftColumns;

    /** The aggregation's input, over the join's left and then its right columns. */
    private final List<Expression> inputs;

    private final List<Expression> lowerInputs = new ArrayList<>();

    Builder(PlanNode.Join join, List<Expression> inputs) {
      this.join = join;
      this.leftColumns = listColumns(join.left().getOutputTypes());
      this.inputs = inputs;
    }

    @Nullable JoinSplit buildSplit(PlanNode.Aggregate node) {
      List<JoinKey> joinKeys = new ArrayList<>();
      for (JoinKey key : join.keys()) {
        int index = addLowerInput(leftColumns.get(key.leftIndex())).index();
        joinKeys.add(new JoinKey(index, key.rightIndex(), key.nullsMatch()));
      }
      List<Expression> keys = node.keyIndexes().stream().map(inputs::get).toList();
      keys.stream().filter(this::readsLeft).forEach(this::addLowerInput);
      int keyCount = lowerInputs.size();
      List<DataType> stateTypes = new ArrayList<>(Expressions.getTypes(lowerInputs));
      List<AggregateCall> calls =
          node.calls().stream().map(call -> call.mapExpressions(this::lowerOperand)).toList();
      calls.forEach(call -> stateTypes.addAll(AggregateCatalog.getStateTypes(call)));
      if (lowerInputs.stream().anyMatch(this::readsRight)) {
        return null;
      }

      // With the right columns and the filters of the plan's join, both share a cached table.
      List<Integer> rightIndexes =
          join.outputIndexes().stream()
              .filter(index -> index >= leftColumns.size())
              .distinct()
              .toList();
      List<Expression> outputs = new ArrayList<>();
      for (Expression key : keys) {
        outputs.add(
            readsLeft(key)
                ? addLowerInput(key)
                : Expressions.replaceColumns(
                    key,
                    column ->
                        new ColumnReference(
                            stateTypes.size() + rightIndexes.indexOf(column.index()),
                            column.type())));
      }
      outputs.addAll(listColumns(stateTypes).subList(keyCount, stateTypes.size()));
      int rightOffset = stateTypes.size() - leftColumns.size();
      return new JoinSplit(
          new PlanNode.Aggregate(
              new PlanNode.Project(join.left(), lowerInputs),
              AggregateStep.PARTIAL,
              IntStream.range(0, keyCount).boxed().toList(),
              calls,
              stateTypes),
          new PlanNode.Project(
              new PlanNode.Join(
                  join.type(),
                  new PlanNode.ValuesList(stateTypes, List.of()),
                  join.right(),
                  joinKeys,
                  null,
                  Stream.concat(
                          IntStream.range(0, stateTypes.size()).boxed(),
                          rightIndexes.stream().map(index -> index + rightOffset))
                      .toList(),
                  TableScope.INSTANCE,
                  join.runtimeFilters()),
              outputs));
    }

    private Expression lowerOperand(Expression operand) {
      return operand instanceof ColumnReference column
          ? addLowerInput(inputs.get(column.index()))
          : operand;
    }

    private ColumnReference addLowerInput(Expression value) {
      if (!lowerInputs.contains(value)) {
        lowerInputs.add(value);
      }
      return new ColumnReference(lowerInputs.indexOf(value), value.type());
    }

    private boolean readsLeft(Expression value) {
      return Expressions.collectColumns(value).stream()
          .anyMatch(column -> column.index() < leftColumns.size());
    }

    private boolean readsRight(Expression value) {
      return Expressions.collectColumns(value).stream()
          .anyMatch(column -> column.index() >= leftColumns.size());
    }
  }
}
