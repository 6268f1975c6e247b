package io.sluice.sql.binder;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.ParsingMemory;
import io.sluice.columnar.text.TextParser;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expression.Parameter;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.binder.ParameterSource.LiteralToken;
import io.sluice.sql.binder.ParameterSource.PlaceholderValue;
import io.sluice.sql.budget.ConstantCost;
import io.sluice.sql.budget.PlanningBudget;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the parameters of one statement. Equal literals of one type share a parameter.
 *
 * <p>A string literal or undeclared placeholder is first an <em>untyped</em> parameter, with type
 * UNKNOWN and a negative index, until {@link #assignType} replaces it.
 *
 * <p>Invariant: the plan is valid for any values of the literals that are not pinned. A literal is
 * pinned unless it was bound through {@link #bindLiteral} and its value was never read here, so a
 * literal that the binder or parser consumed in any other way is pinned by default.
 */
final class ParameterTable {
  private static final int MAX_PLACEHOLDER_COUNT = 65_535;

  private record LiteralKey(String text, boolean numeric) {}

  private record ArrayKey(
      List<String> texts, BitSet negatedIndexes, boolean hasNull, DataType elementType) {}

  /** The literals of the statement, and then those of its views. */
  private final List<Literal> literals;

  private final int statementLiteralCount;
  private final Map<LiteralKey, Integer> viewLiteralIndexes = new HashMap<>();
  private final List<DataType> placeholderTypes;
  private final Map<LiteralKey, Integer> representativeIndexes = new HashMap<>();
  private final Map<ArrayKey, ParameterSource.LiteralArray> representativeArrays = new HashMap<>();
  private final BitSet boundLiterals = new BitSet();
  private final BitSet readLiterals = new BitSet();
  private final List<ParameterSource> sources = new ArrayList<>();
  private final List<ParameterSource> untypedSources = new ArrayList<>();
  private final Map<ParameterSource, Parameter> parameters = new HashMap<>();
  private final PlaceholderUses placeholderUses = new PlaceholderUses();

  private int settingChangeCount;
  private boolean isInView;

  ParameterTable(List<Literal> literals, List<DataType> declaredTypes) {
    this.literals = new ArrayList<>(literals);
    this.statementLiteralCount = literals.size();
    this.placeholderTypes = new ArrayList<>(declaredTypes);
  }

  /**
   * Declares whether the following literals belong to a view, and so are the same for all
   * executions.
   */
  void setInView(boolean isInView) {
    this.isInView = isInView;
  }

  Expression bindLiteral(Literal literal) {
    DataType type =
        literal.numeric() ? NumericLiterals.inferType(literal.text()) : DataType.UNKNOWN;
    if (literal.index() == Literal.SYNTHETIC) {
      return literal.numeric()
          ? parseConstant(literal.text(), type)
          : new Constant(Value.fromText(literal.text()), type);
    }
    if (isInView) {
      return addParameter(new LiteralToken(addViewLiteral(literal), type), type);
    }
    boundLiterals.set(literal.index());
    int index =
        representativeIndexes.computeIfAbsent(
            new LiteralKey(literal.text(), literal.numeric()), _ -> literal.index());
    return addParameter(new LiteralToken(index, type), type);
  }

  /**
   * Returns null in a view, whose literals are not those of the statement. Equal lists share a
   * parameter, so that an expression matches its repetition in GROUP BY, and are pinned.
   */
  @Nullable Expression bindLiteralArray(ParameterSource.LiteralArray source) {
    if (isInView) {
      return null;
    }
    int endIndex = source.firstIndex() + source.count();
    boundLiterals.set(source.firstIndex(), endIndex);
    ArrayKey key =
        new ArrayKey(
            literals.subList(source.firstIndex(), endIndex).stream().map(Literal::text).toList(),
            source.negatedIndexes(),
            source.hasNull(),
            source.elementType());
    ParameterSource.LiteralArray first = representativeArrays.computeIfAbsent(key, _ -> source);
    if (!first.equals(source)) {
      readLiterals.set(first.firstIndex(), first.firstIndex() + first.count());
      readLiterals.set(source.firstIndex(), endIndex);
    }
    return addParameter(first, DataType.createArray(source.elementType()));
  }

  private int addViewLiteral(Literal literal) {
    return viewLiteralIndexes.computeIfAbsent(
        new LiteralKey(literal.text(), literal.numeric()),
        _ -> {
          literals.add(new Literal(literal.text(), literal.numeric(), Literal.SYNTHETIC, 0));
          return literals.size() - 1;
        });
  }

  /** Pins {@code literal}, which may also be bound as an expression, and returns its text. */
  String readLiteral(Literal literal) {
    if (literal.index() != Literal.SYNTHETIC && !isInView) {
      readLiterals.set(literal.index());
    }
    return literal.text();
  }

  PlaceholderUses getPlaceholderUses() {
    return placeholderUses;
  }

  Expression bindPlaceholder(int number) {
    if (number < 1 || number > MAX_PLACEHOLDER_COUNT) {
      throw new QueryException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    while (placeholderTypes.size() < number) {
      placeholderTypes.add(DataType.UNKNOWN);
    }
    DataType type = placeholderTypes.get(number - 1);
    if (type.getScalarType().equals(DataType.UNPADDED_CHARACTER)) {
      type = type.withScalarType(PaddedText.UNBOUNDED);
    }
    return addParameter(new PlaceholderValue(number - 1, type), type);
  }

  Parameter addParameter(ParameterSource source, DataType type) {
    return parameters.computeIfAbsent(
        source,
        _ -> {
          boolean untyped = type.kind() == TypeKind.UNKNOWN;
          (untyped ? untypedSources : sources).add(source);
          return new Parameter(untyped ? -untypedSources.size() : sources.size() - 1, type);
        });
  }

  /**
   * Gives {@code type} to an expression of type UNKNOWN. A placeholder keeps the first type that it
   * gets, so the result may have another type.
   */
  Expression assignType(Expression untyped, DataType type) {
    if (untyped instanceof Constant(Value value, _)) {
      return value.isNull() ? Expressions.createNull(type) : parseConstant(value.toText(), type);
    }
    if (findSource(untyped) instanceof PlaceholderValue(int index, _)) {
      if (placeholderTypes.get(index).kind() == TypeKind.UNKNOWN) {
        placeholderTypes.set(index, removeModifiers(type));
      }
      return bindPlaceholder(index + 1);
    }
    return Objects.requireNonNull(reparseLiteral(untyped, type));
  }

  /** As in PostgreSQL, a placeholder's type has no length, precision or scale. */
  private static DataType removeModifiers(DataType type) {
    if (type.getScalarType().isBlankPadded()
        && !type.getScalarType().equals(DataType.UNPADDED_CHARACTER)) {
      return type.withScalarType(PaddedText.UNBOUNDED);
    }
    return type.getScalarType().isDecimal() ? type.withScalarType(DataType.NUMERIC) : type;
  }

  /**
   * Returns the literal {@code expression} parsed as {@code type}. Returns null for anything else,
   * and for a literal whose current type may have rounded it, or has given it another scale than
   * {@code type} would, or that may overflow {@code type}: only an evaluation may raise that error.
   */
  @Nullable Expression reparseLiteral(Expression expression, DataType type) {
    if (!(findSource(expression) instanceof LiteralToken(int index, DataType currentType))) {
      return null;
    }
    Literal literal = literals.get(index);
    boolean exact =
        literal.numeric()
            ? keepsDigits(NumericLiterals.inferType(literal.text()), currentType, type)
                && isInRange(literal, type)
            : currentType.kind() == TypeKind.UNKNOWN;
    return exact ? addParameter(new LiteralToken(index, type), type) : null;
  }

  /**
   * Returns whether {@code type} holds the number {@code literal} in all executions of the plan.
   */
  private boolean isInRange(Literal literal, DataType type) {
    DataType literalType = NumericLiterals.inferType(literal.text());
    if (literalType.kind() == TypeKind.NUMERIC) {
      // That type bounds no value, so the answer is for this one.
      try {
        parseConstant(readLiteral(literal), type);
        return true;
      } catch (QueryException e) {
        if (e.getSqlState() != SqlState.NUMERIC_VALUE_OUT_OF_RANGE) {
          throw e;
        }
        return false;
      }
    }
    DataType source = DecimalTypes.convertToDecimal(literalType);
    int carryDigitCount = source.scale() > type.scale() ? 1 : 0;
    return type.kind() != TypeKind.DECIMAL
        || source.precision() - source.scale() + carryDigitCount <= type.precision() - type.scale();
  }

  private static boolean keepsDigits(DataType literalType, DataType currentType, DataType type) {
    if (currentType.kind() == TypeKind.NUMERIC) {
      return true;
    }
    return !currentType.isFloatingPoint()
        && literalType.kind() != TypeKind.NUMERIC
        && (type.kind() == TypeKind.NUMERIC
            ? currentType.scale() == literalType.scale()
            : currentType.scale() >= literalType.scale());
  }

  /** Pins and returns the text of the literal {@code expression}, or null for anything else. */
  @Nullable String readText(Expression expression) {
    return findSource(expression) instanceof LiteralToken(int index, _)
        ? readLiteral(literals.get(index))
        : null;
  }

  /**
   * Evaluates {@code expression} and pins its literals. Returns null if it depends on anything but
   * literals, or fails, which it may do only if a row reaches it. An untyped literal is text.
   */
  @Nullable Value readConstant(Expression expression) {
    if (!dependsOnlyOnLiterals(expression)
        || Expressions.dependsOnSession(expression)
        || !ConstantCost.isBounded(expression)) {
      return null;
    }
    Expression constant =
        Expressions.rewriteBottomUp(
            expression,
            node -> {
              String text = readText(node);
              boolean untyped = node.type().kind() == TypeKind.UNKNOWN;
              return text == null
                  ? node
                  : parseConstant(text, untyped ? DataType.TEXT : node.type());
            });
    Value value;
    try {
      value = ConstantEvaluator.evaluate(constant, List.of(), FormatSettings.DEFAULT);
    } catch (QueryException _) {
      return null;
    }
    PlanningBudget.chargeMemory(value instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0);
    return value;
  }

  /**
   * Returns the elements of {@code array} if {@link #readConstant} has its value, otherwise null.
   */
  @Nullable List<Expression> readElements(Expression array) {
    return array.type().element() instanceof DataType type
            && readConstant(array) instanceof Value.Bytes value
        ? ArrayCodec.decodeArray(type, value).stream()
            .<Expression>map(element -> new Constant(element, type))
            .toList()
        : null;
  }

  /** Returns whether two parameters are literals of one value in all sessions, and pins them. */
  boolean areEqualLiterals(Parameter left, Parameter right) {
    DataType type = left.type();
    if (!type.equals(right.type())
        || !(readText(left) instanceof String leftText
            && readText(right) instanceof String rightText)) {
      return false;
    }
    try {
      // Texts that agree in two zones either both have an offset or both lack one.
      return Stream.of(ZoneOffset.UTC, ZoneOffset.ofHours(1))
          .allMatch(zone ->
              TextParser.parseValue(type, leftText, zone)
                  .equals(TextParser.parseValue(type, rightText, zone)));
    } catch (QueryException _) {
      return leftText.strip().equalsIgnoreCase(rightText.strip());
    }
  }

  Parameter addSettingChange(
      Expression name, Expression value, Expression local, @Nullable Expression requiredName) {
    if (!Stream.concat(Stream.of(name, value, local), Stream.ofNullable(requiredName))
        .allMatch(
            operand -> Expressions.isRowIndependent(operand) && ConstantCost.isBounded(operand))) {
      throw QueryException.createUnsupported(
          "set_config of a value that is not a simple constant expression");
    }
    return addParameter(
        new ParameterSource.SettingChange(settingChangeCount++, name, value, local, requiredName),
        DataType.TEXT);
  }

  int getSettingChangeCount() {
    return settingChangeCount;
  }

  List<ParameterSource> getSources() {
    return sources.stream()
        .map(source ->
            source instanceof LiteralToken(int index, DataType type)
                    && index >= statementLiteralCount
                ? new ParameterSource.ViewLiteral(literals.get(index), type)
                : source)
        .toList();
  }

  List<Literal> listPinnedLiterals() {
    return IntStream.range(0, statementLiteralCount)
        .filter(index -> !boundLiterals.get(index) || readLiterals.get(index))
        .mapToObj(literals::get)
        .toList();
  }

  /** Returns the placeholders' types; one that nothing constrains is text. */
  List<DataType> listPlaceholderTypes() {
    return IntStream.range(0, placeholderTypes.size()).mapToObj(this::getInputType).toList();
  }

  /** A {@code character} placeholder drops trailing spaces only if no use can observe them. */
  private DataType getInputType(int index) {
    DataType type = placeholderTypes.get(index);
    if (type.getScalarType().isBlankPadded() && placeholderUses.canObservePadding(index + 1)) {
      return type.withScalarType(DataType.UNPADDED_CHARACTER);
    }
    return type.kind() == TypeKind.UNKNOWN ? DataType.TEXT : type;
  }

  private boolean dependsOnlyOnLiterals(Expression expression) {
    return switch (expression) {
      case Constant _ -> true;
      case ColumnReference _ -> false;
      case Parameter _ -> findSource(expression) instanceof LiteralToken;
      case Call call ->
          !Expressions.isVolatile(call)
              && call.arguments().stream().allMatch(this::dependsOnlyOnLiterals);
    };
  }

  private @Nullable ParameterSource findSource(Expression expression) {
    if (expression instanceof Parameter(int index, _)) {
      return index < 0 ? untypedSources.get(-index - 1) : sources.get(index);
    }
    return null;
  }

  static Expression parseConstant(String text, DataType type) {
    PlanningBudget.chargeMemory(ParsingMemory.estimateBytes(type, text) / 2);
    return new Constant(TextParser.parseValue(type, text, ZoneOffset.UTC), type);
  }
}
