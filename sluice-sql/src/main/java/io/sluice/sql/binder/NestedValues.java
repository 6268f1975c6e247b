package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.parser.Identifiers;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects the parts of structs, maps and lists of them. Such values are JSON, so this tracks the
 * types of their parts by expression. A part of any other JSON value is text.
 */
final class NestedValues {
  private final TypeResolver types;
  private final Map<Expression, NestedType> knownTypes = new HashMap<>();

  NestedValues(TypeResolver types) {
    this.types = types;
  }

  void declareType(Expression value, @Nullable NestedType type) {
    if (type != null && type.containsObjects()) {
      knownTypes.put(value, type);
    }
  }

  /** Notes that {@code column} has the values of {@code source}. */
  void copyType(Expression source, ColumnReference column) {
    declareType(column, findType(source));
  }

  /** Returns whether {@code value} is a struct or a map. */
  boolean isObject(Expression value) {
    return value.type().kind() == TypeKind.JSON && findType(value) != null;
  }

  /**
   * Selects a field of a struct, or of a JSON object: as text if {@code asText} and its type is
   * unknown.
   */
  Expression selectField(Expression object, String name, boolean asText) {
    if (object.type().kind() != TypeKind.JSON && object.type().kind() != TypeKind.JSONB) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE,
          "column notation .%s applied to type %s, which is not a composite type"
              .formatted(name, object.type()));
    }
    NestedType type = findType(object);
    if (type == null) {
      return types.resolveCall(asText ? "->>" : "->", object, TypeResolver.createText(name));
    }
    if (type.element() != null) {
      return selectPart(object, TypeResolver.createText(name), type.element());
    }
    String key =
        type.fields().containsKey(name)
            ? name
            : type.fields().keySet().stream()
                .filter(field -> Identifiers.foldCase(field).equals(name))
                .sorted()
                .findFirst()
                .orElseThrow(() ->
                    new QueryException(
                        SqlState.UNDEFINED_COLUMN,
                        "field \"%s\" does not exist in a struct with the fields %s"
                            .formatted(name, new TreeSet<>(type.fields().keySet()))));
    return selectPart(
        object, TypeResolver.createText(key), Objects.requireNonNull(type.fields().get(key)));
  }

  /** Selects {@code object[key]} of a map, or of a struct if {@code key} is a literal. */
  Expression selectEntry(Expression object, Expression key, ParameterTable parameters) {
    NestedType element = Objects.requireNonNull(findType(object)).element();
    if (element != null) {
      return selectPart(object, types.convertType(key, DataType.TEXT), element);
    }
    String name = parameters.readText(key);
    if (name == null) {
      throw QueryException.createUnsupported("a subscript of a struct that is not a literal");
    }
    return selectField(object, name, true);
  }

  private Expression selectPart(Expression object, Expression key, NestedType part) {
    DataType type = part.type();
    boolean isList = type.kind() == TypeKind.ARRAY;
    if (isList && type.getElementType().kind() == TypeKind.ARRAY) {
      return types.resolveCall("->", object, key);
    }
    Expression json =
        types.resolveCall(isList || type.kind() == TypeKind.JSON ? "->" : "->>", object, key);
    Expression value =
        isList
            ? Expressions.createCall(
                "json.elements",
                DataType.createArray(
                    type.getElementType().kind() == TypeKind.JSON ? DataType.JSON : DataType.TEXT),
                json)
            : json;
    if (type.kind() == TypeKind.JSON) {
      // JSON's null stands for a NULL struct.
      value =
          types.resolveCall(
              "nullif", value, new Expression.Constant(Value.fromText("null"), DataType.JSON));
    }
    value = types.convertType(value, type);
    declareType(value, part);
    return value;
  }

  private @Nullable NestedType findType(Expression value) {
    if (knownTypes.isEmpty()) {
      return null;
    }
    NestedType type = knownTypes.get(value);
    if (type != null || !(value instanceof Expression.Call call)) {
      return type;
    }
    return switch (call.name()) {
      case "subscript", "unnest" ->
          findType(call.getArgument(0)) instanceof NestedType list ? list.element() : null;
      case "slice", FunctionNames.COALESCE -> findType(call.getArgument(0));
      default -> null;
    };
  }
}
