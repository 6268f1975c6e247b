package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createError;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextParser;
import io.sluice.execution.function.MissingFeatures;
import io.sluice.execution.function.TypeCoercion;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Constant;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ArrayConstructor;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.TypeName;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** Binds explicit casts. Type modifiers other than a decimal's apply to the value, not the type. */
final class CastBinder {
  private static final int MAX_REAL_PRECISION_BITS = 24;
  private static final int MICROSECOND_DIGIT_COUNT = 6;

  private final ExpressionBinder binder;
  private final TypeResolver types;

  CastBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.types = binder.getContext().getTypes();
  }

  Expression bindCast(Cast cast) {
    TypeName name = cast.type();
    if (CatalogFunctions.isObjectIdentifierType(name.name())) {
      return new CatalogFunctions(binder.getContext())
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
    if (name.array() && cast.operand() instanceof ArrayConstructor array) {
      return bindArray(array, name, baseType);
    }
    Expression operand = binder.bindExpression(cast.operand());
    if (baseType.getDataType().kind() == TypeKind.TEXT
        && cast.operand() instanceof Cast inner
        && CatalogFunctions.isObjectIdentifierType(inner.type().name())
        && operand.type().isInteger()) {
      return new CatalogFunctions(binder.getContext())
          .castObjectIdentifier(operand, inner.type().name());
    }
    if (baseType == PostgresType.NUMERIC
        && name.modifiers().isEmpty()
        && !name.array()
        && TypeResolver.isUntyped(operand)) {
      operand = types.assignDecimalType(operand);
    }
    DataType source = operand.type();
    DataType type =
        resolveType(
            name, baseType, source.kind() == TypeKind.ARRAY ? source.getElementType() : source);
    if (name.array()) {
      type = DataType.createArray(type);
    }
    if (!TypeResolver.isUntyped(operand) && !TypeCoercion.canCastExplicitly(source, type)) {
      throw new QueryException(
          SqlState.CANNOT_COERCE, "cannot cast type %s to %s".formatted(source, type));
    }
    if (type.isInteger() && binder.getContext().getNumericResults().isNumericDouble(operand)) {
      operand = types.roundAsNumeric(operand);
    }
    Expression result =
        type.kind() == TypeKind.UNKNOWN ? operand : types.convertType(operand, type);
    return name.array() ? result : applyModifier(result, name, baseType);
  }

  /** A cast of an array constructor gives its type to the elements. */
  private Expression bindArray(ArrayConstructor array, TypeName name, PostgresType baseType) {
    if (array.elements().isEmpty()) {
      DataType elementType = resolveType(name, baseType, DataType.UNKNOWN);
      return new Constant(
          ArrayCodec.encodeArray(elementType, List.of()), DataType.createArray(elementType));
    }
    List<ExpressionNode> elements = new ArrayList<>();
    for (ExpressionNode element : array.elements()) {
      TypeName elementName =
          new TypeName(
              name.name(), name.modifiers(), element instanceof ArrayConstructor, name.position());
      elements.add(new Cast(element, elementName, element.position()));
    }
    return binder.bindExpression(new ArrayConstructor(elements, array.position()));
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
    // A value that needs more digits than a decimal has is an overflow at run time.
    int precision = Math.min(modifiers.getFirst(), DataType.MAX_DECIMAL_PRECISION);
    int scale = modifiers.size() > 1 ? modifiers.getLast() : 0;
    if (precision < 1 || scale > precision) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          name.position(),
          "numeric(%d,%d) needs a positive precision and a scale of at most the precision and %d",
          modifiers.getFirst(),
          scale,
          DataType.MAX_DECIMAL_PRECISION);
    }
    return DataType.createDecimal(precision, scale);
  }

  private Expression applyModifier(Expression value, TypeName name, PostgresType baseType) {
    if (name.modifiers().isEmpty()) {
      boolean singleCharacter = name.name().equals("char") || name.name().equals("character");
      return singleCharacter
          ? types.resolveCall("left", value, TypeResolver.createInteger(1))
          : value;
    }
    int modifier = name.modifiers().getFirst();
    return switch (baseType) {
      case NUMERIC, FLOAT8 -> value;
      case VARCHAR, BPCHAR, CHAR ->
          types.resolveCall("left", value, TypeResolver.createInteger(modifier));
      case TIMESTAMP, TIMESTAMPTZ -> roundTimestamp(types, value, modifier);
      case TIME ->
          types.convertType(
              roundTimestamp(
                  types,
                  types.resolveCall("+", new Constant(Value.fromLong(0), DataType.DATE), value),
                  modifier),
              DataType.TIME);
      case INTERVAL ->
          throw QueryException.createUnsupported("a precision for type " + name.name());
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
    long strideMicros = Math.powExact(10L, MICROSECOND_DIGIT_COUNT - (int) digitCount);
    return types.resolveCall(
        "date_bin",
        createInterval(strideMicros),
        types.resolveCall("+", timestamp, createInterval(strideMicros / 2)),
        new Constant(Value.fromLong(0), timestamp.type()));
  }

  private static Expression createInterval(long micros) {
    return new Constant(
        TextParser.parseValue(DataType.INTERVAL, micros + " microseconds", ZoneOffset.UTC),
        DataType.INTERVAL);
  }
}
