package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Recognizes the calls that are undefined for ordinary values, such as a division or a cast of
 * text. Statements guard them with conditions, so no rewrite may evaluate them for further rows.
 * Any arithmetic can overflow, but rarely does; {@link Predicates#cannotFail} excludes that too.
 */
public final class PartialCalls {
  private static final Set<String> PARTIAL_FUNCTIONS =
      Set.of(
          "sqrt",
          "ln",
          "log",
          "log10",
          "power",
          "pow",
          "factorial",
          "get_byte",
          "trim_array",
          "parse_ident",
          "jsonb_set",
          "#-",
          "^",
          "asin",
          "acos",
          "width_bucket",
          "to_date",
          "to_number",
          "make_date",
          "make_time",
          "make_timestamp",
          "make_timestamptz",
          "decode",
          "convert_from",
          "chr",
          "check.range",
          "check.object",
          "check.length");

  /** Besides those named {@code regexp_*}, the functions whose second argument is a pattern. */
  private static final Set<String> PATTERN_FUNCTIONS = Set.of("~", "~*", "!~", "!~*", "similar_to");

  private static final Set<String> EXTRACTION_OPERATORS = Set.of("->", "->>", "#>", "#>>");

  /** The functions that require an array or an object, without their prefix. */
  private static final List<String> CONTAINER_FUNCTIONS =
      List.of("_array_elements", "_array_length", "_each", "_object_keys");

  private PartialCalls() {}

  /** Returns whether {@code expression} has a partial call that depends on the row. */
  public static boolean failsOnOrdinaryValues(Expression expression) {
    return expression instanceof Call call
        && !call.name().equals(FunctionNames.PREFILTER)
        && !Expressions.isRowIndependent(call)
        && (isPartial(call)
            || call.arguments().stream().anyMatch(PartialCalls::failsOnOrdinaryValues));
  }

  /** Returns whether {@code node} itself can fail on the ordinary values of its input. */
  public static boolean hasPartialCall(LogicalPlan node) {
    if (node instanceof LogicalPlan.Aggregate aggregate) {
      return aggregate.calls().stream().anyMatch(call -> collectsArrays(call.column().type()));
    }
    if (node instanceof LogicalPlan.Window window) {
      return window.calls().stream().anyMatch(call -> collectsArrays(call.column().type()));
    }
    return Plans.listOwnExpressions(node).stream().anyMatch(PartialCalls::failsOnOrdinaryValues);
  }

  /** Adds the columns that the partial calls of {@code expression} read to {@code operands}. */
  static void collectOperands(Expression expression, Set<ColumnReference> operands) {
    if (expression instanceof Call call) {
      if (isPartial(call)) {
        Expressions.collectColumns(call, operands);
      } else {
        call.arguments().forEach(argument -> collectOperands(argument, operands));
      }
    }
  }

  /** Returns whether {@code call} itself is partial, whatever its arguments are computed from. */
  public static boolean isPartial(Call call) {
    String name = call.name();
    if (call.arguments().isEmpty()) {
      return false;
    }
    DataType first = call.getArgument(0).type();
    return switch (name) {
      case "/", "%", "mod", "div" ->
          switch (call.getArgument(1)) {
            case Expression.ColumnReference _ -> true;
            case Call divisor ->
                !divisor.name().equals("nullif")
                    && !(divisor.name().equals(FunctionNames.CAST)
                        && Expressions.isRowIndependent(divisor));
            default -> false;
          };
      case FunctionNames.CAST ->
          parsesValue(first.getScalarType().kind(), call.type().getScalarType().kind());
      case "to_timestamp" -> first.kind() == TypeKind.TEXT;
      case "-" -> first.kind() == TypeKind.JSONB;
      // A length must not be negative, and a pattern must be valid.
      case "substring", "substr" ->
          dependsOnRow(call, 2)
              || (call.getArgument(1).type().kind() == TypeKind.TEXT && dependsOnRow(call, 1));
      case "split_part", "overlay" -> dependsOnRow(call, 2);
      case "timezone" -> !Expressions.isRowIndependent(call.getArgument(0));
      default ->
          PARTIAL_FUNCTIONS.contains(name)
              || ((PATTERN_FUNCTIONS.contains(name) || name.startsWith("regexp_"))
                  // With one argument, "~" is the bitwise complement.
                  && dependsOnRow(call, 1))
              || (name.startsWith("json") && CONTAINER_FUNCTIONS.stream().anyMatch(name::contains))
              || ((EXTRACTION_OPERATORS.contains(name) || name.startsWith("json_extract_path"))
                  && first.kind() == TypeKind.TEXT);
    };
  }

  /**
   * Adds the conjuncts that {@code isMovable} accepts to {@code moved}, and the others to {@code
   * kept}. A partial conjunct does not pass one that stays, which may be its guard; only its
   * prefilter does.
   */
  static void divideConjuncts(
      Collection<Expression> conjuncts,
      Predicate<Expression> isMovable,
      Collection<Expression> moved,
      Collection<Expression> kept) {
    for (Expression conjunct : conjuncts) {
      boolean isGuarded = !kept.isEmpty() && failsOnOrdinaryValues(conjunct);
      boolean moves = isMovable.test(conjunct);
      if (moves) {
        moved.add(isGuarded ? createPrefilter(conjunct) : conjunct);
      }
      if (!moves || isGuarded) {
        kept.add(conjunct);
      }
    }
  }

  /**
   * Adds an equality of {@code IS NOT NULL} tests for each IS NOT DISTINCT FROM key of {@code join}
   * that {@link #guardKeys} changes. It is NULL for a rejected row, which would otherwise be paired
   * with every NULL key of the other input.
   */
  public static LogicalPlan.Join addNullTestKeys(LogicalPlan.Join join) {
    List<Equality> equalities = Equality.listEqualities(join);
    if (equalities.stream().noneMatch(Equality::nullsMatch)) {
      return join;
    }
    List<Expression> leftKeys = guardKeys(join, join.left(), Equality::left);
    List<Expression> rightKeys = guardKeys(join, join.right(), Equality::right);
    List<Expression> nullTests = new ArrayList<>();
    for (int index = 0; index < equalities.size(); index++) {
      Equality equality = equalities.get(index);
      if (equality.nullsMatch()
          && !(leftKeys.get(index).equals(equality.left())
              && rightKeys.get(index).equals(equality.right()))) {
        nullTests.add(
            Expressions.createPredicate(
                FunctionNames.EQUAL,
                Expressions.createPredicate(FunctionNames.IS_NOT_NULL, equality.left()),
                Expressions.createPredicate(FunctionNames.IS_NOT_NULL, equality.right())));
      }
    }
    if (nullTests.isEmpty()) {
      return join;
    }
    List<Expression> conjuncts =
        Plans.concatenateLists(Expressions.splitConjuncts(join.condition()), nullTests);
    return new LogicalPlan.Join(
        join.type(),
        join.left(),
        join.right(),
        Expressions.combineConjuncts(conjuncts),
        join.mark());
  }

  /**
   * Returns the keys of {@code join} over its {@code input}. They are computed for all its rows, so
   * a partial key is NULL where an earlier conjunct of that input rejects the row.
   */
  public static List<Expression> guardKeys(
      LogicalPlan.Join join, LogicalPlan input, Function<Equality, Expression> keySelector) {
    Set<ColumnReference> leftColumns = Plans.getOutputSet(join.left());
    Set<ColumnReference> rightColumns = Plans.getOutputSet(join.right());
    Set<ColumnReference> inputColumns = Plans.getOutputSet(input);
    List<Expression> guards = new ArrayList<>();
    List<Expression> keys = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      if (Equality.matchSides(conjunct, leftColumns, rightColumns) instanceof Equality equality) {
        Expression key = keySelector.apply(equality);
        keys.add(
            guards.isEmpty() || !failsOnOrdinaryValues(key)
                ? key
                : Expressions.createCall(
                    FunctionNames.CASE,
                    key.type(),
                    Expressions.combineConjuncts(guards),
                    key,
                    Expressions.createNull(key.type())));
      } else if (Plans.readsOnly(conjunct, inputColumns) && !Expressions.isVolatile(conjunct)) {
        guards.add(Predicates.cannotFail(conjunct) ? conjunct : createPrefilter(conjunct));
      }
    }
    return keys;
  }

  /**
   * Returns a conjunct that removes rows early like {@code conjunct}, until that raises an error.
   */
  public static Expression createPrefilter(Expression conjunct) {
    return Expressions.createPredicate(FunctionNames.PREFILTER, conjunct);
  }

  /** Returns a prefilter as one that {@link #unwrapPrefilter} keeps, or any other conjunct. */
  public static Expression sealPrefilter(Expression conjunct) {
    return unwrapPrefilter(conjunct).equals(conjunct) ? conjunct : createPrefilter(conjunct);
  }

  /** Returns the argument of a prefilter that is not sealed, or any other conjunct. */
  static Expression unwrapPrefilter(Expression conjunct) {
    return conjunct instanceof Call call
            && call.name().equals(FunctionNames.PREFILTER)
            && !Expressions.isCall(call.getArgument(0), FunctionNames.PREFILTER)
        ? call.getArgument(0)
        : conjunct;
  }

  private static boolean dependsOnRow(Call call, int argumentIndex) {
    return argumentIndex < call.arguments().size()
        && !Expressions.isRowIndependent(call.getArgument(argumentIndex));
  }

  /** The arrays that array_agg collects must have equal dimensions. */
  private static boolean collectsArrays(DataType resultType) {
    return resultType.element() instanceof DataType element && element.kind() == TypeKind.ARRAY;
  }

  private static boolean parsesValue(TypeKind source, TypeKind target) {
    return target != TypeKind.TEXT
        && (source == TypeKind.TEXT || (source == TypeKind.JSONB && target != TypeKind.JSON));
  }
}
