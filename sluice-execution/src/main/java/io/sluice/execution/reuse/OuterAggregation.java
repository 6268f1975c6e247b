package io.sluice.execution.reuse;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.execution.aggregate.AggregationPlan;
import io.sluice.execution.aggregate.MergingAggregation;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.aggregate.TopGroupFilter;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.SubtreeSource;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.storage.segment.DictionaryVersions;
import io.sluice.storage.segment.RowSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts and sums over the groups of a fragment, such as the steps of a funnel over its users.
 * Their state over all groups of a {@link BaseState} is cached, and an execution subtracts the
 * touched groups from it, so that the untouched ones need not be read. Immutable.
 */
public final class OuterAggregation implements MergingAggregation.Factory {
  /** Passes the state of the untouched groups from the fragment's operator to this one. */
  private static final class Handover {
    @Nullable PartialState state;
  }

  private final PlanNode.Aggregate node;
  private final PlanNode.Aggregate innerNode;
  private final FragmentDefinition definition;
  private final int[] parameterIndexes;
  private final AggregationPlan plan;

  /** Has the same states, but with the exact count of each sum's rows. */
  private final AggregationPlan statePlan;

  /** The operators between both aggregations, from the lowest. */
  private final List<OperatorFactory> rowOperators;

  /** The state column of {@code count(*)}, or -1 if there are no keys. */
  private final int rowCountColumn;

  /** The state columns with the upper words of sums. */
  private final BitSet carryColumns = new BitSet();

  private OuterAggregation(
      PlanNode.Aggregate node, PlanNode.Aggregate innerNode, List<OperatorFactory> rowOperators) {
    this.node = node;
    this.innerNode = innerNode;
    this.rowOperators = rowOperators;
    this.definition = FragmentDefinition.internDefinition(node);
    this.parameterIndexes = definition.listParametersOutside(List.of(innerNode));
    this.plan = AggregationPlan.compileAggregate(node);
    this.statePlan =
        AggregationPlan.compileAggregate(
            new PlanNode.Aggregate(
                node.input(),
                node.step(),
                node.keyIndexes(),
                node.calls().stream().map(OuterAggregation::countSummedRows).toList(),
                node.types()));
    int column = node.keyIndexes().size();
    int countColumn = -1;
    for (AggregateCall call : node.calls()) {
      int columnCount = AggregateCatalog.getStateTypes(call).size();
      countColumn = countsAllRows(call) ? column : countColumn;
      carryColumns.set(column + Math.min(2, columnCount), column + columnCount);
      column += columnCount;
    }
    this.rowCountColumn = node.keyIndexes().isEmpty() ? -1 : countColumn;
  }

  /**
   * Returns null unless all calls can be subtracted, one of them shows when a group has no rows
   * left, and only filters and expressions lie between {@code node} and another aggregation.
   */
  public static @Nullable OuterAggregation tryCompile(
      PlanNode.Aggregate node, Function<PlanNode, OperatorFactory> compiler) {
    List<PlanNode> rowNodes = new ArrayList<>();
    PlanNode input = node.input();
    for (;
        input instanceof PlanNode.Filter || input instanceof PlanNode.Project;
        input = input.getInputs().getFirst()) {
      rowNodes.addFirst(input);
    }
    return input instanceof PlanNode.Aggregate inner
            && inner.step() == AggregateStep.SINGLE
            && (node.step() == AggregateStep.SINGLE || node.step() == AggregateStep.PARTIAL)
            && node.calls().stream().allMatch(OuterAggregation::canSubtract)
            && (node.keyIndexes().isEmpty()
                || node.calls().stream().anyMatch(OuterAggregation::countsAllRows))
            && FragmentShapes.findFactScan(inner) != null
            && FragmentDefinition.internDefinition(node).isCacheable()
        ? new OuterAggregation(node, inner, rowNodes.stream().map(compiler).toList())
        : null;
  }

  public PlanNode.Aggregate getInnerNode() {
    return innerNode;
  }

  @Override
  public MergingAggregation createOperator(OperatorContext context) {
    return new ReceivingOperator(context);
  }

  AggregationPlan getStatePlan() {
    return statePlan;
  }

  /** Returns the key of the state over all groups of the state that {@code baseKey} identifies. */
  StateKey createKey(QueryContext query, StateKey baseKey) {
    List<Value> parameters =
        Arrays.stream(parameterIndexes).mapToObj(query.getParameters()::get).toList();
    var key = new FragmentKey(definition, -1, parameters, query.getFormatSettings(), List.of());
    return new StateKey(key, key.hashCode(), List.of(new StateKey.Rows(baseKey, 0, 0, 0)));
  }

  /** Creates a source of this aggregation's input for the fragment's results in {@code groups}. */
  Operator createSource(OperatorContext context, Operator groups) {
    Operator source = groups;
    for (OperatorFactory factory : rowOperators) {
      source =
          new SubtreeSource(
              factory.createOperator(new IsolatedContext(context)), new Operator[] {source});
    }
    return source;
  }

  /** Returns {@code states} with negated counts and sums, or null if a sum needs over 63 bits. */
  @Nullable Batch negateStates(Batch states) {
    Batch negated = new Batch(states.getColumnCount());
    negated.setRowCount(states.getRowCount());
    for (int column = 0; column < states.getColumnCount(); column++) {
      FlatVector copy = states.getColumn(column).getLayout().createVector();
      copy.appendRange(states.getColumn(column), 0, states.getRowCount());
      if (column < node.keyIndexes().size()) {
        negated.setColumn(column, copy);
        continue;
      }
      Int64Vector target = new Int64Vector();
      long[] words = target.resetRows(states.getRowCount());
      for (int row = 0; row < states.getRowCount(); row++) {
        words[row] = -((Int64Vector) copy).getLong(row);
        if (words[row] == Long.MIN_VALUE || (words[row] != 0 && carryColumns.get(column))) {
          return null;
        }
      }
      negated.setColumn(column, target);
    }
    return negated;
  }

  /**
   * Makes this aggregation's only operator of {@code query} merge {@code state} after its input.
   */
  void handOverState(QueryContext query, PartialState state) {
    getHandover(query).state = state;
  }

  private Handover getHandover(QueryContext query) {
    return query.getSharedState(this, Handover.class, Handover::new);
  }

  private static boolean canSubtract(AggregateCall call) {
    AggregateFunction.Family family = AggregateFunction.getFunction(call.name()).getFamily();
    if (AggregateCatalog.removesDuplicates(call) || family != AggregateFunction.Family.SUM) {
      return !AggregateCatalog.removesDuplicates(call) && family == AggregateFunction.Family.COUNT;
    }
    DataType type = call.arguments().getFirst().type();
    return type.isInteger() || type.kind() == TypeKind.DECIMAL;
  }

  private static boolean countsAllRows(AggregateCall call) {
    return call.name().equals("count") && call.arguments().isEmpty() && call.filter() == null;
  }

  private static AggregateCall countSummedRows(AggregateCall call) {
    return AggregateFunction.getFunction(call.name()).getFamily() == AggregateFunction.Family.SUM
        ? new AggregateCall(
            "avg", call.arguments(), false, call.filter(), call.orderKeys(), call.type())
        : call;
  }

  private final class ReceivingOperator implements MergingAggregation {
    private final OperatorContext context;
    private final MergingAggregation aggregation;

    /** Set while the state that has been handed over is merged. */
    private @Nullable Iterator<PartialState.Part> remainingParts;

    ReceivingOperator(OperatorContext context) {
      this.context = context;
      this.aggregation = plan.createOperator(context);
    }

    @Override
    public OperatorStatus advance() {
      OperatorStatus status = aggregation.advance();
      if (status != OperatorStatus.NEEDS_INPUT || remainingParts == null) {
        return status;
      }
      if (remainingParts.hasNext()) {
        mergePart(remainingParts.next());
      } else {
        remainingParts = null;
        aggregation.finishInput();
      }
      return OperatorStatus.IN_PROGRESS;
    }

    @Override
    public void addInput(Batch input) {
      aggregation.addInput(input);
    }

    @Override
    public void addState(StateBatch state) {
      aggregation.addState(state);
    }

    @Override
    public void setTopGroupFilter(TopGroupFilter filter) {
      aggregation.setTopGroupFilter(filter);
    }

    @Override
    public void finishInput() {
      Handover handover = getHandover(context.getQuery());
      if (handover.state instanceof PartialState state) {
        handover.state = null;
        ReuseOutcome.HIT.recordOutcome(context);
        remainingParts = state.getParts().iterator();
      } else {
        aggregation.finishInput();
      }
    }

    @Override
    public Batch getOutput() {
      return aggregation.getOutput();
    }

    @Override
    public boolean advanceIdleSpill() {
      return aggregation.advanceIdleSpill();
    }

    @Override
    public void close() {
      aggregation.close();
    }

    /** Omits the groups whose rows have all been subtracted. */
    private void mergePart(PartialState.Part part) {
      StateReader reader = new StateReader(Map.of(), new DictionaryVersions());
      RowSelection selection = new RowSelection();
      selection.resetToRange(0, part.rowCount());
      if (rowCountColumn >= 0) {
        long[] counts =
            ((Int64Vector) reader.readColumn(part, rowCountColumn, selection)).getValues();
        int[] rows = IntStream.range(0, part.rowCount()).filter(row -> counts[row] > 0).toArray();
        selection.retainIndexes(rows, rows.length);
      }
      if (selection.getRowCount() > 0) {
        aggregation.addState(reader.readPart(part, selection));
      }
    }
  }
}
