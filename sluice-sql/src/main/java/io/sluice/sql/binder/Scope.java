package io.sluice.sql.binder;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns that a FROM clause or a part of it makes visible, in the order of {@code *}. */
record Scope(List<Field> fields, Map<String, Table> tables) {
  static final Scope EMPTY = new Scope(List.of(), Map.of());

  /** Lets every spelling match without regard to case. */
  static final Predicate<String> NO_SPELLING = _ -> false;

  /** What a table's name means as a value. */
  enum RowKind {
    /** The only column of a function's result. */
    SCALAR,
    /** A row of all columns. */
    ROW,
    /** A row that an outer join may replace with NULL, which its columns do not show. */
    NULLABLE_ROW
  }

  /**
   * A visible table.
   *
   * @param witness for a NULLABLE_ROW, a column that is NULL exactly when the row is, if one is
   *     known
   * @param schemaName null unless this is a stored table or a view without an alias
   */
  record Table(RowKind kind, @Nullable ColumnReference witness, @Nullable String schemaName) {}

  /**
   * A visible column.
   *
   * @param tableName null for the merged column of a USING clause
   * @param qualifiedOnly whether a merged column hides this one from unqualified names
   */
  record Field(
      @Nullable String tableName, String name, ColumnReference column, boolean qualifiedOnly) {}

  static Scope createForTable(
      @Nullable String tableName, List<String> names, List<ColumnReference> columns) {
    List<Field> fields = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      fields.add(new Field(tableName, names.get(index), columns.get(index), false));
    }
    return new Scope(
        fields,
        tableName == null ? Map.of() : Map.of(tableName, new Table(RowKind.ROW, null, null)));
  }

  /**
   * Returns the key in {@link #tables} of the table that {@code name} denotes, or null. Only the
   * name of a stored table or a view may differ in case: the statement itself spells an alias.
   */
  @Nullable String findTableName(String name) {
    if (tables.containsKey(name)) {
      return name;
    }
    List<String> storedNames =
        tables.entrySet().stream()
            .filter(table -> table.getValue().schemaName != null)
            .map(Map.Entry::getKey)
            .toList();
    List<String> matches = Identifiers.listMatches(name, storedNames, Function.identity());
    if (matches.size() > 1) {
      throw new QueryException(
          SqlState.AMBIGUOUS_ALIAS, "table reference \"" + name + "\" is ambiguous");
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  @Nullable Table findTable(String name) {
    return findTableName(name) instanceof String key ? tables.get(key) : null;
  }

  boolean containsTable(String name) {
    return findTableName(name) != null;
  }

  /** Returns this scope with its tables of kind ROW changed to {@code kind}. */
  Scope withRowKind(RowKind kind, @Nullable ColumnReference witness) {
    Map<String, Table> changed = new HashMap<>(tables);
    changed.replaceAll((_, current) ->
        current.kind == RowKind.ROW ? new Table(kind, witness, current.schemaName) : current);
    return new Scope(fields, changed);
  }

  Scope withSchema(String schemaName) {
    Map<String, Table> changed = new HashMap<>(tables);
    changed.replaceAll((_, current) -> new Table(current.kind, current.witness, schemaName));
    return new Scope(fields, changed);
  }

  Scope appendScope(Scope other) {
    Map<String, Table> names = new HashMap<>(tables);
    for (String name : other.tables.keySet()) {
      if (names.put(name, other.tables.get(name)) != null) {
        throw new QueryException(
            SqlState.DUPLICATE_ALIAS, "table name \"" + name + "\" specified more than once");
      }
    }
    return new Scope(Stream.concat(fields.stream(), other.fields.stream()).toList(), names);
  }

  /** Returns the fields of {@code tableName.*}, or of {@code *} if {@code tableName} is null. */
  List<Field> listFields(@Nullable String tableName) {
    if (tableName == null) {
      return fields.stream().filter(field -> !field.qualifiedOnly).toList();
    }
    return findTableName(tableName) instanceof String key
        ? fields.stream().filter(field -> key.equals(field.tableName)).toList()
        : List.of();
  }

  /**
   * Returns the fields that {@code [tableName.]name} denotes; several make it ambiguous.
   *
   * @param exactOnly selects the spellings that do not match without regard to case
   */
  List<Field> listMatches(@Nullable String tableName, String name, Predicate<String> exactOnly) {
    return Identifiers.listMatches(name, listFields(tableName), Field::name).stream()
        .filter(field -> field.name.equals(name) || !exactOnly.test(field.name))
        .toList();
  }

  /** Returns the only one of {@link #listMatches}, or null if there is none. */
  @Nullable Field findField(@Nullable String tableName, String name, Predicate<String> exactOnly) {
    List<Field> matches = listMatches(tableName, name, exactOnly);
    if (matches.size() > 1) {
      throw createAmbiguityError(name);
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  static QueryException createAmbiguityError(String name) {
    return new QueryException(
        SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
  }
}
