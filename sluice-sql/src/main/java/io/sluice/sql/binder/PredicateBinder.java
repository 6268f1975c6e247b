package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Between;
import io.sluice.sql.ast.ExpressionNode.BooleanTest;
import io.sluice.sql.ast.ExpressionNode.DistinctTest;
import io.sluice.sql.ast.ExpressionNode.InList;
import io.sluice.sql.ast.ExpressionNode.NullTest;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.ExpressionNode.QuantifiedArray;
import io.sluice.sql.ast.ExpressionNode.Row;
import io.sluice.sql.ast.ExpressionNode.Subquery;
import io.sluice.sql.parser.NestingLimit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds operators and predicates. Those on rows are expanded to predicates on their fields. */
final class PredicateBinder {
  private static final Map<String, String> PATTERN_FUNCTIONS =
      Map.of("~~", FunctionNames.LIKE, "~~*", "ilike");

  private final ExpressionBinder binder;
  private final BindContext context;
  private final TypeResolver types;

  PredicateBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.context = binder.getContext();
    this.types = context.getTypes();
  }

  /** Keeps a double negation, because {@code predicate} may be a grouping key. */
  static Expression negatePredicate(Expression predicate) {
    return Expressions.createPredicate(FunctionNames.NOT, predicate);
  }

  Expression bindOperator(OperatorCall call) {
    List<ExpressionNode> operands = call.operands();
    if (NumericLiterals.bindMinimum(call) instanceof Expression minimum) {
      return minimum;
    }
    if (call.symbol().equals("overlaps")) {
      return bindOverlaps(bindFields(operands.getFirst()), bindFields(operands.getLast()));
    }
    if (operands.size() == 2 && operands.getFirst() instanceof Row) {
      return operands.getLast() instanceof Subquery subquery
              && subquery.kind() == ExpressionNode.SubqueryKind.SCALAR
          ? compareRows(
              call.symbol(),
              bindFields(operands.getFirst()),
              new SubqueryBinder(binder).bindRow(subquery.query()))
          : compareRows(
              call.symbol(), bindFields(operands.getFirst()), bindFields(operands.getLast()));
    }
    if (Set.of("=", "<>", ">").contains(call.symbol())
        && operands.stream().anyMatch(CatalogFunctions::isRegprocColumn)) {
      List<Expression> values = binder.bindAll(operands);
      boolean hasName = values.stream().anyMatch(value -> value.type().equals(DataType.TEXT));
      return applyOperator(
          call.symbol(),
          values.stream()
              .map(value ->
                  hasName && value.type().isInteger()
                      ? new CatalogFunctions(context).castObjectIdentifier(value, "regproc")
                      : value)
              .toList());
    }
    Expression rangeTest = new RangePredicates(binder).bindOperator(call);
    return rangeTest != null
        ? rangeTest
        : applyOperator(
            call.symbol(), binder.bindAll(CastBinder.removePathCast(call.symbol(), operands)));
  }

  Expression bindNullTest(NullTest test) {
    String name = test.negated() ? FunctionNames.IS_NOT_NULL : FunctionNames.IS_NULL;
    List<Expression> tests = new ArrayList<>();
    List<Expression> columns = new ColumnResolver(binder).resolveRowColumns(test.operand());
    for (Expression field : columns != null ? columns : bindFields(test.operand())) {
      tests.add(Expressions.createPredicate(name, types.resolveUntyped(field)));
    }
    return Expressions.combineConjuncts(tests);
  }

  Expression bindBooleanTest(BooleanTest test) {
    Expression operand = binder.bindCondition(test.operand(), "IS TRUE, FALSE or UNKNOWN");
    return test.value() == null
        ? Expressions.createPredicate(FunctionNames.IS_NULL, operand)
        : Expressions.createPredicate(
            FunctionNames.COALESCE,
            test.value() ? operand : negatePredicate(operand),
            Expressions.FALSE);
  }

  Expression bindDistinctTest(DistinctTest test) {
    return negatePredicate(
        Expressions.combineConjuncts(
            compareFields(
                FunctionNames.IS_NOT_DISTINCT_FROM,
                bindFields(test.left()),
                bindFields(test.right()))));
  }

  Expression bindBetween(Between between) {
    List<Expression> operand = bindFields(between.operand());
    List<Expression> lower = bindFields(between.lower());
    List<Expression> upper = bindFields(between.upper());
    Expression range = testRange(operand, lower, upper);
    return between.symmetric()
        ? Expressions.createPredicate(FunctionNames.OR, range, testRange(operand, upper, lower))
        : range;
  }

  /** Has PostgreSQL's form, which a grouping key may have too. */
  Expression bindNotBetween(Between between) {
    List<Expression> operand = bindFields(between.operand());
    return Expressions.createPredicate(
        FunctionNames.OR,
        compareRows(FunctionNames.LESS, operand, bindFields(between.lower())),
        compareRows(FunctionNames.GREATER, operand, bindFields(between.upper())));
  }

  Expression bindInList(InList in) {
    List<Expression> fields = bindFields(in.operand());
    if (!(in.operand() instanceof Row)) {
      Expression operand = fields.getFirst();
      if (LongLists.bindArray(context, operand, in.values(), operand.type())
          instanceof Expression array) {
        return types.resolveCall("any =", operand, array);
      }
      return compareWithList(operand, binder.bindAll(in.values()));
    }
    return Expressions.combineDisjuncts(
        in.values().stream()
            .map(value -> compareRows(FunctionNames.EQUAL, fields, bindFields(value)))
            .toList());
  }

  /**
   * As in PostgreSQL, only the items that read no column of this query level get a common type.
   * Each other item is compared by itself.
   */
  private Expression compareWithList(Expression operand, List<Expression> items) {
    Map<Boolean, List<Expression>> parts =
        items.stream().collect(Collectors.partitioningBy(this::readsOwnColumns));
    List<Expression> variables = Objects.requireNonNull(parts.get(true));
    List<Expression> constants = Objects.requireNonNull(parts.get(false));
    if (items.stream().allMatch(item -> item.type().equals(operand.type()))) {
      return combineComparisons(operand, FunctionNames.EQUAL, false, items);
    }
    List<Expression> tests = new ArrayList<>();
    if (!constants.isEmpty()) {
      List<Expression> values = Stream.concat(Stream.of(operand), constants.stream()).toList();
      values = constants.size() > 1 ? types.getPaddedText().unifyInList(values) : values;
      tests.add(
          combineComparisons(
              values.getFirst(), FunctionNames.EQUAL, false, values.subList(1, values.size())));
    }
    if (variables.isEmpty()) {
      return tests.getFirst();
    }
    tests.addAll(
        compareFields(
            FunctionNames.EQUAL, Collections.nCopies(variables.size(), operand), variables));
    return Expressions.combineDisjuncts(tests);
  }

  private boolean readsOwnColumns(Expression item) {
    QueryBlock block = binder.getBlock();
    Set<Expression.ColumnReference> columns = block.builder().collectInputColumns(item);
    if (block.environment().outerScope() instanceof OuterScope outerScope) {
      outerScope.getCapturedColumns().forEach(columns::remove);
    }
    return !columns.isEmpty();
  }

  Expression bindQuantifiedArray(QuantifiedArray quantified) {
    if (quantified.array() instanceof Subquery subquery
        && subquery.kind() == ExpressionNode.SubqueryKind.ARRAY) {
      return new SubqueryBinder(binder).bindQuantifiedArray(quantified, subquery.query());
    }
    Expression left = binder.bindShared(quantified.left());
    Expression array =
        quantified.array() instanceof ExpressionNode.ArrayConstructor list
                && LongLists.bindArray(context, left, list.elements(), DataType.TEXT)
                    instanceof Expression parameter
            ? parameter
            : binder.bindExpression(quantified.array());
    return compareWithElements(quantified, left, array);
  }

  /** Binds {@code quantified}, whose operands are {@code left} and {@code array}. */
  Expression compareWithElements(QuantifiedArray quantified, Expression left, Expression array) {
    String symbol = quantified.symbol();
    if (TypeResolver.isUntyped(array)) {
      array =
          types.convertType(
              array, DataType.createArray(findElementType(types.resolveUntyped(left).type())));
    }
    if (left.type().isNumeric()
        && DataType.REAL.equals(left.type()) != DataType.REAL.equals(array.type().element())) {
      left = types.convertType(left, DataType.DOUBLE);
    }
    if (array instanceof Call call
        && call.name().equals("array")
        && array.type().getElementType().kind() != TypeKind.ARRAY) {
      return combineComparisons(left, symbol, quantified.all(), call.arguments());
    }
    boolean negated = symbol.startsWith("!~");
    String operator = negated ? symbol.substring(1) : symbol;
    String quantifier = quantified.all() == negated ? "any " : "all ";
    Expression test =
        types.resolveCall(
            quantifier + PATTERN_FUNCTIONS.getOrDefault(operator, operator), left, array);
    return negated ? negatePredicate(test) : test;
  }

  /** Binds the fields of a row, or any other expression as one field, for repeated use. */
  List<Expression> bindFields(ExpressionNode node) {
    List<Expression> fields = new ArrayList<>();
    for (ExpressionNode field : Row.listFields(node)) {
      fields.add(binder.bindShared(field));
    }
    return fields;
  }

  /** Compares two rows; those of more than one field compare lexicographically. */
  Expression compareRows(
      String symbol, List<? extends Expression> left, List<? extends Expression> right) {
    if (left.size() == 1 || symbol.equals(FunctionNames.EQUAL)) {
      return Expressions.combineConjuncts(compareFields(symbol, left, right));
    }
    if (symbol.equals(FunctionNames.NOT_EQUAL)) {
      return Expressions.combineDisjuncts(compareFields(symbol, left, right));
    }
    if (!symbol.matches("[<>]=?")) {
      throw QueryException.createUnsupported("the row operator " + symbol);
    }
    NestingLimit.EXPRESSIONS.checkDepth(2 * left.size(), 0);
    List<Expression> strict = compareFields(symbol.substring(0, 1), left, right);
    List<Expression> equal = compareFields(FunctionNames.EQUAL, left, right);
    Expression result = compareFields(symbol, left, right).getLast();
    for (int index = left.size() - 2; index >= 0; index--) {
      result =
          Expressions.createPredicate(
              FunctionNames.OR,
              strict.get(index),
              Expressions.createPredicate(FunctionNames.AND, equal.get(index), result));
    }
    return result;
  }

  private Expression combineComparisons(
      Expression operand, String symbol, boolean all, List<Expression> items) {
    boolean hasReal =
        Stream.concat(Stream.of(operand), items.stream())
            .anyMatch(value -> value.type().kind() == TypeKind.REAL);
    List<Expression> values = hasReal ? convertConstants(operand, items) : items;
    // Any other number meets a real as double precision, which their common type would not give.
    boolean comparesPairwise =
        hasReal
            && Stream.concat(Stream.of(operand), values.stream())
                .anyMatch(value -> value.type().isNumeric() && value.type().kind() != TypeKind.REAL)
            && !operand.type().equals(DataType.DOUBLE);
    if (values.size() > 1
        && !comparesPairwise
        && symbol.equals(all ? FunctionNames.NOT_EQUAL : FunctionNames.EQUAL)) {
      Expression in =
          types.resolveCall(
              FunctionNames.IN, Stream.concat(Stream.of(operand), values.stream()).toList());
      return all ? negatePredicate(in) : in;
    }
    List<Expression> tests =
        compareFields(symbol, Collections.nCopies(values.size(), operand), values);
    return all ? Expressions.combineConjuncts(tests) : Expressions.combineDisjuncts(tests);
  }

  /**
   * PostgreSQL converts several items that read no column of this query level, but not {@code
   * operand}, to their common type.
   */
  private List<Expression> convertConstants(Expression operand, List<Expression> items) {
    List<Expression> constants = items.stream().filter(item -> !readsOwnColumns(item)).toList();
    if (constants.size() < 2
        || Stream.concat(Stream.of(operand), constants.stream())
            .anyMatch(value -> !value.type().isNumeric() && !TypeResolver.isUntyped(value))) {
      return items;
    }
    DataType type =
        types.findCommonType("IN", Stream.concat(Stream.of(operand), constants.stream()).toList());
    return items.stream()
        .map(item ->
            type.isFloatingPoint() && !readsOwnColumns(item) ? types.convertType(item, type) : item)
        .toList();
  }

  private List<Expression> compareFields(
      String symbol, List<? extends Expression> left, List<? extends Expression> right) {
    if (left.size() != right.size() || left.isEmpty()) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "cannot compare rows of %d and %d entries".formatted(left.size(), right.size()));
    }
    List<Expression> tests = new ArrayList<>();
    for (int index = 0; index < left.size(); index++) {
      List<Expression> operands =
          List.of(
              context.copyExpression(left.get(index)), context.copyExpression(right.get(index)));
      tests.add(
          types.requireType(applyOperator(symbol, operands), DataType.BOOLEAN, "a comparison"));
    }
    return tests;
  }

  private Expression testRange(
      List<Expression> operand, List<Expression> lower, List<Expression> upper) {
    return Expressions.createPredicate(
        FunctionNames.AND,
        compareRows(FunctionNames.GREATER_OR_EQUAL, operand, lower),
        compareRows(FunctionNames.LESS_OR_EQUAL, operand, upper));
  }

  /** Follows the standard's definition, which also decides some cases with an unknown end. */
  private Expression bindOverlaps(List<Expression> left, List<Expression> right) {
    if (left.size() != 2 || right.size() != 2) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "each side of OVERLAPS must have two entries");
    }
    List<Expression> first = orderPeriod(left);
    List<Expression> second = orderPeriod(right);
    Expression hasKnownEnds =
        Expressions.createPredicate(
            FunctionNames.OR,
            compareValues(FunctionNames.EQUAL, first.getLast(), second.getLast()),
            compareValues(FunctionNames.NOT_EQUAL, first.getLast(), second.getLast()));
    return Expressions.createPredicate(
        FunctionNames.OR,
        testStartsWithin(first, second),
        testStartsWithin(second, first),
        Expressions.createPredicate(
            FunctionNames.AND,
            compareValues(FunctionNames.EQUAL, first.getFirst(), second.getFirst()),
            hasKnownEnds));
  }

  private Expression testStartsWithin(List<Expression> period, List<Expression> other) {
    return Expressions.createPredicate(
        FunctionNames.AND,
        compareValues(FunctionNames.GREATER, period.getFirst(), other.getFirst()),
        Expressions.combineDisjuncts(
            compareFields(FunctionNames.LESS, period, List.of(other.getLast(), other.getLast()))));
  }

  private Expression compareValues(String symbol, Expression left, Expression right) {
    return compareRows(symbol, List.of(left), List.of(right));
  }

  /** Returns the start and end of a period. If one endpoint is NULL, the other is the start. */
  private List<Expression> orderPeriod(List<Expression> period) {
    Expression start = period.getFirst();
    Expression end =
        period.getLast().type().kind() == TypeKind.INTERVAL
            ? types.resolveCall("+", start, period.getLast())
            : period.getLast();
    List<Expression> endpoints = types.unifyTypes("OVERLAPS", List.of(start, end));
    DataType type = endpoints.getFirst().type();
    return List.of(
        types.resolveCall("least", endpoints),
        Expressions.createCall(
            FunctionNames.CASE,
            type,
            types.resolveCall(FunctionNames.LESS_OR_EQUAL, endpoints),
            endpoints.getLast(),
            types.resolveCall(FunctionNames.GREATER, endpoints),
            endpoints.getFirst(),
            Expressions.createNull(type)));
  }

  private Expression applyOperator(String symbol, List<Expression> operands) {
    if (symbol.startsWith("!~~")) {
      return negatePredicate(applyOperator(symbol.substring(1), operands));
    }
    Call call = types.resolveCall(PATTERN_FUNCTIONS.getOrDefault(symbol, symbol), operands);
    // As a constant, the key equals that of value.field, so GROUP BY matches either form.
    return (symbol.equals("->") || symbol.equals("->>"))
            && call.getArgument(1).type().equals(DataType.TEXT)
            && types.readLiteral(call.getArgument(1)) instanceof String key
        ? Expressions.createCall(
            symbol, call.type(), call.getArgument(0), TypeResolver.createText(key))
        : call;
  }

  /** The elements of an untyped array must not be rounded to the scale of the operand. */
  private static DataType findElementType(DataType operandType) {
    return operandType.isDecimal() ? DataType.NUMERIC : operandType;
  }
}
