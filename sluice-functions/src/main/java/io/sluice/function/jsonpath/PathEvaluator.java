package io.sluice.function.jsonpath;

import io.sluice.columnar.text.JsonTree;
import io.sluice.function.jsonpath.PathNode.Access;
import io.sluice.function.jsonpath.PathNode.Accessor;
import io.sluice.function.jsonpath.PathNode.Arithmetic;
import io.sluice.function.jsonpath.PathNode.Comparison;
import io.sluice.function.jsonpath.PathNode.Condition;
import io.sluice.function.jsonpath.PathNode.Context;
import io.sluice.function.jsonpath.PathNode.Descendants;
import io.sluice.function.jsonpath.PathNode.Elements;
import io.sluice.function.jsonpath.PathNode.Exists;
import io.sluice.function.jsonpath.PathNode.Filter;
import io.sluice.function.jsonpath.PathNode.IsUnknown;
import io.sluice.function.jsonpath.PathNode.Literal;
import io.sluice.function.jsonpath.PathNode.Logical;
import io.sluice.function.jsonpath.PathNode.Members;
import io.sluice.function.jsonpath.PathNode.Method;
import io.sluice.function.jsonpath.PathNode.Not;
import io.sluice.function.jsonpath.PathNode.Range;
import io.sluice.function.jsonpath.PathNode.RegexMatch;
import io.sluice.function.jsonpath.PathNode.Sign;
import io.sluice.function.jsonpath.PathNode.Variable;
import io.sluice.function.regex.Regex;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Evaluates a path on one document. Items go to a <i>sink</i> as they are found. A sink returns
 * true to end the evaluation, and so does each method that takes one.
 */
final class PathEvaluator {
  /** In the order in which AND is the minimum and OR the maximum. */
  private enum Truth {
    FALSE,
    UNKNOWN,
    TRUE;

    static Truth fromBoolean(boolean value) {
      return value ? TRUE : FALSE;
    }
  }

  /**
   * The values of {@code @} and {@code last}.
   *
   * @param lenient whether a missing member or element gives no item rather than an error
   * @param silent whether errors are suppressed
   */
  private record Scope(Object current, int lastIndex, boolean lenient, boolean silent) {}

  private static final int STEPS_PER_ITEM = 4;
  private static final int BYTES_PER_ITEM = 48;

  /** The first items of a list are short-lived garbage. */
  private static final int UNRESERVED_ITEM_COUNT = 64;

  /** A longer item is part of the document, which is already reserved. */
  private static final int MAX_COMPUTED_LENGTH = 2_000;

  private final boolean strict;
  private final Object document;
  private final Map<?, ?> variables;
  private final JsonPath.Budget budget;

  PathEvaluator(boolean strict, Object document, Map<?, ?> variables, JsonPath.Budget budget) {
    this.strict = strict;
    this.document = document;
    this.variables = variables;
    this.budget = budget;
  }

  void evaluateRoot(PathNode root, boolean silent, Predicate<Object> sink) {
    evaluateNode(root, new Scope(document, -1, !strict, silent), sink);
  }

  boolean testRoot(PathNode root, boolean silent) {
    return hasItem(root, new Scope(document, -1, !strict, silent));
  }

  /** The lax mode stops at the first item, and there a sign skips what is not a number. */
  private boolean hasItem(PathNode node, Scope scope) {
    if (strict) {
      return !listItems(node, scope, false).isEmpty();
    }
    return node instanceof Sign sign
        ? listItems(sign.operand(), scope, true).stream().anyMatch(BigDecimal.class::isInstance)
        : evaluateNode(node, scope, _ -> true);
  }

  private boolean evaluateNode(PathNode node, Scope scope, Predicate<Object> sink) {
    budget.chargeWork(STEPS_PER_ITEM);
    return switch (node) {
      case Context.ROOT -> sink.test(document);
      case Context.CURRENT -> sink.test(scope.current());
      case Context.LAST -> sink.test(BigDecimal.valueOf(scope.lastIndex()));
      case Literal(Object item) -> sink.test(item);
      case Variable(String name) -> sink.test(getVariable(name));
      case Sign(boolean negative, PathNode operand) ->
          emitItems(
              listItems(operand, scope, !strict),
              item -> {
                if (!(item instanceof BigDecimal number)) {
                  throw new ItemException(
                      SqlState.SQL_JSON_NUMBER_NOT_FOUND, "the operand of a sign is not a number");
                }
                return sink.test(negative ? number.negate() : number);
              });
      case Arithmetic(char operator, PathNode left, PathNode right) -> {
        BigDecimal result =
            ItemArithmetic.applyOperator(
                operator,
                requireNumber(
                    listItems(left, scope, !strict), SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED),
                requireNumber(
                    listItems(right, scope, !strict), SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED));
        budget.chargeWork((long) STEPS_PER_ITEM * result.precision());
        yield sink.test(result);
      }
      case Access(PathNode input, Accessor accessor) -> {
        Scope inner =
            !scope.lenient() && hasDescendants(input)
                ? new Scope(scope.current(), scope.lastIndex(), true, scope.silent())
                : scope;
        yield evaluateNode(
            input,
            scope,
            item ->
                (!strict && item instanceof List<?> elements && unwrapsArrays(accessor))
                    ? emitItems(elements, element -> applyAccessor(accessor, element, inner, sink))
                    : applyAccessor(accessor, item, inner, sink));
      }
      case Condition condition -> {
        Truth truth =
            testCondition(
                condition, new Scope(scope.current(), scope.lastIndex(), scope.lenient(), true));
        yield sink.test(truth == Truth.UNKNOWN ? JsonTree.NULL : (truth == Truth.TRUE));
      }
    };
  }

  private static boolean hasDescendants(PathNode node) {
    return node instanceof Access access
        && (access.accessor() instanceof Descendants || hasDescendants(access.input()));
  }

  private static boolean unwrapsArrays(Accessor accessor) {
    return accessor instanceof Method(ItemMethod method)
        ? method != ItemMethod.TYPE && method != ItemMethod.SIZE
        : accessor instanceof Members || accessor instanceof Filter;
  }

  private Object getVariable(String name) {
    Object value = variables.get(name);
    if (value == null) {
      throw new QueryException(
          SqlState.UNDEFINED_OBJECT, "could not find jsonpath variable \"" + name + "\"");
    }
    return value;
  }

  private boolean applyAccessor(
      Accessor accessor, Object item, Scope scope, Predicate<Object> sink) {
    budget.chargeWork(
        accessor instanceof Method ? STEPS_PER_ITEM + getLength(item) : STEPS_PER_ITEM);
    boolean needsArray =
        accessor instanceof Elements
            || (accessor instanceof Method(ItemMethod method) && method == ItemMethod.SIZE);
    if (strict && needsArray && !(item instanceof List<?>)) {
      return reportMismatch(scope, SqlState.SQL_JSON_ARRAY_NOT_FOUND, "an array", item);
    }
    return switch (accessor) {
      case Members(String key) when key == null ->
          item instanceof Map<?, ?> members
              ? emitItems(members.values(), sink)
              : reportMismatch(scope, SqlState.SQL_JSON_OBJECT_NOT_FOUND, "an object", item);
      case Members(String key) ->
          (item instanceof Map<?, ?> members && members.get(key) instanceof Object value)
              ? sink.test(value)
              : reportMismatch(
                  scope, SqlState.SQL_JSON_MEMBER_NOT_FOUND, "the key \"" + key + "\"", item);
      case Elements(List<Range> ranges) ->
          selectElements(
              ranges, item instanceof List<?> elements ? elements : List.of(item), scope, sink);
      case Descendants levels -> selectDescendants(levels, item, 0, scope.silent(), sink);
      case Filter(Condition condition) ->
          testCondition(condition, new Scope(item, scope.lastIndex(), scope.lenient(), true))
                  == Truth.TRUE
              && sink.test(item);
      case Method(ItemMethod method) -> sink.test(method.convertItem(item));
    };
  }

  private static boolean reportMismatch(Scope scope, SqlState state, String expected, Object item) {
    if (!scope.lenient()) {
      throw new ItemException(
          state, "expected " + expected + " at an item of type " + ItemMethod.getTypeName(item));
    }
    return false;
  }

  private boolean selectElements(
      List<Range> ranges, List<?> elements, Scope scope, Predicate<Object> sink) {
    Scope inner = new Scope(scope.current(), elements.size() - 1, scope.lenient(), scope.silent());
    for (Range range : ranges) {
      int first = computeIndex(range.first(), inner);
      int last = range.last() == null ? first : computeIndex(range.last(), inner);
      if (!scope.lenient() && (first < 0 || first > last || last >= elements.size())) {
        throw new ItemException(
            SqlState.INVALID_SQL_JSON_SUBSCRIPT,
            "subscripts %d to %d are outside an array of length=%d"
                .formatted(first, last, elements.size()));
      }
      int start = Math.clamp(first, 0, elements.size());
      if (emitItems(elements.subList(start, Math.clamp(last + 1L, start, elements.size())), sink)) {
        return true;
      }
    }
    return ranges.isEmpty() && emitItems(elements, sink);
  }

  private int computeIndex(PathNode node, Scope scope) {
    BigInteger index =
        requireNumber(listItems(node, scope, false), SqlState.INVALID_SQL_JSON_SUBSCRIPT)
            .toBigInteger();
    if (index.bitLength() >= Integer.SIZE) {
      throw new ItemException(
          SqlState.INVALID_SQL_JSON_SUBSCRIPT, "subscript " + index + " is out of integer range");
    }
    return index.intValue();
  }

  /**
   * The levels {@code last to last} select the scalars in containers. As in PostgreSQL, a
   * suppressed error of the outermost container does not end the descent.
   */
  private boolean selectDescendants(
      Descendants levels, Object item, int level, boolean ignoresError, Predicate<Object> sink) {
    Collection<?> children =
        item instanceof Map<?, ?> members
            ? members.values()
            : item instanceof List<?> elements ? elements : null;
    boolean selectsLeaf =
        children == null
            && level > 0
            && Math.min(levels.minLevel(), levels.maxLevel()) == Integer.MAX_VALUE;
    try {
      if ((level >= levels.minLevel() || selectsLeaf) && sink.test(item)) {
        return true;
      }
    } catch (ItemException exception) {
      if (!ignoresError || children == null) {
        throw exception;
      }
    }
    return children != null
        && level < levels.maxLevel()
        && emitItems(children, child -> selectDescendants(levels, child, level + 1, false, sink));
  }

  private Truth testCondition(Condition condition, Scope scope) {
    try {
      return switch (condition) {
        case Logical(boolean conjunction, Condition left, Condition right) -> {
          Truth first = testCondition(left, scope);
          Truth second =
              first == Truth.fromBoolean(!conjunction) ? first : testCondition(right, scope);
          yield (first.compareTo(second) < 0) == conjunction ? first : second;
        }
        case Not(Condition operand) -> {
          Truth truth = testCondition(operand, scope);
          yield truth == Truth.UNKNOWN ? truth : Truth.fromBoolean(truth == Truth.FALSE);
        }
        case IsUnknown(Condition operand) ->
            Truth.fromBoolean(testCondition(operand, scope) == Truth.UNKNOWN);
        case Exists(PathNode operand) -> Truth.fromBoolean(hasItem(operand, scope));
        case RegexMatch(PathNode operand, Regex regex) ->
            testAny(listItems(operand, scope, !strict), item -> matchRegex(regex, item));
        case Comparison(String operator, PathNode left, PathNode right) -> {
          List<Object> leftItems = listItems(left, scope, !strict);
          List<Object> rightItems = listItems(right, scope, !strict && !operator.equals("starts"));
          yield testAny(
              leftItems,
              leftItem ->
                  testAny(rightItems, rightItem -> compareItems(operator, leftItem, rightItem)));
        }
      };
    } catch (ItemException _) {
      return Truth.UNKNOWN;
    }
  }

  /** If some items are true and others unknown, the strict mode gives unknown. */
  private Truth testAny(List<Object> items, Function<Object, Truth> test) {
    Truth result = Truth.FALSE;
    for (Object item : items) {
      budget.chargeWork(STEPS_PER_ITEM + getLength(item) / Long.BYTES);
      Truth truth = test.apply(item);
      if (truth == (strict ? Truth.UNKNOWN : Truth.TRUE)) {
        return truth;
      }
      result = truth == Truth.FALSE ? result : truth;
    }
    return result;
  }

  private static Truth matchRegex(Regex regex, Object item) {
    if (!(item instanceof String text)) {
      return Truth.UNKNOWN;
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return Truth.fromBoolean(regex.matches(bytes, 0, bytes.length));
  }

  private static Truth compareItems(String operator, Object left, Object right) {
    if (operator.equals("starts")) {
      return (left instanceof String text && right instanceof String prefix)
          ? Truth.fromBoolean(text.startsWith(prefix))
          : Truth.UNKNOWN;
    }
    boolean testsInequality = operator.equals("!=") || operator.equals("<>");
    if (left.getClass() != right.getClass()) {
      return left == JsonTree.NULL || right == JsonTree.NULL
          ? Truth.fromBoolean(testsInequality)
          : Truth.UNKNOWN;
    }
    if (left instanceof List<?> || left instanceof Map<?, ?>) {
      return Truth.UNKNOWN;
    }
    int order =
        switch (left) {
          case String text -> compareCodePoints(text, (String) right);
          case BigDecimal number -> number.compareTo((BigDecimal) right);
          case Boolean value -> value.compareTo((Boolean) right);
          default -> 0;
        };
    return Truth.fromBoolean(
        testsInequality ? order != 0 : operator.contains(order == 0 ? "=" : order < 0 ? "<" : ">"));
  }

  private static int compareCodePoints(String left, String right) {
    for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return left.codePointAt(index) - right.codePointAt(index);
      }
    }
    return left.length() - right.length();
  }

  private static BigDecimal requireNumber(List<Object> items, SqlState state) {
    if (items.size() == 1 && items.getFirst() instanceof BigDecimal number) {
      return number;
    }
    throw new ItemException(
        state, "an operand or subscript is not a single number: item_count=" + items.size());
  }

  private List<Object> listItems(PathNode node, Scope scope, boolean unwraps) {
    List<Object> items = new ArrayList<>();
    Predicate<Object> sink =
        item -> {
          if (items.size() >= UNRESERVED_ITEM_COUNT) {
            budget.reserveBytes(
                BYTES_PER_ITEM + (long) Math.min(getLength(item), MAX_COMPUTED_LENGTH));
          }
          items.add(item);
          return false;
        };
    evaluateNode(
        node,
        scope,
        item ->
            (unwraps && item instanceof List<?> elements)
                ? emitItems(elements, sink)
                : sink.test(item));
    return items;
  }

  private boolean emitItems(Collection<?> items, Predicate<Object> sink) {
    budget.chargeWork(items.size());
    for (Object item : items) {
      if (sink.test(item)) {
        return true;
      }
    }
    return false;
  }

  private static int getLength(Object item) {
    return item instanceof String text
        ? text.length()
        : item instanceof BigDecimal number ? number.precision() + Math.abs(number.scale()) : 0;
  }
}
