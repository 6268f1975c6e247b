package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createError;

import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.FunctionCatalog;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateSignature;
import io.sluice.function.aggregate.WindowCatalog;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.CallModifiers;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.NamedArgument;
import io.sluice.sql.ast.ExpressionNode.Row;
import io.sluice.sql.ast.ExpressionNode.Star;
import io.sluice.sql.ast.ExpressionNode.Subscript;
import io.sluice.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds function calls of every kind. */
final class FunctionBinder {
  private static final List<String> INTERVAL_ARGUMENT_NAMES =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

  private final ExpressionBinder binder;
  private final QueryBlock block;
  private final BindContext context;
  private final TypeResolver types;

  FunctionBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.block = binder.getBlock();
    this.context = binder.getContext();
    this.types = context.getTypes();
  }

  Expression bindCall(FunctionCall call) {
    String name = call.name();
    if (name.equals(FunctionNames.DECODE_BITS)) {
      // It trusts its argument to be a valid representation.
      throw new QueryException(SqlState.UNDEFINED_FUNCTION, "function " + name + " does not exist");
    }
    if (call.modifiers().ignoresNulls() && !NullSkipping.appliesTo(name)) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE, "function " + name + " does not allow IGNORE NULLS");
    }
    if (name.equals(EventAggregates.APPROX_PERCENTILE)) {
      return EventAggregates.bindPercentile(binder, call);
    }
    if (name.equals(AggregateCatalog.WINDOW_FUNNEL)) {
      return types.resolveCall(
          FunctionNames.COALESCE, bindAggregate(call, false), TypeResolver.createInteger(0));
    }
    if (call.modifiers().window() != null) {
      requireClause(
          binder.getClause() == Clause.SELECT, SqlState.WINDOWING_ERROR, "window functions");
      return block
          .windowCalls()
          .addCall(block.createBinder(Clause.WINDOW), call, call.modifiers().window());
    }
    if (AggregateCatalog.isAggregate(name)) {
      return bindAggregate(call, false);
    }
    if (WindowCatalog.hasFunction(name) && call.modifiers().withinGroup()) {
      throw QueryException.createUnsupported("the hypothetical-set aggregate " + name);
    }
    if (WindowCatalog.hasFunction(name)) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
    }
    if (!call.modifiers().equals(CallModifiers.NONE)) {
      throw new QueryException(
          FunctionCatalog.hasFunction(name)
              ? SqlState.WRONG_OBJECT_TYPE
              : SqlState.UNDEFINED_FUNCTION,
          "aggregate function " + name + " does not exist");
    }
    if (SignalStatement.isSignalFunction(name)) {
      throw QueryException.createUnsupported(
          name
              + ", other than as the only item of a statement without grouping, DISTINCT, ORDER BY and OFFSET,");
    }
    if (!call.arguments().isEmpty()
        && call.arguments().getLast() instanceof ExpressionNode.VariadicArgument variadic) {
      return new VariadicCalls(context)
          .bindCall(
              name,
              binder.bindAll(call.arguments().subList(0, call.arguments().size() - 1)),
              binder.bindShared(variadic.array()));
    }
    if (name.equals("grouping")) {
      return bindGroupingMask(call);
    }
    if (call.arguments().size() == 1
        && !FunctionCatalog.hasFunction(name)
        && PostgresType.findByName(name) != null) {
      TypeName type = new TypeName(name, List.of(), false, call.position());
      return binder.bindExpression(new Cast(call.arguments().getFirst(), type, call.position()));
    }
    return switch (name) {
      case "make_interval" -> bindScalar(name, binder.bindAll(orderIntervalArguments(call)));
      case FunctionNames.COALESCE -> bindScalar(name, binder.bindAlternatives(call.arguments()));
      case "nullif" -> bindScalar(name, call.arguments().stream().map(binder::bindShared).toList());
      case "position" -> bindScalar("strpos", binder.bindAll(call.arguments()));
      case FunctionCall.JSON_OBJECT -> bindJsonConstructor("_build_object", call);
      case FunctionCall.JSON_ARRAY -> bindJsonConstructor("_build_array", call);
      case "row_to_json" -> bindScalar("to_json", JsonAggregates.bindArguments(binder, call));
      case "to_json",
          "to_jsonb",
          "array_to_json",
          "json_build_object",
          "jsonb_build_object",
          "json_build_array",
          "jsonb_build_array" ->
          bindScalar(name, JsonAggregates.bindArguments(binder, call));
      default ->
          bindScalar(name, binder.bindAll(CastBinder.removePathCast(name, call.arguments())));
    };
  }

  /** As in PostgreSQL, the result is {@code jsonb} if any argument is. */
  private Expression bindJsonConstructor(String nameSuffix, FunctionCall call) {
    List<Expression> arguments = JsonAggregates.bindArguments(binder, call);
    boolean hasJsonb = arguments.stream().anyMatch(value -> value.type().equals(DataType.JSONB));
    return bindScalar((hasJsonb ? "jsonb" : "json") + nameSuffix, arguments);
  }

  /** Returns the arguments of an aggregate or window call: none for {@code count(*)}. */
  static List<ExpressionNode> listArguments(FunctionCall call) {
    boolean star =
        call.arguments().size() == 1
            && call.arguments().getFirst() instanceof Star(List<String> qualifier, _)
            && qualifier.isEmpty();
    return star ? List.of() : call.arguments();
  }

  private Expression bindScalar(String name, List<Expression> arguments) {
    Expression result = new SessionFunctions(context).bindCall(name, arguments);
    result = result != null ? result : new CatalogFunctions(context).bindCall(name, arguments);
    if (result != null) {
      return result;
    }
    if (name.equals("_pg_expandarray")
        && arguments.size() == 1
        && binder.getClause().allowsSetReturningCalls()) {
      return TableFunctions.bindExpandedArray(block, arguments.getFirst());
    }
    if (name.equals("nullif") && arguments.size() == 2) {
      return types.resolveNullif(arguments.getFirst(), arguments.getLast());
    }
    Call call = types.resolveCall(name, arguments);
    if (Expressions.isVolatile(call)) {
      context.countVolatileCall();
    }
    if (!FunctionCatalog.isSetReturning(name)) {
      return call;
    }
    requireClause(
        binder.getClause().allowsSetReturningCalls(),
        SqlState.FEATURE_NOT_SUPPORTED,
        "set-returning functions");
    return block.setReturningCalls().addCall(call);
  }

  private Expression bindGroupingMask(FunctionCall call) {
    OuterScope outerScope = block.environment().outerScope();
    OuterScope.Checkpoint checkpoint = outerScope == null ? null : outerScope.createCheckpoint();
    List<Expression> keys =
        call.arguments().stream()
            .map(node -> block.grouping().findWrittenKey(node, binder.bindTyped(node)))
            .toList();
    if (checkpoint != null
        && checkpoint.hasNewCaptures()
        && !readsLocalColumns(keys, List.of(), null)) {
      return checkpoint.rebindInOuterQuery(call);
    }
    requireClause(
        binder.getClause().followsGrouping(), SqlState.GROUPING_ERROR, "grouping operations");
    return block.grouping().bindGroupingMask(keys);
  }

  /**
   * Binds {@code (array_agg(x))[1]} without collecting the other elements, or returns null for any
   * other subscript.
   */
  @Nullable Expression bindFirstElement(Subscript subscript) {
    if (!(subscript.operand() instanceof FunctionCall call
        && call.name().equals("array_agg")
        && call.modifiers().window() == null
        && subscript.index() instanceof Literal index
        && context.getParameters().readLiteral(index).equals("1"))) {
      return null;
    }
    Expression result = bindAggregate(call, true);
    return result.type().kind() == TypeKind.ARRAY
        ? types.resolveCall("subscript", result, TypeResolver.createInteger(1))
        : result;
  }

  /** With {@code selectsFirstElement}, the result of a collection may be its first element. */
  private Expression bindAggregate(FunctionCall writtenCall, boolean selectsFirstElement) {
    FunctionCall call =
        writtenCall.name().equals(AggregateCatalog.WINDOW_FUNNEL)
            ? EventAggregates.lowerFunnel(writtenCall)
            : writtenCall;
    ExpressionBinder operandBinder = block.createBinder(Clause.AGGREGATE);
    CallModifiers modifiers = call.modifiers();
    OuterScope outerScope = block.environment().outerScope();
    OuterScope.Checkpoint checkpoint = outerScope == null ? null : outerScope.createCheckpoint();
    Expression filter =
        modifiers.filter() == null
            ? null
            : operandBinder.bindCondition(modifiers.filter(), "FILTER");
    if (filter != null) {
      operandBinder = operandBinder.addGuard(filter, true);
    }
    List<Expression> arguments = bindAggregateArguments(operandBinder, call);
    List<Expression> distinctKeys = JsonAggregates.listDistinctKeys(operandBinder, call, arguments);
    arguments =
        !distinctKeys.isEmpty()
                && JsonAggregates.comparesAsJsonb(operandBinder, call)
                && arguments.size() == 1
            ? List.of(types.convertType(arguments.getFirst(), DataType.JSONB))
            : JsonAggregates.convertKey(types, call, arguments);
    List<BoundSortItem> order = operandBinder.bindSortItems(modifiers.orderBy());
    if (checkpoint != null
        && checkpoint.hasNewCaptures()
        && !readsLocalColumns(arguments, order, filter)) {
      return checkpoint.rebindInOuterQuery(writtenCall);
    }
    requireClause(
        binder.getClause().followsGrouping(), SqlState.GROUPING_ERROR, "aggregate functions");
    AggregateSignature signature =
        !listCountedFields(call).isEmpty() && !modifiers.withinGroup()
            ? AggregateCatalog.resolveRowCount(Expressions.getTypes(arguments))
            : AggregateCatalog.resolveSignature(
                call.name(),
                Expressions.getTypes(arguments),
                modifiers.withinGroup()
                    ? order.stream().map(item -> item.expression().type()).toList()
                    : List.of());

    arguments = types.convertAll(arguments, signature.argumentTypes());
    String name = selectAggregateName(call);
    if (modifiers.withinGroup()) {
      if (!arguments.stream().allMatch(Expressions::isRowIndependent)) {
        throw QueryException.createUnsupported(
            "a direct argument of " + call.name() + " that is not constant");
      }
      order = new ArrayList<>(order);
      for (int index = 0; index < order.size(); index++) {
        BoundSortItem key = order.get(index);
        order.set(
            index,
            new BoundSortItem(
                types.convertType(key.expression(), signature.withinGroupTypes().get(index)),
                key.descending(),
                key.nullsFirst()));
      }
    } else if (!AggregateCatalog.isOrderSensitive(name)) {
      order = List.of();
    }
    if (modifiers.distinct()
        && !Stream.concat(arguments.stream(), distinctKeys.stream())
            .toList()
            .containsAll(order.stream().map(BoundSortItem::expression).toList())) {
      throw new QueryException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    order =
        Stream.concat(
                order.stream(),
                distinctKeys.stream().map(key -> new BoundSortItem(key, false, false)))
            .toList();
    DataType type = signature.resultType();
    if (selectsFirstElement
        && !modifiers.distinct()
        && arguments.getFirst().type().kind() != TypeKind.ARRAY) {
      name = AggregateCatalog.FIRST_ELEMENT;
      type = arguments.getFirst().type();
    }
    boolean isSelection = AggregateCatalog.isSelection(name);
    ColumnReference result =
        block
            .grouping()
            .addCall(
                new Grouping.BoundCall(
                    name, arguments, modifiers.distinct() && !isSelection, filter, order, type));
    types.getDisplayForms().deriveForm(name, arguments, result);
    return context
        .getNestedValues()
        .deriveType(isSelection ? "any_value" : name, arguments, result);
  }

  private String selectAggregateName(FunctionCall call) {
    if (call.name().equals("any_value") && !call.modifiers().orderBy().isEmpty()) {
      return AggregateCatalog.FIRST_NON_NULL;
    }
    return call.name().equals("json_agg")
            && new ColumnResolver(binder).isWholeRow(call.arguments().getFirst())
        ? AggregateCatalog.JSON_ROW_AGG
        : call.name();
  }

  /** Returns the fields of a row in {@code count}, or nothing if the call has other arguments. */
  private static List<ExpressionNode> listCountedFields(FunctionCall call) {
    return call.name().equals("count")
            && call.arguments().size() == 1
            && call.arguments().getFirst() instanceof Row row
        ? row.fields()
        : List.of();
  }

  private static List<Expression> bindAggregateArguments(
      ExpressionBinder operandBinder, FunctionCall call) {
    List<Expression> fields =
        listCountedFields(call).stream().map(operandBinder::bindTyped).toList();
    if (!fields.isEmpty()) {
      // A single argument would exclude the rows in which it is NULL.
      return fields.size() == 1 ? List.of(fields.getFirst(), fields.getFirst()) : fields;
    }
    if (call.name().equals("count") && !call.modifiers().distinct()) {
      return listArguments(call).stream()
          .map(new ColumnResolver(operandBinder)::resolveCountArgument)
          .toList();
    }
    return JsonAggregates.isJsonAggregate(call)
        ? JsonAggregates.bindArguments(operandBinder, call)
        : operandBinder.bindAll(listArguments(call));
  }

  /** An aggregate belongs to the innermost query whose columns it reads. */
  private boolean readsLocalColumns(
      List<Expression> arguments, List<BoundSortItem> order, @Nullable Expression filter) {
    PlanBuilder builder = block.builder();
    return Stream.of(
            arguments.stream(),
            order.stream().map(BoundSortItem::expression),
            Stream.ofNullable(filter))
        .flatMap(operands -> operands)
        .flatMap(operand -> builder.collectInputColumns(operand).stream())
        .anyMatch(builder::hasColumn);
  }

  private static List<ExpressionNode> orderIntervalArguments(FunctionCall call) {
    List<ExpressionNode> arguments = new ArrayList<>();
    Set<Integer> assignedIndexes = new HashSet<>();
    boolean hasNamedArgument = false;
    for (ExpressionNode argument : call.arguments()) {
      if (!(argument instanceof NamedArgument(String name, ExpressionNode value, int position))) {
        if (hasNamedArgument) {
          throw createError(
              SqlState.SYNTAX_ERROR,
              argument.position(),
              "a positional argument cannot follow a named argument");
        }
        assignedIndexes.add(arguments.size());
        arguments.add(argument);
        continue;
      }
      int index = INTERVAL_ARGUMENT_NAMES.indexOf(name);
      if (index < 0) {
        throw createError(
            SqlState.UNDEFINED_FUNCTION,
            position,
            "function make_interval has no argument \"%s\"",
            name);
      }
      if (!assignedIndexes.add(index)) {
        throw createError(
            SqlState.SYNTAX_ERROR, position, "argument \"%s\" is given more than once", name);
      }
      hasNamedArgument = true;
      while (arguments.size() <= index) {
        arguments.add(new Literal("0", true, Literal.SYNTHETIC, position));
      }
      arguments.set(index, value);
    }
    return arguments;
  }

  private void requireClause(boolean allowed, SqlState state, String subject) {
    if (!allowed) {
      throw new QueryException(
          state, subject + " are not allowed in " + binder.getClause().getDescription());
    }
  }
}
