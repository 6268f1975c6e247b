package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.runAtPosition;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ArrayConstructor;
import io.sluice.sql.ast.ExpressionNode.Between;
import io.sluice.sql.ast.ExpressionNode.BooleanLiteral;
import io.sluice.sql.ast.ExpressionNode.BooleanTest;
import io.sluice.sql.ast.ExpressionNode.Case;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.DistinctTest;
import io.sluice.sql.ast.ExpressionNode.FieldAccess;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.InList;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.Logical;
import io.sluice.sql.ast.ExpressionNode.NamedArgument;
import io.sluice.sql.ast.ExpressionNode.Not;
import io.sluice.sql.ast.ExpressionNode.NullLiteral;
import io.sluice.sql.ast.ExpressionNode.NullTest;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.ExpressionNode.Placeholder;
import io.sluice.sql.ast.ExpressionNode.QuantifiedArray;
import io.sluice.sql.ast.ExpressionNode.QuantifiedSubquery;
import io.sluice.sql.ast.ExpressionNode.Row;
import io.sluice.sql.ast.ExpressionNode.Slice;
import io.sluice.sql.ast.ExpressionNode.Star;
import io.sluice.sql.ast.ExpressionNode.Subquery;
import io.sluice.sql.ast.ExpressionNode.Subscript;
import io.sluice.sql.ast.ExpressionNode.WhenClause;
import io.sluice.sql.ast.SortItem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause. The result may still have type UNKNOWN. */
final class ExpressionBinder {
  private final QueryBlock block;
  private final Clause clause;
  private final BindContext context;
  private final TypeResolver types;
  private final @Nullable BranchGuard guard;

  ExpressionBinder(QueryBlock block, Clause clause) {
    this(block, clause, null);
  }

  private ExpressionBinder(QueryBlock block, Clause clause, @Nullable BranchGuard guard) {
    this.guard = guard;
    this.block = block;
    this.clause = clause;
    this.context = block.environment().context();
    this.types = context.getTypes();
  }

  QueryBlock getBlock() {
    return block;
  }

  Clause getClause() {
    return clause;
  }

  BindContext getContext() {
    return context;
  }

  /** Returns whether only some rows evaluate this binder's expressions. */
  boolean hasGuard() {
    // The guard of an outer join's condition could read both inputs, and the subquery only one.
    return guard != null && clause != Clause.OUTER_JOIN;
  }

  /** Returns a predicate that holds for those rows; see {@link BranchGuard#buildPredicate}. */
  Expression buildGuard(int maxLogicalCount) {
    return hasGuard()
        ? context.copyExpression(Objects.requireNonNull(guard).buildPredicate(maxLogicalCount))
        : Expressions.TRUE;
  }

  /** Binds the arguments of COALESCE, each of which is evaluated only after NULLs. */
  List<Expression> bindAlternatives(List<ExpressionNode> nodes) {
    List<Expression> alternatives = new ArrayList<>();
    ExpressionBinder remainder = this;
    for (ExpressionNode node : nodes) {
      Expression alternative = remainder.bindExpression(node);
      alternatives.add(alternative);
      if (!TypeResolver.isUntyped(alternative)) {
        remainder =
            remainder.addGuard(
                Expressions.createPredicate(FunctionNames.IS_NOT_NULL, alternative), false);
      }
    }
    return alternatives;
  }

  Expression bindExpression(ExpressionNode node) {
    return bindWith(node, () -> bindNode(node));
  }

  /** Returns the result of {@code nodeBinder}, and records it as the binding of {@code node}. */
  Expression bindWith(ExpressionNode node, Supplier<Expression> nodeBinder) {
    context.countExpression();
    context.getParameters().getPlaceholderUses().recordNode(node);
    try {
      Expression expression = nodeBinder.get();
      block.grouping().getKeyMatcher().recordSyntax(node, expression);
      types.getPrecisions().recordNode(node, expression);
      return expression;
    } catch (QueryException e) {
      throw e.withPosition(node.position());
    }
  }

  List<Expression> bindAll(List<ExpressionNode> nodes) {
    List<Expression> expressions = new ArrayList<>(nodes.size());
    for (ExpressionNode node : nodes) {
      expressions.add(bindExpression(node));
    }
    return expressions;
  }

  /** Binds {@code node}, as text if nothing determines its type. */
  Expression bindTyped(ExpressionNode node) {
    return types.resolveUntyped(bindExpression(node));
  }

  /** Binds the argument of {@code construct}, which must convert implicitly to {@code type}. */
  Expression bindAsType(ExpressionNode node, DataType type, String construct) {
    Expression expression = bindExpression(node);
    return runAtPosition(node.position(), () -> types.requireType(expression, type, construct));
  }

  Expression bindCondition(ExpressionNode node, String construct) {
    return bindAsType(node, DataType.BOOLEAN, construct);
  }

  List<BoundSortItem> bindSortItems(List<SortItem> items) {
    return items.stream()
        .map(item ->
            new BoundSortItem(bindTyped(item.expression()), item.descending(), item.nullsFirst()))
        .toList();
  }

  /** Binds an operand that the plan repeats, so that all its copies have the same value. */
  Expression bindShared(ExpressionNode node) {
    return isolateVolatile(bindExpression(node));
  }

  /** Keeps a volatile {@code expression} from being merged with an equal one that precedes it. */
  Expression separateRepetition(Expression expression) {
    return !Expressions.isVolatile(expression) || block.volatileOperands().add(expression)
        ? expression
        : isolateVolatile(expression);
  }

  /** Gives a volatile {@code expression} a column of its own, which equals no other expression. */
  Expression isolateVolatile(Expression expression) {
    return Expressions.isVolatile(expression) ? deferExpression(expression) : expression;
  }

  /** Returns a column that the plan defines as {@code expression} where it is first needed. */
  ColumnReference deferExpression(Expression expression) {
    ColumnReference column = context.allocateColumn(expression.type());
    context.getNestedValues().copyType(expression, column);
    block
        .builder()
        .deferColumn(
            column,
            new PlanBuilder.DeferredColumn(
                List.of(expression),
                builder -> builder.assignColumn(column, builder.prepareExpression(expression))));
    return column;
  }

  private Expression bindNode(ExpressionNode node) {
    return switch (node) {
      case ColumnName name -> new ColumnResolver(this).resolveName(name);
      case Literal literal -> context.getParameters().bindLiteral(literal);
      case Placeholder placeholder -> {
        Expression parameter = context.getParameters().bindPlaceholder(placeholder.number());
        if (parameter.type().element() != null
            && parameter.type().getScalarType().equals(DataType.TEXT)) {
          context.getTypes().getPaddedText().declareStringParameter();
        }
        yield parameter;
      }
      case BooleanLiteral literal -> literal.value() ? Expressions.TRUE : Expressions.FALSE;
      case NullLiteral _ -> Expressions.createNull(DataType.UNKNOWN);
      case Cast cast -> new CastBinder(this).bindCast(cast);
      case FunctionCall call -> new FunctionBinder(this).bindCall(call);
      case Logical logical -> bindLogical(logical);
      case Not not when KeySyntax.expandBetween(not) instanceof Logical ->
          new PredicateBinder(this).bindNotBetween((Between) not.operand());
      case Not not -> PredicateBinder.negatePredicate(bindCondition(not.operand(), "NOT"));
      case OperatorCall call -> new PredicateBinder(this).bindOperator(call);
      case NullTest test -> new PredicateBinder(this).bindNullTest(test);
      case BooleanTest test -> new PredicateBinder(this).bindBooleanTest(test);
      case DistinctTest test -> new PredicateBinder(this).bindDistinctTest(test);
      case Between between -> new PredicateBinder(this).bindBetween(between);
      case InList in -> new PredicateBinder(this).bindInList(in);
      case QuantifiedArray quantified -> new PredicateBinder(this).bindQuantifiedArray(quantified);
      case QuantifiedSubquery quantified -> new SubqueryBinder(this).bindQuantified(quantified);
      case Subquery subquery -> new SubqueryBinder(this).bindSubquery(subquery);
      case Case caseNode -> bindCase(caseNode);
      case ArrayConstructor array -> bindArray(array);
      case Subscript subscript -> bindLastSubscript(subscript);
      case Slice slice ->
          types.resolveCall(
              "slice",
              bindExpression(slice.operand()),
              slice.lower() == null ? TypeResolver.createInteger(1) : bindExpression(slice.lower()),
              slice.upper() == null
                  ? TypeResolver.createInteger(Integer.MAX_VALUE)
                  : bindExpression(slice.upper()));
      case FieldAccess access -> new ColumnResolver(this).resolveField(access);
      case Star _ -> throw QueryException.createUnsupported("a whole-row reference");
      case Row _ -> throw QueryException.createUnsupported("a row value outside a comparison");
      case ExpressionNode.VariadicArgument _ ->
          throw QueryException.createUnsupported("VARIADIC in this position");
      case NamedArgument _ -> throw QueryException.createUnsupported("a named argument");
    };
  }

  /** Binds the last subscript of a chain, which must select an element of the last dimension. */
  private Expression bindLastSubscript(Subscript subscript) {
    Expression result = bindSubscript(subscript);
    if (result instanceof Call call
        && call.name().equals("subscript")
        && context.getNestedValues().isMultidimensional(call.getArgument(0))) {
      // Index 0 gives NULL, and the operand remains subject to the checks of grouping.
      while (result.type().kind() == TypeKind.ARRAY) {
        result = types.resolveCall("subscript", result, TypeResolver.createInteger(0));
      }
    }
    return result;
  }

  private Expression bindSubscript(Subscript subscript) {
    if (new FunctionBinder(this).bindFirstElement(subscript) instanceof Expression element) {
      return element;
    }
    Expression operand =
        subscript.operand() instanceof Subscript inner
            ? bindSubscript(inner)
            : bindExpression(subscript.operand());
    Expression index = bindExpression(subscript.index());
    return context.getNestedValues().isObject(operand)
        ? context
            .getNestedValues()
            .selectEntry(isolateVolatile(operand), isolateVolatile(index), context.getParameters())
        : types.resolveCall(
            "subscript",
            operand,
            operand.type().kind() == TypeKind.JSONB && index.type().isInteger()
                ? types.convertType(index, DataType.TEXT)
                : index);
  }

  private Expression bindLogical(Logical logical) {
    List<Expression> operands = new ArrayList<>();
    // The conjuncts of a filter have no order, and the optimizer applies the plain ones first.
    boolean isOrdered =
        !logical.conjunction()
            || guard != null
            || (clause != Clause.WHERE && clause != Clause.HAVING && clause != Clause.JOIN);
    ExpressionBinder remainder = this;
    for (ExpressionNode operand : logical.operands()) {
      Expression test = remainder.bindCondition(operand, logical.conjunction() ? "AND" : "OR");
      operands.add(test);
      if (isOrdered) {
        Expression decides = logical.conjunction() ? PredicateBinder.negatePredicate(test) : test;
        remainder =
            new ExpressionBinder(
                block, clause, new BranchGuard(decides, false, true, remainder.guard));
      }
    }
    return logical.conjunction()
        ? Expressions.combineConjuncts(operands)
        : Expressions.combineDisjuncts(operands);
  }

  /**
   * Returns a binder for the rows for which {@code condition} is TRUE exactly if {@code expected}.
   */
  ExpressionBinder addGuard(Expression condition, boolean expected) {
    return new ExpressionBinder(block, clause, new BranchGuard(condition, expected, false, guard));
  }

  private Expression bindCase(Case node) {
    Expression subject =
        node.subject() == null ? null : types.resolveUntyped(bindShared(node.subject()));
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    ExpressionBinder remainder = this;
    for (WhenClause when : node.clauses()) {
      conditions.add(
          subject == null
              ? remainder.bindCondition(when.condition(), "CASE/WHEN")
              : types.resolveCall(
                  FunctionNames.EQUAL,
                  context.copyExpression(subject),
                  remainder.bindExpression(when.condition())));
      results.add(remainder.addGuard(conditions.getLast(), true).bindExpression(when.result()));
      remainder = remainder.addGuard(conditions.getLast(), false);
    }
    results.add(
        node.otherwise() == null
            ? Expressions.createNull(DataType.UNKNOWN)
            : remainder.bindExpression(node.otherwise()));
    // ELSE is the first candidate for the common type.
    List<Expression> candidates = new ArrayList<>(results);
    Collections.rotate(candidates, 1);
    List<Expression> unified =
        types.convertAll(
            results, Collections.nCopies(results.size(), types.findCommonType("CASE", candidates)));

    return new Call(
        FunctionNames.CASE, interleaveBranches(conditions, unified), unified.getLast().type());
  }

  private static List<Expression> interleaveBranches(
      List<Expression> conditions, List<Expression> results) {
    List<Expression> branches = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      branches.add(conditions.get(index));
      branches.add(results.get(index));
    }
    branches.add(results.getLast());
    return branches;
  }

  private Expression bindArray(ArrayConstructor array) {
    if (array.elements().isEmpty()) {
      throw new QueryException(
          SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
    }
    return createArray(bindAll(array.elements()));
  }

  Expression createArray(List<Expression> elements) {
    return types.resolveCall("array", types.unifyTypes("ARRAY", elements));
  }
}
