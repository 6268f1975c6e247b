package io.sluice.execution.scan;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Column;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.QueryContext;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ConstantContext;
import io.sluice.expression.ConstantMemory;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.plan.ScanPredicate;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.source.ColumnConstraint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** The compiled predicates of a scan, from which coordinators prune and workers filter. */
public final class ScanConstraints {
  private static final long MAX_PRUNING_BYTES = 1 << 20;

  /** Pruning omits the predicates whose copies of long operands would together exceed this. */
  private static final long MAX_PRUNING_OPERAND_BYTES = 4 << 20;

  /** A copy of this size is no larger than the predicate's part of the plan. */
  private static final int MAX_UNRESERVED_OPERAND_BYTES = 1 << 10;

  /** Sorting more elements would take too long for one step, and megabytes outside the pool. */
  private static final int MAX_LISTED_ELEMENT_COUNT = 1 << 15;

  private final PlanNode.Scan scan;
  private final int callNodeCount;

  /** Literals are read from the plan, so the scans under one long IN list share its operands. */
  private final Map<Expression, CompiledExpression> compiledCalls = new HashMap<>();

  private ScanConstraints(PlanNode.Scan scan) {
    this.scan = scan;
    for (ScanPredicate predicate : scan.predicates()) {
      for (Expression operand : predicate.operands()) {
        if (operand instanceof Expression.Call) {
          compiledCalls.computeIfAbsent(operand, ExpressionCompiler::compile);
        }
      }
    }
    callNodeCount = compiledCalls.keySet().stream().mapToInt(Expressions::countNodes).sum();
  }

  /** Compiles the predicates of {@code scan}, once for each cached plan. */
  public static ScanConstraints compile(PlanNode.Scan scan) {
    return new ScanConstraints(scan);
  }

  /**
   * Evaluates the operands for pruning. This runs outside the memory pool, so it omits the
   * predicates whose functions read or build long strings.
   */
  public List<ColumnConstraint> bindConstraints(List<Value> parameters, FormatSettings settings) {
    ConstantMemory results = new ConstantMemory();
    Function<CompiledExpression, Value> evaluator =
        call -> {
          Value value = call.evaluateConstant(parameters, settings);
          results.accept(value instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0);
          return value;
        };
    if (compiledCalls.isEmpty()
        || (long) callNodeCount * findMaxLength(parameters) <= MAX_PRUNING_BYTES) {
      try {
        return bindOperands(scan.predicates(), parameters, evaluator, createPruningLimit());
      } catch (QueryException e) {
        if (e.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
          throw e;
        }
      }
    }
    return bindOperands(
        scan.predicates().stream()
            .filter(predicate ->
                predicate.operands().stream().noneMatch(Expression.Call.class::isInstance))
            .toList(),
        parameters,
        evaluator,
        createPruningLimit());
  }

  private static LongPredicate createPruningLimit() {
    long[] totalBytes = {0};
    return byteCount -> {
      boolean fits = totalBytes[0] + byteCount <= MAX_PRUNING_OPERAND_BYTES;
      totalBytes[0] += fits ? byteCount : 0;
      return fits;
    };
  }

  private static int findMaxLength(List<Value> values) {
    int maxLength = 0;
    for (Value value : values) {
      if (value instanceof Value.Bytes(byte[] bytes)) {
        maxLength = Math.max(maxLength, bytes.length);
      }
    }
    return maxLength;
  }

  /** Evaluates the operands within the memory of {@code query}. */
  List<ColumnConstraint> bindConstraints(QueryContext query) {
    try (ConstantContext constants = new ConstantContext(query)) {
      return bindOperands(
          scan.predicates(),
          query.getParameters(),
          constants::evaluate,
          byteCount -> {
            constants.reserveCopy(byteCount);
            return true;
          });
    }
  }

  /** Omits each predicate for whose copy of the operands' strings {@code reserver} is false. */
  private List<ColumnConstraint> bindOperands(
      List<ScanPredicate> predicates,
      List<Value> parameters,
      Function<CompiledExpression, Value> evaluator,
      LongPredicate reserver) {
    List<ColumnConstraint> constraints = new ArrayList<>(predicates.size());
    for (ScanPredicate predicate : predicates) {
      List<Value> values = new ArrayList<>(predicate.operands().size());
      for (Expression operand : predicate.operands()) {
        values.add(
            switch (operand) {
              case Expression.Constant constant -> constant.value();
              case Expression.Parameter parameter -> parameters.get(parameter.index());
              default -> evaluator.apply(Objects.requireNonNull(compiledCalls.get(operand)));
            });
      }
      long stringBytes = 0;
      for (Value value : values) {
        stringBytes += value instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0;
      }
      if (stringBytes > MAX_UNRESERVED_OPERAND_BYTES && !reserver.test(stringBytes)) {
        continue;
      }
      Column column = scan.columns().get(predicate.columnIndex());
      if (predicate.comparison() == Comparison.IN
          && predicate.operands().getFirst().type().kind() == TypeKind.ARRAY) {
        constraints.addAll(bindArray(column, values.getFirst()));
      } else {
        constraints.add(new ColumnConstraint(column, predicate.comparison(), values));
      }
    }
    return constraints;
  }

  /** Returns constraints that accept at least the elements of {@code array}. */
  private static List<ColumnConstraint> bindArray(Column column, Value array) {
    FlatVector elements = column.type().createVector();
    if (!array.isNull()) {
      ArrayCodec.appendElements(array.toBytes(), 0, elements);
    }
    int count = elements.getRowCount();
    if (count <= MAX_LISTED_ELEMENT_COUNT) {
      FastPath.LISTED_ARRAY_CONSTRAINTS.recordUse();
      List<Value> values = IntStream.range(0, count).mapToObj(elements::getValue).toList();
      return List.of(new ColumnConstraint(column, Comparison.IN, values));
    }
    FastPath.BOUNDED_ARRAY_CONSTRAINTS.recordUse();
    int minRow = 0;
    int maxRow = 0;
    for (int row = 1; row < count; row++) {
      if (elements.isNull(row)) {
        continue;
      }
      if (elements.isNull(minRow)) {
        minRow = row;
        maxRow = row;
      } else if (ValueOrder.compareRows(column.type(), elements, row, elements, minRow) < 0) {
        minRow = row;
      } else if (ValueOrder.compareRows(column.type(), elements, row, elements, maxRow) > 0) {
        maxRow = row;
      }
    }
    return List.of(
        new ColumnConstraint(
            column, Comparison.GREATER_OR_EQUAL, List.of(elements.getValue(minRow))),
        new ColumnConstraint(column, Comparison.LESS_OR_EQUAL, List.of(elements.getValue(maxRow))));
  }
}
