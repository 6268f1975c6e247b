package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.parser.Identifiers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the parts of structs, maps and lists of them. Such values are JSON, so this tracks the
 * types of their parts by expression. A part of any other JSON value is text.
 */
final class NestedValues {
  private final TypeResolver types;
  private final Map<Expression, NestedType> knownTypes = new HashMap<>();

  /** Where an array of arrays comes from. A combination of arrays has the last of their origins. */
  private enum Origin {
    CONSTRUCTED,
    UNTRACKED,
    STORED
  }

  private final Map<Expression, Origin> origins = new HashMap<>();

  private boolean readsNestedLists;

  NestedValues(TypeResolver types) {
    this.types = types;
  }

  void declareTableColumn(ColumnReference column, @Nullable NestedType type) {
    if (hasArrayElements(column)) {
      readsNestedLists = true;
      origins.put(column, Origin.STORED);
    }
    declareType(column, type);
  }

  /**
   * Returns whether {@code value} is an array of several dimensions, which has no value at fewer
   * subscripts. A table's list of lists has an inner list there.
   */
  boolean isMultidimensional(Expression value) {
    if (!hasArrayElements(value)) {
      return false;
    }
    Origin origin = findOrigin(value);
    if (origin == Origin.UNTRACKED) {
      throw QueryException.createUnsupported(
          "one subscript of an array that may be two-dimensional or a table's list of lists");
    }
    return origin == Origin.CONSTRUCTED;
  }

  private Origin findOrigin(Expression value) {
    if (!readsNestedLists || !hasArrayElements(value)) {
      return Origin.CONSTRUCTED;
    }
    return switch (value) {
      case ColumnReference _ -> origins.getOrDefault(value, Origin.UNTRACKED);
      case Expression.Call call when !call.name().equals("array") ->
          combineOrigins(call.arguments());
      default -> Origin.CONSTRUCTED;
    };
  }

  private Origin combineOrigins(List<? extends Expression> sources) {
    return sources.stream().map(this::findOrigin).max(Origin::compareTo).orElse(Origin.CONSTRUCTED);
  }

  /** Notes that {@code columns} have the values of {@code rows}, column by column. */
  void copyRowOrigins(
      List<? extends List<? extends Expression>> rows, List<ColumnReference> columns) {
    IntStream.range(0, columns.size())
        .filter(index -> hasArrayElements(columns.get(index)))
        .forEach(index ->
            copyOrigins(rows.stream().map(row -> row.get(index)).toList(), columns.get(index)));
  }

  /** Notes that each value of {@code column} is a value of one of {@code sources}. */
  void copyOrigins(List<? extends Expression> sources, Expression column) {
    if (hasArrayElements(column)) {
      origins.put(column, combineOrigins(sources));
    }
  }

  private static boolean hasArrayElements(Expression value) {
    return value.type().element() instanceof DataType element && element.kind() == TypeKind.ARRAY;
  }

  private void declareType(Expression value, @Nullable NestedType type) {
    if (type != null && type.containsObjects()) {
      knownTypes.put(value, type);
    }
  }

  /** Notes that {@code column} has the values of {@code source}. */
  void copyType(Expression source, ColumnReference column) {
    declareType(column, findType(source));
    copyOrigins(List.of(source), column);
  }

  /** Notes the type of the {@code result} of an aggregate or window function, and returns it. */
  Expression deriveType(String function, List<Expression> arguments, Expression result) {
    copyOrigins(function.equals("array_agg") ? List.of() : arguments, result);
    if (function.equals("array_agg")) {
      declareType(
          result,
          findType(arguments.getFirst()) instanceof NestedType element
              ? NestedType.createList(element)
              : null);
    } else if (!function.startsWith("json")) {
      declareType(result, findCommonType(result.type(), arguments));
    }
    return result;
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
      return selectPart(
          object, formatKey(TypeResolver.createText(name), type.keyType()), type.element());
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
    NestedType type = Objects.requireNonNull(findType(object));
    if (type.element() != null) {
      return selectPart(object, formatKey(key, type.keyType()), type.element());
    }
    String name = parameters.readText(key);
    if (name == null) {
      throw QueryException.createUnsupported("a subscript of a struct that is not a literal");
    }
    return selectField(object, name, true);
  }

  /**
   * Returns the text under which a map stores the key that equals {@code key}, or NULL if none can.
   */
  private Expression formatKey(Expression key, @Nullable DataType keyType) {
    if (keyType == null || keyType.kind() == TypeKind.TEXT) {
      return types.convertType(key, DataType.TEXT);
    }
    Expression typed =
        TypeResolver.isUntyped(key) && keyType.kind() == TypeKind.DECIMAL
            ? types.assignDecimalType(key)
            : key;
    Expression converted = types.convertType(typed, keyType);
    Expression text = types.resolveCall(TypeModifiers.FORMAT_STORED, converted);
    if (TypeResolver.isUntyped(typed)
        || typed.type().kind() == TypeKind.TEXT
        || typed.type().equals(keyType)) {
      return text;
    }
    return Expressions.createCall(
        FunctionNames.CASE,
        DataType.TEXT,
        types.resolveCall(
            FunctionNames.EQUAL, types.unifyTypes("map key", List.of(converted, typed))),
        text,
        Expressions.createNull(DataType.TEXT));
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
      case "subscript", "unnest", "array.flatten" ->
          findType(call.getArgument(0)) instanceof NestedType list ? list.element() : null;
      case "slice",
          "nullif",
          "array_cat",
          "||",
          "array_reverse",
          "trim_array",
          FunctionNames.COALESCE,
          FunctionNames.CASE ->
          findCommonType(call.type(), call.arguments());

      default -> null;
    };
  }

  /**
   * Returns the type of a result that is one of {@code arguments}, if those that have one agree.
   */
  private @Nullable NestedType findCommonType(DataType resultType, List<Expression> arguments) {
    List<NestedType> candidates =
        arguments.stream()
            .filter(argument -> argument.type().equals(resultType))
            .flatMap(argument -> Stream.ofNullable(findType(argument)))
            .distinct()
            .toList();
    return candidates.size() == 1 ? candidates.getFirst() : null;
  }
}
