package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createError;

import io.sluice.columnar.DataType;
import io.sluice.function.FunctionCatalog;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateSignature;
import io.sluice.function.aggregate.WindowCatalog;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.plan.WindowCall.FrameBound;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.CallModifiers;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.WindowNode;
import io.sluice.sql.ast.WindowNode.BoundKind;
import io.sluice.sql.ast.WindowNode.FrameMode;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The window function calls of one query block, grouped by partitioning and order. */
final class WindowCalls {
  private static final WindowNode.Frame DEFAULT_FRAME =
      new WindowNode.Frame(
          FrameMode.RANGE,
          new WindowNode.Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowNode.Bound(BoundKind.CURRENT_ROW, null),
          WindowNode.Exclusion.NO_OTHERS);

  /**
   * @param level the calls may read the results of windows with a lower level
   */
  record Partitioning(
      List<Expression> keys, List<BoundSortItem> order, List<SortKey> tieBreakers, int level) {}

  /** A call whose operands and frame offsets are not yet columns. */
  record BoundCall(
      String name,
      List<Expression> arguments,
      @Nullable Expression filter,
      WindowCall.Frame frame,
      DataType type) {}

  private final BindContext context;
  private final TypeResolver types;
  private final PlanBuilder builder;
  private final Map<String, WindowNode> namedWindows = new HashMap<>();
  private final Map<Partitioning, Map<BoundCall, ColumnReference>> calls = new LinkedHashMap<>();

  /** The column of each volatile key, which frames and the windows of IGNORE NULLS read again. */
  private final Map<Expression, Expression> keyColumns = new HashMap<>();

  WindowCalls(BindContext context, PlanBuilder builder, Map<String, WindowNode> windows) {
    this.context = context;
    this.types = context.getTypes();
    this.builder = builder;
    windows.forEach((name, window) -> namedWindows.put(name, mergeBaseWindow(window)));
  }

  boolean hasCalls() {
    return !calls.isEmpty();
  }

  Expression addCall(ExpressionBinder binder, FunctionCall call, WindowNode over) {
    CallModifiers modifiers = call.modifiers();
    if (modifiers.distinct() || !modifiers.orderBy().isEmpty()) {
      throw QueryException.createUnsupported(
          "DISTINCT or ORDER BY in the arguments of a window function");
    }
    WindowNode window = mergeBaseWindow(over);
    Expression filter =
        modifiers.filter() == null
            ? null
            : binder.separateRepetition(binder.bindCondition(modifiers.filter(), "FILTER"));
    ExpressionBinder operandBinder = filter == null ? binder : binder.addGuard(filter, true);
    // Whole rows are refused here, since only a grouping has the aggregate for them.
    List<Expression> operands = operandBinder.bindAll(FunctionBinder.listArguments(call));
    if (JsonAggregates.isJsonAggregate(call)) {
      operands =
          JsonAggregates.convertKey(
              types, call, operands.stream().map(types.getDisplayForms()::formatValue).toList());
    }
    List<Expression> arguments =
        operands.stream()
            .map(modifiers.ignoresNulls() ? binder::isolateVolatile : binder::separateRepetition)
            .toList();
    WindowCatalog.Signature signature = resolveSignature(call, arguments);
    UnaryOperator<Expression> shareKey =
        key ->
            Expressions.isVolatile(key)
                ? keyColumns.computeIfAbsent(key, binder::deferExpression)
                : key;
    List<BoundSortItem> order = new ArrayList<>(binder.bindSortItems(window.orderBy()));
    order.replaceAll(key ->
        new BoundSortItem(shareKey.apply(key.expression()), key.descending(), key.nullsFirst()));
    BoundCall bound =
        new BoundCall(
            call.name(),
            types.convertAll(arguments, signature.argumentTypes()),
            filter,
            bindFrame(binder, Objects.requireNonNullElse(window.frame(), DEFAULT_FRAME), order),
            signature.resultType());

    Partitioning partitioning =
        new Partitioning(
            window.partitionBy().stream().map(binder::bindTyped).map(shareKey).toList(),
            order,
            List.of(),
            0);
    Expression result =
        modifiers.ignoresNulls()
            ? new NullSkipping(this, partitioning, bound).lowerCall()
            : addBoundCall(partitioning, bound);
    types.getDisplayForms().deriveForm(call.name(), arguments, result);
    return result;
  }

  ColumnReference addBoundCall(Partitioning partitioning, BoundCall bound) {
    return calls
        .computeIfAbsent(partitioning, _ -> new LinkedHashMap<>())
        .computeIfAbsent(
            bound,
            _ ->
                context
                    .getNestedValues()
                    .deriveType(
                        bound.name(), bound.arguments(), context.allocateColumn(bound.type())));
  }

  /** Adds the windows. {@code queryKeys} are the keys of the query's ORDER BY. */
  void addNodes(List<Expression> queryKeys) {
    for (Partitioning window : WindowSequence.sortWindows(calls.keySet(), queryKeys)) {
      calls.put(window, Objects.requireNonNull(calls.remove(window)));
    }
    calls.keySet().stream()
        .mapToInt(Partitioning::level)
        .distinct()
        .sorted()
        .forEach(this::addLevel);
  }

  private void addLevel(int level) {
    List<UnaryOperator<LogicalPlan>> nodes = new ArrayList<>();
    calls.forEach((partitioning, columns) -> {
      if (partitioning.level() != level) {
        return;
      }
      List<ColumnReference> keys =
          builder.projectExpressions(partitioning.keys()).stream().distinct().toList();
      List<SortKey> order = builder.projectSortKeys(partitioning.order());
      List<Assignment<WindowCall>> assignments = new ArrayList<>();
      columns.forEach(
          (call, column) -> assignments.add(new Assignment<>(column, projectCall(call))));
      nodes.add(input ->
          new LogicalPlan.Window(input, keys, order, partitioning.tieBreakers(), assignments));
    });
    nodes.forEach(builder::addNode);
  }

  private WindowCall projectCall(BoundCall call) {
    WindowCall.Frame frame = call.frame();
    if (frame.unit() == WindowCall.FrameUnit.RANGE) {
      frame =
          new WindowCall.Frame(
              frame.unit(),
              projectBound(frame.start()),
              projectBound(frame.end()),
              frame.exclusion());
    }
    ColumnReference filter =
        call.filter() == null ? null : builder.projectExpression(call.filter());
    return new WindowCall(
        call.name(),
        call.arguments().stream()
            .map(argument -> builder.projectArgument(PlanBuilder.guardOperand(argument, filter)))
            .toList(),
        filter,
        frame,
        call.type());
  }

  private FrameBound projectBound(FrameBound bound) {
    return bound.offset() == null
        ? bound
        : new FrameBound(bound.kind(), builder.projectExpression(bound.offset()));
  }

  private WindowCatalog.Signature resolveSignature(FunctionCall call, List<Expression> arguments) {
    List<DataType> argumentTypes = Expressions.getTypes(arguments);
    if (AggregateCatalog.isAggregate(call.name())) {
      AggregateSignature signature =
          AggregateCatalog.resolveSignature(call.name(), argumentTypes, List.of());
      return new WindowCatalog.Signature(signature.argumentTypes(), signature.resultType());
    }
    if (!WindowCatalog.hasFunction(call.name())) {
      throw new QueryException(
          FunctionCatalog.hasFunction(call.name())
              ? SqlState.WRONG_OBJECT_TYPE
              : SqlState.UNDEFINED_FUNCTION,
          "OVER specified, but "
              + call.name()
              + " is not a window function nor an aggregate function");
    }
    if (call.modifiers().filter() != null) {
      throw QueryException.createUnsupported(
          "FILTER for a window function that is not an aggregate");
    }
    return WindowCatalog.resolveCall(
        call.name(),
        argumentTypes,
        _ -> types.findCommonType(call.name(), List.of(arguments.getFirst(), arguments.getLast())));
  }

  private WindowNode mergeBaseWindow(WindowNode window) {
    String name = window.baseName();
    if (name == null) {
      return window;
    }
    WindowNode base = namedWindows.get(name);
    if (base == null) {
      throw createError(
          SqlState.UNDEFINED_OBJECT, window.position(), "window \"%s\" does not exist", name);
    }
    boolean addsOrder = !window.orderBy().isEmpty();
    if (!window.partitionBy().isEmpty()
        || (addsOrder && !base.orderBy().isEmpty())
        || (base.frame() != null && (addsOrder || window.frame() != null))) {
      throw createError(
          SqlState.WINDOWING_ERROR,
          window.position(),
          "cannot override a clause of window \"%s\"",
          name);
    }
    return new WindowNode(
        null,
        base.partitionBy(),
        addsOrder ? window.orderBy() : base.orderBy(),
        window.frame() != null ? window.frame() : base.frame(),
        window.position());
  }

  /** Binds {@code frame}; a RANGE offset may widen the key in {@code order}. */
  private WindowCall.Frame bindFrame(
      ExpressionBinder binder, WindowNode.Frame frame, List<BoundSortItem> order) {

    BoundKind startKind = frame.start().kind();
    BoundKind endKind = frame.end().kind();
    if (startKind == BoundKind.UNBOUNDED_FOLLOWING
        || endKind == BoundKind.UNBOUNDED_PRECEDING
        || startKind.compareTo(endKind) > 0) {
      throw new QueryException(
          SqlState.WINDOWING_ERROR,
          "a frame cannot start at %s and end at %s"
              .formatted(startKind, endKind)
              .replace('_', ' '));
    }
    if (frame.mode() == FrameMode.GROUPS && order.isEmpty()) {
      throw new QueryException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
    }
    Expression start = bindOffset(binder, frame.mode(), frame.start(), false, order);
    Expression end = bindOffset(binder, frame.mode(), frame.end(), true, order);
    if (frame.mode() == FrameMode.RANGE && (start != null || end != null)) {
      BoundSortItem key = order.getFirst();
      DataType type =
          types.findCommonType(
              "RANGE", Stream.of(key.expression(), start, end).filter(Objects::nonNull).toList());
      if (!type.isInteger()) {
        order.set(
            0,
            new BoundSortItem(
                types.convertType(key.expression(), type), key.descending(), key.nullsFirst()));
      }
      start = start == null ? null : types.convertType(start, type);
      end = end == null ? null : types.convertType(end, type);
    }
    return new WindowCall.Frame(
        WindowCall.FrameUnit.valueOf(frame.mode().name()),
        new FrameBound(WindowCall.BoundKind.valueOf(startKind.name()), start),
        new FrameBound(WindowCall.BoundKind.valueOf(endKind.name()), end),
        WindowCall.Exclusion.valueOf(frame.exclusion().name()));
  }

  /** Returns a row count or, under RANGE, the value of the order key at the bound. */
  private @Nullable Expression bindOffset(
      ExpressionBinder binder,
      FrameMode mode,
      WindowNode.Bound bound,
      boolean isEnd,
      List<BoundSortItem> order) {
    ExpressionNode node = bound.offset();
    if (node == null) {
      return null;
    }
    Expression offset = binder.bindExpression(node);
    if (!Expressions.isRowIndependent(offset)) {
      Set<ColumnReference> inputs = builder.collectInputColumns(offset);
      if (binder.getBlock().scope().fields().stream()
          .noneMatch(field -> inputs.contains(field.column()))) {
        throw BindErrors.createUnsupported(
            "a frame offset with a subquery, an outer column or a volatile function",
            node.position());
      }
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          node.position(),
          "argument of %s must not contain variables",
          mode);
    }
    if (mode != FrameMode.RANGE) {
      return types.requireType(offset, DataType.BIGINT, mode.name());
    }
    if (order.size() != 1) {
      throw new QueryException(
          SqlState.WINDOWING_ERROR,
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    boolean descending = order.getFirst().descending();
    boolean subtracts = (bound.kind() == BoundKind.PRECEDING) != descending;
    return new RangeBoundBinder(types, subtracts, isEnd != descending)
        .bindBound(order.getFirst().expression(), offset);
  }
}
