package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.json.JsonExtraction;
import io.sluice.function.json.JsonFunctions;
import io.sluice.function.kernel.TypeCoercion;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.parser.Identifiers;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the parts of structs, maps and lists of them. Such values are JSON, so {@link
 * ObjectTypes} tracks the types of their parts. A part of any other JSON value is text.
 */
final class NestedValues {
  private static final DataType DOCUMENT_LIST = DataType.createArray(DataType.JSONB);

  private final TypeResolver types;
  private final ObjectTypes objectTypes;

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
    this.objectTypes = new ObjectTypes(types::readLiteral);
  }

  ObjectTypes getObjectTypes() {
    return objectTypes;
  }

  void declareTableColumn(ColumnReference column, @Nullable NestedType type) {
    if (hasArrayElements(column)) {
      readsNestedLists = true;
      origins.put(column, Origin.STORED);
    }
    objectTypes.declareTableColumn(column, type);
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
    for (int index = 0; index < columns.size(); index++) {
      int columnIndex = index;
      copySources(rows.stream().map(row -> row.get(columnIndex)).toList(), columns.get(index));
    }
  }

  /** Notes that each value of {@code column} is a value of one of {@code sources}. */
  private void copySources(List<? extends Expression> sources, ColumnReference column) {
    objectTypes.declareColumn(column, objectTypes.combineTypes(sources));
    copyOrigins(sources, column);
  }

  private void copyOrigins(List<? extends Expression> sources, Expression column) {
    if (hasArrayElements(column)) {
      origins.put(column, combineOrigins(sources));
    }
  }

  private static boolean hasArrayElements(Expression value) {
    return value.type().element() instanceof DataType element && element.kind() == TypeKind.ARRAY;
  }

  /** Notes that {@code column} has the values of {@code source}. */
  void copyType(Expression source, ColumnReference column) {
    copySources(List.of(source), column);
  }

  /** Notes the type of the {@code result} of an aggregate or window function, and returns it. */
  ColumnReference deriveType(String function, List<Expression> arguments, ColumnReference result) {
    copyOrigins(function.equals("array_agg") ? List.of() : arguments, result);
    objectTypes.declareColumn(
        result, objectTypes.findTypes(new Expression.Call(function, arguments, result.type())));
    return result;
  }

  /** Returns whether {@code value} is a struct or a map. */
  boolean isObject(Expression value) {
    return value.type().kind() == TypeKind.JSON && !objectTypes.findObjectTypes(value).isEmpty();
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
    Set<NestedType> candidates = objectTypes.findObjectTypes(object);
    if (candidates.isEmpty()) {
      return types.resolveCall(asText ? "->>" : "->", object, TypeResolver.createText(name));
    }
    DataType keyType = findKeyType(candidates);
    return selectPart(
        object,
        candidates,
        keyType == null
            ? TypeResolver.createText(resolveFieldName(candidates, name))
            : formatKey(object, TypeResolver.createText(name), keyType));
  }

  /** Returns the key type of {@code candidates} if they are maps, or null if they are structs. */
  private static @Nullable DataType findKeyType(Set<NestedType> candidates) {
    DataType keyType = candidates.iterator().next().keyType();
    if (candidates.stream()
        .anyMatch(type -> !type.containsObjects() || !Objects.equals(type.keyType(), keyType))) {
      throw createMismatchError("a value", candidates);
    }
    return keyType;
  }

  private static String resolveFieldName(Set<NestedType> structs, String name) {
    Set<String> matches = new TreeSet<>();
    Set<String> allNames = new TreeSet<>();
    for (NestedType struct : structs) {
      allNames.addAll(struct.fields().keySet());
      matches.addAll(Identifiers.listMatches(name, struct.fields().keySet(), Function.identity()));
    }
    if (matches.isEmpty()) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "field \"%s\" does not exist in a struct with the fields %s".formatted(name, allNames));
    }
    if (matches.size() > 1) {
      throw new QueryException(
          SqlState.AMBIGUOUS_COLUMN,
          "field \"%s\" is ambiguous: it matches the names %s".formatted(name, matches));
    }
    return matches.iterator().next();
  }

  /** Selects {@code object[key]} of a map, or of a struct if {@code key} is a literal. */
  Expression selectEntry(Expression object, Expression key, ParameterTable parameters) {
    Set<NestedType> candidates = objectTypes.findObjectTypes(object);
    if (findKeyType(candidates) instanceof DataType keyType) {
      return selectPart(object, candidates, formatKey(object, key, keyType));
    }
    String name = parameters.readText(key);
    if (name == null) {
      throw QueryException.createUnsupported("a subscript of a struct that is not a literal");
    }
    return selectField(object, name, true);
  }

  /**
   * Returns the text under which {@code map} stores the key that equals {@code key}, or NULL if
   * none can.
   */
  private Expression formatKey(Expression map, Expression key, DataType keyType) {
    if (keyType.kind() == TypeKind.TEXT) {
      return types.convertType(key, DataType.TEXT);
    }
    Expression typed =
        TypeResolver.isUntyped(key) && keyType.isDecimal() ? types.assignDecimalType(key) : key;
    Expression converted = types.convertType(typed, keyType);
    Expression text =
        keyType.hasBitwiseEquality()
            ? types.resolveCall(TypeModifiers.FORMAT_STORED, converted)
            : findStoredKey(map, converted);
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

  /** Equal values such as {@code '1 day'} and {@code '24 hours'} have different texts. */
  private Expression findStoredKey(Expression map, Expression key) {
    Expression texts = types.resolveCall(JsonFunctions.KEY_ARRAY, map);
    return types.findEntry(key, types.convertType(texts, DataType.createArray(key.type())), texts);
  }

  private Expression selectPart(Expression object, Set<NestedType> candidates, Expression key) {
    List<NestedType> parts =
        candidates.stream()
            .flatMap(candidate -> Stream.ofNullable(ObjectTypes.findPartType(candidate, key)))
            .toList();
    List<DataType> partTypes = parts.stream().map(NestedType::type).distinct().toList();
    if (parts.stream().allMatch(part -> part.getSqlType().equals(DataType.JSONB))) {
      DataType storedType = partTypes.size() == 1 ? partTypes.getFirst() : DataType.JSON;
      return Expressions.convertType(
          Expressions.createCall(JsonExtraction.STORED_DOCUMENT, storedType, object, key),
          DataType.JSONB);
    }
    if (parts.stream().allMatch(part -> part.getSqlType().equals(DOCUMENT_LIST))) {
      DataType storedType =
          partTypes.size() == 1 ? partTypes.getFirst() : DataType.createArray(DataType.JSON);
      return Expressions.convertType(
          Expressions.createCall(
              ObjectTypes.LIST_ELEMENTS, storedType, types.resolveCall("->", object, key)),
          DOCUMENT_LIST);
    }
    DataType type = partTypes.getFirst();
    for (DataType partType : partTypes) {
      type = findExactCommonType(type, partType);
      if (type == null) {
        throw createMismatchError(
            key instanceof Expression.Constant name
                ? "field \"" + name.value().toText() + "\""
                : "a value of a map",
            partTypes);
      }
    }
    boolean isList = type.kind() == TypeKind.ARRAY;
    if (isList && type.getElementType().kind() == TypeKind.ARRAY) {
      return types.resolveCall("->", object, key);
    }
    if (type.kind() == TypeKind.TEXT) {
      return types.resolveCall(JsonExtraction.STORED_TEXT, object, key);
    }
    Expression json =
        types.resolveCall(isList || type.kind() == TypeKind.JSON ? "->" : "->>", object, key);
    Expression value =
        isList
            ? Expressions.createCall(
                ObjectTypes.LIST_ELEMENTS,
                DataType.createArray(
                    type.getElementType().kind() == TypeKind.JSON ? DataType.JSON : DataType.TEXT),
                json)
            : json;
    if (type.kind() == TypeKind.JSON) {
      // JSON's null stands for a NULL struct.
      value = types.resolveCall("nullif", value, ObjectTypes.JSON_NULL);
    }
    return types.convertType(value, type);
  }

  /** Returns a type that parses the text of each value of both types without rounding, or null. */
  private static @Nullable DataType findExactCommonType(DataType left, DataType right) {
    if (left.equals(right)) {
      return left;
    }
    if (left.kind() == TypeKind.ARRAY && right.kind() == TypeKind.ARRAY) {
      DataType element = findExactCommonType(left.getElementType(), right.getElementType());
      return element == null ? null : DataType.createArray(element);
    }
    List<DataType> pair = List.of(left, right);
    boolean isExact =
        pair.stream().allMatch(type -> type.isInteger() || type.isDecimal())
            || pair.stream().allMatch(DataType::isDateOrTimestamp)
            || (pair.contains(DataType.DOUBLE)
                && (pair.contains(DataType.SMALLINT) || pair.contains(DataType.INTEGER)));
    return isExact ? TypeCoercion.findCommonType("field", pair) : null;
  }

  private static QueryException createMismatchError(String subject, Collection<?> candidates) {
    return new QueryException(
        SqlState.DATATYPE_MISMATCH,
        "%s has the types %s, which have no exact common type; select the part before the values are combined"
            .formatted(subject, candidates));
  }
}
