package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createError;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.function.MissingFeatures;
import io.sluice.function.cast.Casts;
import io.sluice.function.kernel.TypeCoercion;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.function.string.HashFunctions;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ArrayConstructor;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds explicit casts. Type modifiers other than a decimal's apply to the value, not the type. */
final class CastBinder {
  private static final int MAX_REAL_PRECISION_BITS = 24;
  private static final int MAX_NUMERIC_PRECISION = 1_000;
  private static final int MICROSECOND_DIGIT_COUNT = 6;

  /** Bounds the spaces that the output of a batch adds. */
  private static final int MAX_PADDED_LENGTH = 4_096;

  private final ExpressionBinder binder;
  private final TypeResolver types;

  CastBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.types = binder.getContext().getTypes();
  }

  /** A JSON path is text, so its type exists only in the argument of a function that takes one. */
  static List<ExpressionNode> removePathCast(String function, List<ExpressionNode> arguments) {
    if (arguments.size() < 2
        || !(arguments.get(1) instanceof Cast cast)
        || !cast.type().name().equals("jsonpath")
        || !function.matches("@[?@]|jsonb_path_\\w+|json_(exists|query|value)")) {
      return arguments;
    }
    List<ExpressionNode> converted = new ArrayList<>(arguments);
    converted.set(1, cast.operand());
    return converted;
  }

  Expression bindCast(Cast cast) {
    return bindCast(cast, false);
  }

  /** If {@code isElement}, an operand that is an array is cast to an array of the named type. */
  private Expression bindCast(Cast cast, boolean isElement) {
    TypeName name = resolveDomain(cast.type());
    if (CatalogFunctions.isObjectIdentifierType(name.name())) {
      return name.array()
          ? bindIdentifierArray(cast.operand(), name)
          : new CatalogFunctions(binder.getContext())
              .castObjectIdentifier(binder.bindTyped(cast.operand()), name.name());
    }
    PostgresType baseType = PostgresType.findByName(name.name());
    if (baseType == null && MissingFeatures.isType(name.name())) {
      throw BindErrors.createUnsupported("type " + name.name(), name.position());
    }
    if (baseType == null) {
      throw createError(
          SqlState.UNDEFINED_OBJECT, name.position(), "type \"%s\" does not exist", name.name());
    }
    if (!name.array()
        && cast.operand() instanceof Cast bits
        && fitsInteger(bits.type(), baseType)) {
      // Bit strings exist only in this idiom, which turns a prefix of a digest into a number.
      return Expressions.createCall(
          HashFunctions.PARSE_BITS,
          baseType.getDataType(),
          binder.bindAsType(bits.operand(), DataType.TEXT, "a cast to bit"),
          TypeResolver.createInteger(bits.type().modifiers().getFirst()));
    }
    if (name.array() && cast.operand() instanceof ArrayConstructor array) {
      return bindArray(array, name, baseType);
    }
    if (baseType == PostgresType.TEXT
        && !name.array()
        && new ColumnResolver(binder).resolveRowText(cast.operand()) instanceof Expression text) {
      return text;
    }
    // Under a cast to text[], it does not matter whether the parameter is varchar[].
    Expression operand =
        baseType == PostgresType.TEXT
                && name.array()
                && cast.operand() instanceof ExpressionNode.Placeholder placeholder
            ? binder.getContext().getParameters().bindPlaceholder(placeholder.number())
            : binder.bindExpression(cast.operand());
    if (isElement && operand.type().kind() == TypeKind.ARRAY) {
      name = new TypeName(name.name(), name.modifiers(), true, name.position());
    }
    operand =
        baseType.getDataType().kind() == TypeKind.TEXT
            ? types.getDisplayForms().formatValue(operand)
            : types.getDisplayForms().detachForm(operand);
    if (types.getNameValues().isName(operand)) {
      // The identity call distinguishes the result from the name.
      operand = Expressions.createCall(FunctionNames.CAST, DataType.TEXT, operand);
    }
    if (baseType == PostgresType.OID || baseType == PostgresType.CHAR) {
      types.declareAliasCast(name.name(), baseType.getDataType());
    }
    if (baseType == PostgresType.VARCHAR) {
      types.declareAliasCast("varchar", DataType.TEXT);
      types.getPaddedText().declareVarchar();
    }
    // In a branch, the precision applies when the branch is evaluated, and not with the parsing.
    if (baseType == PostgresType.NUMERIC
        && (name.modifiers().isEmpty() || binder.hasGuard())
        && !name.array()
        && TypeResolver.isUntyped(operand)) {
      operand = types.assignDecimalType(operand);
    }
    DataType source = operand.type();
    DataType type =
        name.array()
            ? resolveArrayType(name, baseType, source)
            : resolveType(name, baseType, source);
    if (!TypeResolver.isUntyped(operand) && !Casts.canCastExplicitly(source, type)) {
      throw new QueryException(
          SqlState.CANNOT_COERCE, "cannot cast type %s to %s".formatted(source, type));
    }
    if (name.array() && name.name().equals("bpchar") && name.modifiers().isEmpty()) {
      return source.element() != null && source.getScalarType().isBlankPadded()
          ? operand
          : types.getPaddedText().convertElements(types.convertType(operand, type));
    }
    if (name.array()) {
      return applyArrayModifier(types.convertType(operand, type), name, baseType);
    }
    Expression result = convertScalar(operand, type, name, baseType);
    // A column may have other uses. SelectList gives an item that only casts one a new column.
    if (!name.modifiers().isEmpty() && !(result instanceof Expression.ColumnReference)) {
      if (type.isDecimal() && result.equals(operand) && Expressions.isRowIndependent(result)) {
        // The identity call distinguishes the result from an equal literal.
        result = Expressions.createCall(FunctionNames.CAST, type, result);
      }
      types.getPrecisions().declarePrecision(result);
    }
    return result;
  }

  /** Replaces a domain of {@code information_schema} that has no constraint with its base type. */
  private static TypeName resolveDomain(TypeName name) {
    return switch (name.name()) {
      case "sql_identifier" ->
          new TypeName("name", name.modifiers(), name.array(), name.position());
      case "character_data" ->
          new TypeName("varchar", name.modifiers(), name.array(), name.position());
      default -> name;
    };
  }

  /** Binds a cast to an array of object identifiers, such as {@code regtype[]}. */
  private Expression bindIdentifierArray(ExpressionNode operand, TypeName name) {
    List<Expression> elements =
        operand instanceof ArrayConstructor array
            ? binder.bindAll(array.elements())
            : listConstantElements(binder.bindExpression(operand));
    if (elements == null || elements.isEmpty()) {
      throw BindErrors.createUnsupported(
          "a cast of an empty or non-constant array to " + name.name() + "[]", name.position());
    }
    CatalogFunctions functions = new CatalogFunctions(binder.getContext());
    return types.resolveCall(
        "array",
        elements.stream()
            .map(element ->
                functions.castObjectIdentifier(types.resolveUntyped(element), name.name()))
            .toList());
  }

  private @Nullable List<Expression> listConstantElements(Expression array) {
    return binder
        .getContext()
        .getParameters()
        .readElements(
            TypeResolver.isUntyped(array)
                ? types.convertType(array, DataType.createArray(DataType.TEXT))
                : array);
  }

  /** Returns whether {@code name} is a {@code bit(n)} whose bits fit in {@code integerType}. */
  private static boolean fitsInteger(TypeName name, PostgresType integerType) {
    return name.name().equals("bit")
        && !name.array()
        && name.modifiers().size() == 1
        && (integerType == PostgresType.INT4 || integerType == PostgresType.INT8)
        && name.modifiers().getFirst() > 0
        && name.modifiers().getFirst() <= Byte.SIZE * integerType.getLength();
  }

  private Expression convertScalar(
      Expression operand, DataType type, TypeName name, PostgresType baseType) {
    DataType source = operand.type();
    if ((baseType == PostgresType.CHAR || baseType == PostgresType.OID)
        && source.isInteger()
        && source.kind() != TypeKind.BIGINT) {
      return types.resolveCall(
          baseType == PostgresType.OID ? TypeModifiers.TO_OID : TypeModifiers.TO_BYTE, operand);
    }
    if (baseType == PostgresType.OID) {
      // Text may have the signed form of an OID, but bigint may not.
      long minimum = source.kind() == TypeKind.BIGINT ? 0 : Integer.MIN_VALUE;
      return types.resolveCall(
          TypeModifiers.TO_OID,
          types.convertType(operand, type),
          Expressions.createBigint(minimum));
    }
    if (source.isBlankPadded() && name.name().equals("bpchar") && name.modifiers().isEmpty()) {
      return operand;
    }
    if (baseType == PostgresType.NAME && source.kind() == TypeKind.BOOLEAN) {
      return types.resolveCall(
          "left", types.convertType(operand, type), TypeResolver.createInteger(1));
    }
    Expression result =
        type.kind() == TypeKind.UNKNOWN ? operand : types.convertType(operand, type);
    return applyModifier(result, name, baseType);
  }

  /** The result has the dimensions of {@code source}, however many the type name shows. */
  private static DataType resolveArrayType(TypeName name, PostgresType baseType, DataType source) {
    DataType element = Objects.requireNonNullElse(source.element(), source);
    return DataType.createArray(
        element.kind() == TypeKind.ARRAY
            ? resolveArrayType(name, baseType, element)
            : resolveType(name, baseType, element));
  }

  private Expression applyArrayModifier(Expression array, TypeName name, PostgresType baseType) {
    if ((!name.modifiers().isEmpty() && !baseType.getDataType().isNumeric())
        || name.name().equals("character")) {
      throw BindErrors.createUnsupported(
          "a length or precision for the elements of type " + name.name() + "[]", name.position());
    }

    return baseType == PostgresType.NAME ? types.resolveCall(TypeModifiers.TO_NAME, array) : array;
  }

  /** A cast of an array constructor gives its type to the elements. */
  private Expression bindArray(ArrayConstructor array, TypeName name, PostgresType baseType) {
    if (array.elements().isEmpty()) {
      DataType elementType = resolveType(name, baseType, DataType.UNKNOWN);
      return new Constant(
          ArrayCodec.encodeArray(elementType, List.of()), DataType.createArray(elementType));
    }
    // A literal has no type of its own, and so is bound after the elements that decide its type.
    List<@Nullable Expression> typedElements = new ArrayList<>();
    boolean hasSubarray = false;
    for (ExpressionNode element : array.elements()) {
      Expression value =
          element instanceof ExpressionNode.Literal || element instanceof ExpressionNode.NullLiteral
              ? null
              : bindElement(element, name, element instanceof ArrayConstructor);
      typedElements.add(value);
      hasSubarray |= value != null && value.type().kind() == TypeKind.ARRAY;
    }
    List<Expression> elements = new ArrayList<>();
    for (int index = 0; index < typedElements.size(); index++) {
      Expression value = typedElements.get(index);
      elements.add(
          value != null ? value : bindElement(array.elements().get(index), name, hasSubarray));
    }
    return binder.createArray(elements);
  }

  private Expression bindElement(ExpressionNode element, TypeName arrayName, boolean isArray) {
    TypeName name =
        new TypeName(arrayName.name(), arrayName.modifiers(), isArray, arrayName.position());
    Cast cast = new Cast(element, name, element.position());
    return binder.bindWith(cast, () -> bindCast(cast, true));
  }

  private static DataType resolveType(TypeName name, PostgresType baseType, DataType source) {
    List<Integer> modifiers = name.modifiers();
    if (name.name().equals("float") && !modifiers.isEmpty()) {
      return modifiers.getFirst() <= MAX_REAL_PRECISION_BITS ? DataType.REAL : DataType.DOUBLE;
    }
    if (baseType != PostgresType.NUMERIC) {
      return baseType.getDataType();
    }
    if (modifiers.isEmpty()) {
      return TypeCoercion.getUnconstrainedDecimal(source);
    }
    // An element that needs more digits than a decimal has is an overflow at run time.
    int precision =
        name.array()
            ? Math.min(modifiers.getFirst(), DataType.MAX_DECIMAL_PRECISION)
            : modifiers.getFirst();
    int scale = modifiers.size() > 1 ? modifiers.getLast() : 0;
    if (precision < 1 || precision > MAX_NUMERIC_PRECISION || scale > precision) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          name.position(),
          "numeric(%d,%d) needs a precision from 1 to %d and a scale of at most the precision",
          precision,
          scale,
          MAX_NUMERIC_PRECISION);
    }
    return DecimalTypes.createExactType(precision - scale, scale);
  }

  private Expression applyModifier(Expression value, TypeName name, PostgresType baseType) {
    if (name.modifiers().isEmpty()) {
      return switch (baseType) {
        case BPCHAR ->
            name.name().equals("bpchar")
                ? types.getPaddedText().convertBranch(value)
                : padText(value, 1);
        case CHAR -> types.resolveCall(TypeModifiers.TO_BYTE, value);
        case NAME -> types.resolveCall(TypeModifiers.TO_NAME, value);
        default -> value;
      };
    }
    int modifier = name.modifiers().getFirst();
    if (value.type().kind() == TypeKind.TEXT
        && (modifier < 1 || (baseType == PostgresType.BPCHAR && modifier > MAX_PADDED_LENGTH))) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          name.position(),
          "length=%d must be at least 1, and for type character at most %d",
          modifier,
          MAX_PADDED_LENGTH);
    }
    return switch (baseType) {
      case FLOAT8 -> value;
      case NUMERIC ->
          value.type().kind() == TypeKind.DECIMAL
              ? value
              : types.resolveCall(
                  TypeModifiers.TO_WIDE_NUMERIC,
                  value,
                  TypeResolver.createInteger(modifier),
                  TypeResolver.createInteger(
                      name.modifiers().size() > 1 ? name.modifiers().getLast() : 0));
      case VARCHAR -> types.resolveCall("left", value, TypeResolver.createInteger(modifier));
      case BPCHAR -> padText(value, modifier);
      case TIMESTAMP, TIMESTAMPTZ, TIME, INTERVAL -> roundTimestamp(types, value, modifier);
      default ->
          throw createError(
              SqlState.SYNTAX_ERROR,
              name.position(),
              "type modifier is not allowed for type \"%s\"",
              name.name());
    };
  }

  /** Rounds {@code timestamp} to {@code digitCount} fractional digits of a second. */
  static Expression roundTimestamp(TypeResolver types, Expression timestamp, long digitCount) {
    if (digitCount >= MICROSECOND_DIGIT_COUNT) {
      return timestamp;
    }
    return types.resolveCall(
        TypeModifiers.ROUND_SECONDS, timestamp, TypeResolver.createInteger((int) digitCount));
  }

  /** Converts text to {@code character(length)}. */
  private Expression padText(Expression text, int length) {
    Expression prefix = types.resolveCall("left", text, TypeResolver.createInteger(length));
    return types.convertType(types.resolveCall("rtrim", prefix), DataType.TEXT.withPadding(length));
  }
}
