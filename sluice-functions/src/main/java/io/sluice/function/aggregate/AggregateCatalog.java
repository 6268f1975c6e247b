package io.sluice.function.aggregate;

import static io.sluice.columnar.DataType.BIGINT;
import static io.sluice.columnar.DataType.DOUBLE;
import static io.sluice.columnar.DataType.TEXT;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.function.aggregate.AggregateFunction.Family;
import io.sluice.function.kernel.TypeCoercion;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names, types and planning properties of the aggregate functions. */
public final class AggregateCatalog {
  /** Adds floating-point values, and returns their count and exact sum as a byte string. */
  public static final String UNROUNDED_SUM = "unrounded_sum";

  /** Adds results of {@link #UNROUNDED_SUM}, and rounds the total once. */
  public static final String MERGED_SUM = "merged_sum";

  /** Returns the average of the values behind results of {@link #UNROUNDED_SUM}. */
  public static final String MERGED_AVG = "merged_avg";

  /** {@code (array_agg(x))[1]}. */
  public static final String FIRST_ELEMENT = "first_element";

  /** {@code any_value} with ORDER BY. */
  public static final String FIRST_NON_NULL = "first_non_null";

  /** {@code json_agg} of whole rows, which it receives as JSON objects. */
  public static final String JSON_ROW_AGG = "json_row_agg";

  public static final String WINDOW_FUNNEL = "window_funnel";

  private AggregateCatalog() {}

  public static boolean isAggregate(String name) {
    AggregateFunction function = AggregateFunction.findFunction(name);
    return function != null
        && function.getFamily() != Family.SPLIT_SUM
        && !name.equals(JSON_ROW_AGG)
        && !name.equals(FIRST_ELEMENT)
        && !name.equals(FIRST_NON_NULL);
  }

  /** Returns whether the aggregate {@code name} requires WITHIN GROUP. */
  public static boolean isOrderedSet(String name) {
    return AggregateFunction.getFunction(name).getFamily() == Family.ORDERED_SET;
  }

  /** Returns whether ORDER BY can change the result of the aggregate {@code name}. */
  public static boolean isOrderSensitive(String name) {
    return isOrderedSet(name)
        || isSelection(name)
        || AggregateFunction.getFunction(name).getFamily() == Family.COLLECTION;
  }

  /**
   * Returns whether {@code call}, ignoring DISTINCT, has states that are smaller than its input.
   * Other calls run as a SINGLE step, on input that is partitioned by the grouping keys.
   */
  public static boolean isDecomposable(AggregateCall call) {
    return !isOrderSensitive(call.name()) || isSelection(call.name());
  }

  /** Returns whether the aggregate {@code name} returns the value of the first row in an order. */
  public static boolean isSelection(String name) {
    return AggregateFunction.getFunction(name).getFamily() == Family.SELECTION;
  }

  /** Returns the keys of a selection, of which the last is its value. */
  public static List<Expression> listSelectionKeys(AggregateCall call) {
    List<Expression> keys = new ArrayList<>(call.arguments().reversed());
    keys.addAll(keys.size() - 1, call.orderKeys().stream().map(SortKey::column).toList());
    return keys;
  }

  /** Returns whether {@code call} has a DISTINCT that can change its result. */
  public static boolean removesDuplicates(AggregateCall call) {
    return call.distinct()
        && switch (AggregateFunction.getFunction(call.name()).getFamily()) {
          case EXTREMUM, BOOLEAN, CARDINALITY -> false;
          default -> true;
        };
  }

  /**
   * Returns whether a PARTIAL step can run {@code call} on any part of the input. The state of a
   * DISTINCT call is then a list of values, which requires one column as the argument.
   */
  public static boolean hasPartialState(AggregateCall call) {
    return isDecomposable(call)
        && (!removesDuplicates(call)
            || (call.arguments().size() == 1
                && call.arguments().getFirst() instanceof ColumnReference));
  }

  /** Returns the columns that a PARTIAL step emits for {@code call}. */
  public static List<DataType> getStateTypes(AggregateCall call) {
    if (removesDuplicates(call)) {
      return List.of(DataType.BYTEA);
    }
    AggregateFunction function = AggregateFunction.getFunction(call.name());
    return switch (function.getFamily()) {
      case COUNT -> List.of(BIGINT);
      case SELECTION ->
          Stream.concat(
                  Stream.of(DataType.BOOLEAN),
                  listSelectionKeys(call).stream().map(Expression::type))
              .toList();
      case EXTREMUM, BOOLEAN, BITWISE, SKETCH -> List.of(call.type());
      case SUM -> getSumStateTypes(call.arguments().getFirst().type());
      case UNIVARIATE -> getVarianceStateTypes(call.arguments().getFirst().type());
      case SPLIT_SUM, BIVARIATE -> List.of(BIGINT, DataType.BYTEA);
      case CARDINALITY, ORDERED_SET, COLLECTION -> List.of(DataType.BYTEA);
    };
  }

  /**
   * Resolves a call of the aggregate {@code name}.
   *
   * @param argumentTypes empty for {@code count(*)}; may contain UNKNOWN
   * @param withinGroupTypes the types of the WITHIN GROUP keys, or empty
   * @throws QueryException with SQLSTATE 42883 if the function does not accept these types, or
   *     42809 if WITHIN GROUP is missing or not allowed
   */
  public static AggregateSignature resolveSignature(
      String name, List<DataType> argumentTypes, List<DataType> withinGroupTypes) {
    AggregateFunction function = AggregateFunction.getFunction(name);
    boolean orderedSet = function.getFamily() == Family.ORDERED_SET;
    if (orderedSet == withinGroupTypes.isEmpty()) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE,
          orderedSet
              ? "WITHIN GROUP is required for ordered-set aggregate " + name
              : name + " is not an ordered-set aggregate, so it cannot have WITHIN GROUP");
    }
    AggregateSignature signature =
        orderedSet
            ? resolveOrderedSet(function, argumentTypes, withinGroupTypes)
            : switch (argumentTypes.size()) {
              case 0 -> function == AggregateFunction.COUNT ? createSignature(BIGINT) : null;
              case 1 -> resolveUnary(function, argumentTypes.getFirst());
              case 2 -> resolveBinary(function, argumentTypes.get(0), argumentTypes.get(1));
              default -> null;
            };
    if (signature == null) {
      String typeNames =
          Stream.concat(argumentTypes.stream(), withinGroupTypes.stream())
              .map(DataType::toString)
              .collect(Collectors.joining(", "));
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION, "function %s(%s) does not exist".formatted(name, typeNames));
    }
    return signature;
  }

  /** Resolves {@code count} of a row. Its arguments are two or more fields, which may be NULL. */
  public static AggregateSignature resolveRowCount(List<DataType> fieldTypes) {
    return new AggregateSignature(fieldTypes, List.of(), BIGINT);
  }

  private static List<DataType> getSumStateTypes(DataType argument) {
    if (argument.isFloatingPoint() || argument.kind() == TypeKind.NUMERIC) {
      return List.of(BIGINT, DataType.BYTEA);
    }
    if (argument.kind() == TypeKind.INTERVAL) {
      return Collections.nCopies(StateLayouts.INTERVAL_SUM_COLUMN_COUNT, BIGINT);
    }
    return Collections.nCopies(
        argument.getLayout() == Layout.INT64
            ? StateLayouts.NARROW_SUM_COLUMN_COUNT
            : StateLayouts.WIDE_SUM_COLUMN_COUNT,
        BIGINT);
  }

  private static List<DataType> getVarianceStateTypes(DataType argument) {
    if (argument.kind() == TypeKind.NUMERIC) {
      return List.of(BIGINT, DataType.BYTEA, DataType.BYTEA);
    }
    return argument.isFloatingPoint()
        ? List.of(BIGINT, DataType.BYTEA)
        : Collections.nCopies(StateLayouts.countVarianceColumns(argument), BIGINT);
  }

  private static @Nullable AggregateSignature resolveUnary(
      AggregateFunction function, DataType argument) {
    DataType type = replaceUnknown(argument, TEXT);
    return switch (function.getFamily()) {
      case COUNT, CARDINALITY -> createSignature(BIGINT, type);
      case SKETCH -> convertsToDouble(argument) ? createSignature(DataType.BYTEA, DOUBLE) : null;
      case SUM -> resolveSum(function == AggregateFunction.AVG, replaceUnknown(argument, DOUBLE));
      case EXTREMUM ->
          function == AggregateFunction.ANY_VALUE || isOrderable(type)
              ? createSignature(type, type)
              : null;
      case BOOLEAN ->
          replaceUnknown(argument, DataType.BOOLEAN).equals(DataType.BOOLEAN)
              ? createSignature(DataType.BOOLEAN, DataType.BOOLEAN)
              : null;
      case SELECTION -> function.hasOrderArgument() ? null : createSignature(type, type);
      case BITWISE -> type.isInteger() ? createSignature(type, type) : null;
      case SPLIT_SUM ->
          createSignature(
              function == AggregateFunction.UNROUNDED_SUM ? DataType.BYTEA : DOUBLE, type);
      case UNIVARIATE -> resolveVariance(replaceUnknown(argument, DOUBLE));
      case COLLECTION ->
          switch (function) {
            case ARRAY_AGG -> createSignature(DataType.createArray(type), type);
            case JSON_AGG, JSON_ROW_AGG -> createSignature(DataType.JSON, type);
            case JSONB_AGG -> createSignature(DataType.JSONB, type);
            default -> null;
          };
      case BIVARIATE, ORDERED_SET -> null;
    };
  }

  private static @Nullable AggregateSignature resolveSum(boolean average, DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> createSignature(average ? DataType.NUMERIC : BIGINT, type);
      case REAL -> createSignature(average ? DOUBLE : type, type);
      case DOUBLE, INTERVAL -> createSignature(type, type);
      case BIGINT, DECIMAL, NUMERIC ->
          createSignature(
              average
                  ? DataType.NUMERIC
                  : DecimalTypes.getTotalType(DecimalTypes.convertToDecimal(type)),
              type);
      default -> null;
    };
  }

  private static @Nullable AggregateSignature resolveVariance(DataType type) {
    if (!type.isNumeric()) {
      return null;
    }
    if (type.isFloatingPoint()) {
      return createSignature(DOUBLE, DOUBLE);
    }
    return createSignature(DataType.NUMERIC, type);
  }

  private static @Nullable AggregateSignature resolveBinary(
      AggregateFunction function, DataType first, DataType second) {
    if (function.getFamily() == Family.BIVARIATE) {
      DataType result = function == AggregateFunction.REGR_COUNT ? BIGINT : DOUBLE;
      return convertsToDouble(first) && convertsToDouble(second)
          ? createSignature(result, DOUBLE, DOUBLE)
          : null;
    }
    return switch (function) {
      case MIN_BY, MAX_BY ->
          isOrderable(second)
              ? createSignature(
                  replaceUnknown(first, TEXT),
                  replaceUnknown(first, TEXT),
                  replaceUnknown(second, TEXT))
              : null;
      case STRING_AGG -> {
        DataType type = replaceUnknown(first, TEXT).withPadding(0);
        boolean isString = type.equals(TEXT) || type.equals(DataType.BYTEA);
        yield isString && replaceUnknown(second, type).kind() == type.kind()
            ? createSignature(type, type, type)
            : null;
      }
      case JSON_OBJECT_AGG ->
          createSignature(DataType.JSON, findKeyType(first), replaceUnknown(second, TEXT));
      case JSONB_OBJECT_AGG ->
          createSignature(DataType.JSONB, findKeyType(first), replaceUnknown(second, TEXT));
      default -> null;
    };
  }

  /** A {@code numeric} key of an object keeps its type, since equal ones can have other texts. */
  private static DataType findKeyType(DataType key) {
    return key.kind() == TypeKind.NUMERIC ? key : TEXT;
  }

  private static @Nullable AggregateSignature resolveOrderedSet(
      AggregateFunction function, List<DataType> arguments, List<DataType> keys) {
    if (function == AggregateFunction.WINDOW_FUNNEL) {
      return resolveFunnel(arguments, keys);
    }
    boolean continuous = function == AggregateFunction.PERCENTILE_CONT;
    DataType key = keys.getFirst();
    key = continuous && convertsToDouble(key) ? DOUBLE : replaceUnknown(key, TEXT);
    boolean validKey =
        continuous ? key.equals(DOUBLE) || key.equals(DataType.INTERVAL) : isOrderable(key);
    int expectedArgumentCount = function == AggregateFunction.MODE ? 0 : 1;
    if (!validKey || keys.size() != 1 || arguments.size() != expectedArgumentCount) {
      return null;
    }
    if (arguments.isEmpty()) {
      return new AggregateSignature(List.of(), List.of(key), key);
    }
    DataType fraction = arguments.getFirst();
    if (fraction.kind() == TypeKind.ARRAY && convertsToDouble(fraction.getElementType())) {
      return new AggregateSignature(
          List.of(DataType.createArray(DOUBLE)), List.of(key), DataType.createArray(key));
    }
    return convertsToDouble(fraction)
        ? new AggregateSignature(List.of(DOUBLE), List.of(key), key)
        : null;
  }

  private static AggregateSignature resolveFunnel(List<DataType> arguments, List<DataType> keys) {
    DataType time = keys.getFirst().equals(DataType.DATE) ? DataType.TIMESTAMP : keys.getFirst();
    DataType window = time.isInteger() ? BIGINT : DataType.INTERVAL;
    if (!(time.isInteger() || time.isDateOrTimestamp())
        || !TypeCoercion.canCastImplicitly(arguments.getFirst(), window)) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "window_funnel needs an interval and a timestamp or date, or two integers, but has the types %s"
              .formatted(Stream.concat(arguments.stream(), Stream.of(keys.getFirst())).toList()));
    }
    return new AggregateSignature(List.of(window), List.of(time, BIGINT), DataType.INTEGER);
  }

  private static boolean isOrderable(DataType type) {
    return type.getScalarType().kind() != TypeKind.JSON;
  }

  private static boolean convertsToDouble(DataType type) {
    return type.isNumeric() || type.kind() == TypeKind.UNKNOWN;
  }

  private static DataType replaceUnknown(DataType type, DataType replacement) {
    return type.kind() == TypeKind.UNKNOWN ? replacement : type;
  }

  private static AggregateSignature createSignature(DataType result, DataType... arguments) {
    return new AggregateSignature(List.of(arguments), List.of(), result);
  }
}
