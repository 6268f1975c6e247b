package io.sluice.execution.reuse;

import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.QueryContext;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ConstantContext;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.InputColumn;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.source.Int64Range;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;

/**
 * A fragment's comparisons of its time column with parameters, besides the window's bounds: the
 * periods of a comparison, or a bound in the session's time zone. Each has one result in a span
 * that lies on one side of its operand, so a state's key holds that side instead of the parameters.
 * Immutable.
 */
final class TimeConditions {
  private static final int MAX_CONDITION_COUNT = Long.SIZE;
  private static final Set<String> OPERATORS =
      Set.of(
          FunctionNames.LESS,
          FunctionNames.LESS_OR_EQUAL,
          FunctionNames.GREATER,
          FunctionNames.GREATER_OR_EQUAL);
  private static final Set<TypeKind> TIMESTAMP_KINDS =
      Set.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  /** A time that is further from an operand is on the same side of it at every offset. */
  private static final long OFFSET_SEARCH_RADIUS_MICROS = 4 * Dates.MICROS_PER_DAY;

  private static final long MICROS_PER_SECOND = 1_000_000;

  /** Adding offsets to a time of this magnitude cannot overflow. */
  private static final long MAX_CONVERTED_MICROS = 1L << 62;

  /**
   * @param offsetSign 1 if the column's times are the operand's plus the zone's offset, -1 for
   *     minus, and 0 if both have one type
   */
  private record Condition(
      Expression operand, CompiledExpression compiledOperand, int offsetSign) {}

  private final List<Condition> conditions = new ArrayList<>();

  /**
   * Finds the conditions in {@code input} on the column of {@code scan} at {@code timePosition}.
   * There are none if an unknown operator lies between both, so that all parameters stay in the
   * key.
   */
  TimeConditions(PlanNode input, PlanNode.Scan scan, int timePosition) {
    List<PlanNode> path =
        OperatorTree.listNodes(input).stream().filter(node -> readsScan(node, scan)).toList();
    if (timePosition >= 0 && path.stream().allMatch(TimeConditions::isKnownOperator)) {
      var _ = collectConditions(input, scan, timePosition);
    }
  }

  /** Returns one operand for each occurrence of a condition. */
  List<Expression> listOperands() {
    return conditions.stream().map(Condition::operand).toList();
  }

  /**
   * Returns for each condition a range of times, below and above which it has one result. It has
   * all times if the operand is NULL, is out of range or fails.
   */
  List<Int64Range> computeCuts(QueryContext query) {
    if (conditions.isEmpty()) {
      return List.of();
    }
    try (ConstantContext constants = new ConstantContext(query)) {
      return conditions.stream()
          .map(condition ->
              constants.evaluate(condition.compiledOperand()) instanceof Value.Int64(long time)
                  ? computeCut(time, condition.offsetSign(), query.getFormatSettings().timeZone())
                  : Int64Range.ALL)
          .toList();
    } catch (QueryException _) {
      // The scan's own operators raise the error, if a row reaches the condition.
      return List.of(Int64Range.ALL);
    }
  }

  /** The conversion is not monotonic around a transition, and may round to whole seconds. */
  static Int64Range computeCut(long time, int offsetSign, ZoneId zone) {
    if (offsetSign == 0) {
      return new Int64Range(time, time);
    } else if (time < -MAX_CONVERTED_MICROS || time > MAX_CONVERTED_MICROS) {
      return Int64Range.ALL;
    }
    LongSummaryStatistics offsets =
        new ZoneConverter(zone)
            .summarizeOffsets(
                time - OFFSET_SEARCH_RADIUS_MICROS, time + OFFSET_SEARCH_RADIUS_MICROS);
    long firstShift = offsetSign * offsets.getMin();
    long secondShift = offsetSign * offsets.getMax();
    return new Int64Range(
        time + Math.min(firstShift, secondShift) - MICROS_PER_SECOND,
        time + Math.max(firstShift, secondShift) + MICROS_PER_SECOND);
  }

  private static boolean readsScan(PlanNode node, PlanNode.Scan scan) {
    return node instanceof PlanNode.Scan source
        ? source.scanId() == scan.scanId()
        : node.getInputs().stream().anyMatch(input -> readsScan(input, scan));
  }

  /** Returns whether each output row of {@code node} derives from at most one row of an input. */
  private static boolean isKnownOperator(PlanNode node) {
    return node instanceof PlanNode.Scan
        || node instanceof PlanNode.Join
        || FragmentShapes.isRowWise(node);
  }

  /** Returns the outputs that are the time column, for a {@code node} that reads {@code scan}. */
  private BitSet collectConditions(PlanNode node, PlanNode.Scan scan, int timePosition) {
    BitSet outputs = new BitSet();
    if (node instanceof PlanNode.Scan source) {
      outputs.set(timePosition);
      if (source.filter() instanceof Expression filter) {
        collectConditions(filter, outputs);
      }
      return outputs.get(0, source.outputColumnCount());
    }
    int inputIndex = readsScan(node.getInputs().getFirst(), scan) ? 0 : 1;
    BitSet inputs = collectConditions(node.getInputs().get(inputIndex), scan, timePosition);
    if (node instanceof PlanNode.Filter filter) {
      collectConditions(filter.predicate(), inputs);
    } else if (node instanceof PlanNode.Project project) {
      project.expressions().forEach(expression -> collectConditions(expression, inputs));
    }
    int outputCount = node.getOutputTypes().size();
    for (int index = 0; index < outputCount; index++) {
      outputs.set(
          index,
          InputColumn.findSource(node, index) instanceof InputColumn source
              && source.inputIndex() == inputIndex
              && inputs.get(source.columnIndex()));
    }
    return outputs;
  }

  private void collectConditions(Expression expression, BitSet timeColumns) {
    if (!(expression instanceof Expression.Call call) || timeColumns.isEmpty()) {
      return;
    }
    if (OPERATORS.contains(call.name()) && call.arguments().size() == 2) {
      addCondition(call.getArgument(0), call.getArgument(1), timeColumns);
      addCondition(call.getArgument(1), call.getArgument(0), timeColumns);
    }
    call.arguments().forEach(argument -> collectConditions(argument, timeColumns));
  }

  private void addCondition(Expression time, Expression operand, BitSet timeColumns) {
    TypeKind kind = time.type().kind();
    if (conditions.size() == MAX_CONDITION_COUNT
        || operand.type().kind() != kind
        || !Expressions.isRowIndependent(operand)) {
      return;
    }
    if (isTimeColumn(time, timeColumns)
        && (kind == TypeKind.DATE || TIMESTAMP_KINDS.contains(kind))) {
      conditions.add(new Condition(operand, ExpressionCompiler.compile(operand), 0));
    } else if (time instanceof Expression.Call cast
        && cast.name().equals(FunctionNames.CAST)
        && cast.arguments().size() == 1
        && isTimeColumn(cast.getArgument(0), timeColumns)
        && Set.copyOf(List.of(kind, cast.getArgument(0).type().kind())).equals(TIMESTAMP_KINDS)) {
      conditions.add(
          new Condition(
              operand, ExpressionCompiler.compile(operand), kind == TypeKind.TIMESTAMPTZ ? 1 : -1));
    }
  }

  private static boolean isTimeColumn(Expression expression, BitSet timeColumns) {
    return expression instanceof Expression.ColumnReference column
        && timeColumns.get(column.index());
  }
}
