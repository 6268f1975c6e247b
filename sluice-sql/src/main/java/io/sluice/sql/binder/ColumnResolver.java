package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.function.FunctionCatalog;
import io.sluice.function.string.QuotingFunctions;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FieldAccess;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.Star;
import io.sluice.sql.parser.NestingLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves column names, and the fields of structs, which are JSON objects. Each query level is
 * searched as {@link Scope#listMatches} does before the enclosing one. A name denotes a whole row
 * only if no level has such a column. A quoted alias in another case matches only if nothing else
 * does, so that it changes no statement that PostgreSQL accepts.
 */
final class ColumnResolver {
  private record WholeRow(Scope.Table table, List<Scope.Field> fields, int position) {}

  private final ExpressionBinder binder;
  private final QueryBlock block;

  ColumnResolver(ExpressionBinder binder) {
    this.binder = binder;
    this.block = binder.getBlock();
  }

  Expression resolveName(ColumnName name) {
    return resolvePath(name, true);
  }

  Expression resolveField(FieldAccess access) {
    return resolveField(access, true);
  }

  /**
   * Binds {@code node}, with {@code table} or {@code table.*} as a JSON object, also in {@code
   * array_agg}.
   */
  Expression resolveJsonArgument(ExpressionNode node) {
    if (node instanceof FunctionCall call
        && call.name().equals("array_agg")
        && call.arguments().size() == 1
        && findWholeRow(call.arguments().getFirst()) != null) {
      ExpressionNode object = new FunctionCall("to_json", call.arguments(), call.position());
      return binder.bindExpression(
          new FunctionCall(call.name(), List.of(object), call.modifiers(), call.position()));
    }
    WholeRow row = findWholeRow(node);
    if (row == null) {
      return binder.bindExpression(node);
    }
    TypeResolver types = binder.getContext().getTypes();
    List<Expression> pieces = new ArrayList<>(List.of(TypeResolver.createText("{")));
    for (Scope.Field field : row.fields()) {
      Expression value =
          types.convertType(
              types.resolveCall("to_json", resolveColumn(field, node.position())), DataType.TEXT);
      pieces.add(TypeResolver.createText(pieces.size() == 1 ? "" : ","));
      pieces.add(types.resolveCall("to_json", TypeResolver.createText(field.name())));
      pieces.add(TypeResolver.createText(":"));
      pieces.add(types.resolveCall(FunctionNames.COALESCE, value, TypeResolver.createText("null")));
    }
    pieces.add(TypeResolver.createText("}"));
    return restrictToRow(
        row, types.convertType(types.resolveCall("concat", pieces), DataType.JSON));
  }

  /**
   * Binds the argument of {@code count}; a whole row becomes a value that is NULL when the row is.
   */
  Expression resolveCountArgument(ExpressionNode node) {
    WholeRow row = findWholeRow(node);
    if (row == null) {
      return binder.bindExpression(node);
    }
    // Capturing a column assigns the aggregate to the outer query, if the row belongs to that.
    row.fields().stream().limit(1).forEach(field -> resolveColumn(field, row.position()));
    return restrictToRow(row, Expressions.TRUE);
  }

  /**
   * Returns the columns of {@code node} if it is {@code table} or {@code table.*}, otherwise null.
   */
  @Nullable List<Expression> resolveRowColumns(ExpressionNode node) {
    WholeRow row = findWholeRow(node);
    return row == null
        ? null
        : row.fields().stream().map(field -> resolveColumn(field, node.position())).toList();
  }

  /** Returns the text of {@code node} if it is a row or a whole row, otherwise null. */
  @Nullable Expression resolveRowText(ExpressionNode node) {
    TypeResolver types = binder.getContext().getTypes();
    if (node instanceof ExpressionNode.Row row) {
      return types.resolveCall(
          QuotingFunctions.FORMAT_ROW, row.fields().stream().map(binder::bindTyped).toList());
    }
    return findWholeRow(node) instanceof WholeRow row
        ? restrictToRow(
            row,
            types.resolveCall(
                QuotingFunctions.FORMAT_ROW, Objects.requireNonNull(resolveRowColumns(node))))
        : null;
  }

  /** Returns whether {@code node} is a whole row in which two columns have the same name. */
  boolean hasDuplicateNames(ExpressionNode node) {
    return findWholeRow(node) instanceof WholeRow row
        && row.fields().stream().map(Scope.Field::name).distinct().count() < row.fields().size();
  }

  boolean isWholeRow(ExpressionNode node) {
    return findWholeRow(node) != null;
  }

  private @Nullable WholeRow findWholeRow(ExpressionNode node) {
    String tableName =
        switch (node) {
          case Star star when star.qualifier().size() == 1 -> star.qualifier().getFirst();
          case ColumnName(List<String> parts, _)
              when parts.size() == 1
                  && !isColumnName(parts.getFirst(), binder.getContext()::isQuotedAlias) ->
              parts.getFirst();
          default -> null;
        };
    Scope scope = tableName == null ? null : findScope(tableName);
    Scope.Table table = scope == null || tableName == null ? null : scope.findTable(tableName);
    return scope == null || table == null || table.kind() == Scope.RowKind.SCALAR
        ? null
        : new WholeRow(table, scope.listFields(tableName), node.position());
  }

  /** Returns {@code value}, or NULL where an outer join has no match for {@code row}. */
  private Expression restrictToRow(WholeRow row, Expression value) {
    if (row.table().kind() == Scope.RowKind.ROW) {
      return value;
    }
    Scope.Field witness =
        row.fields().stream()
            .filter(field -> field.column().equals(row.table().witness()))
            .findFirst()
            .orElseThrow(() ->
                QueryException.createUnsupported(
                        "a whole-row reference to the nullable side of this outer join")
                    .withPosition(row.position()));
    return Expressions.createCall(
        FunctionNames.CASE,
        value.type(),
        Expressions.createPredicate(
            FunctionNames.IS_NOT_NULL, resolveColumn(witness, row.position())),
        value,
        Expressions.createNull(value.type()));
  }

  private Expression resolveField(FieldAccess access, boolean asText) {
    if (access.operand() instanceof FunctionCall call
        && FunctionCatalog.isSetReturning(call.name() + "." + access.name())) {
      return binder.bindExpression(
          new FunctionCall(call.name() + "." + access.name(), call.arguments(), call.position()));
    }
    Expression struct =
        switch (access.operand()) {
          case FieldAccess parent -> resolveField(parent, false);
          case ColumnName name -> resolvePath(name, false);
          case ExpressionNode other -> binder.bindExpression(other);
        };
    Expression field =
        TableFunctions.findExpandedField(binder.getContext().getTypes(), struct, access.name());
    return field != null ? field : selectFields(struct, List.of(access.name()), asText);
  }

  /** A path is {@code [[schema.]table.]column[.field]...}; the longest qualifier wins. */
  private Expression resolvePath(ColumnName name, boolean asText) {
    List<String> parts = name.parts();
    NestingLimit.EXPRESSIONS.checkDepth(parts.size(), name.position());
    for (int columnIndex = Math.min(parts.size() - 1, 2); columnIndex >= 0; columnIndex--) {
      String tableName = columnIndex == 0 ? null : parts.get(columnIndex - 1);
      if (columnIndex == 2 && !binder.getContext().getCatalog().hasSchema(parts.getFirst())) {
        continue;
      }
      if (columnIndex == 2) {
        checkSchema(parts.getFirst(), parts.get(1));
      }
      if (findColumn(tableName, parts.get(columnIndex), name) instanceof Expression column) {
        return selectFields(column, parts.subList(columnIndex + 1, parts.size()), asText);
      }
      Scope tableScope = tableName == null ? null : findScope(tableName);
      if (tableScope != null
          && tableScope.listFields(tableName) instanceof List<Scope.Field> fields
          && fields.size() == 1
          && binder.getContext().getNestedValues().isObject(fields.getFirst().column())) {
        // As in PostgreSQL, the fields of the structs that a function returns are its columns.
        return selectFields(
            resolveColumn(fields.getFirst(), name.position()),
            parts.subList(columnIndex, parts.size()),
            asText);
      }
      if (tableScope != null) {
        throw new QueryException(
            SqlState.UNDEFINED_COLUMN, "column " + String.join(".", parts) + " does not exist");
      }
    }
    if (parts.size() > 1) {
      throw createMissingTableError(parts.get(parts.size() - 2));
    }
    Scope scope = findScope(parts.getFirst());
    if (scope == null) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN, "column \"" + parts.getFirst() + "\" does not exist");
    }
    if (Objects.requireNonNull(scope.findTable(parts.getFirst())).kind() != Scope.RowKind.SCALAR) {
      throw QueryException.createUnsupported("a whole-row reference");
    }
    return resolveColumn(scope.listFields(parts.getFirst()).getFirst(), name.position());
  }

  /** Throws if {@code schemaName.tableName} may denote another table than the nearest one. */
  void checkSchema(String schemaName, String tableName) {
    List<Scope.Table> tables =
        listScopes().stream()
            .flatMap(scope -> Stream.ofNullable(scope.findTable(tableName)))
            .toList();
    String nearestSchema = tables.isEmpty() ? schemaName : tables.getFirst().schemaName();
    if (nearestSchema == null ? tables.size() > 1 : !nearestSchema.equals(schemaName)) {
      throw new QueryException(
          SqlState.UNDEFINED_TABLE,
          "the nearest table \"%s\" is %s, not in schema \"%s\"; tables with the same name need aliases"
              .formatted(
                  tableName,
                  nearestSchema == null
                      ? "an alias or a WITH query"
                      : "in schema \"" + nearestSchema + "\"",
                  schemaName));
    }
  }

  /** Returns the scopes of this query level and of the enclosing ones, the innermost first. */
  private List<Scope> listScopes() {
    List<Scope> scopes = new ArrayList<>(List.of(block.scope()));
    if (block.environment().outerScope() instanceof OuterScope outerScope) {
      outerScope.collectScopes(scopes);
    }
    return scopes;
  }

  static QueryException createMissingTableError(String tableName) {
    return new QueryException(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + tableName + "\"");
  }

  /** Returns whether the unqualified {@code name} is a column or a select item at any level. */
  private boolean isColumnName(String name, Predicate<String> exactOnly) {
    return !block.scope().listMatches(null, name, exactOnly).isEmpty()
        || block.itemAliases().hasItem(name)
        || findOuterOwner(null, name, exactOnly) != null;
  }

  /**
   * Returns whether {@code name} is an input column, a table, or anything of an enclosing query.
   */
  boolean hasMatchBesideAliases(String name) {
    Predicate<String> isAlias = binder.getContext()::isQuotedAlias;
    return !block.scope().listMatches(null, name, isAlias).isEmpty()
        || findOuterOwner(null, name, isAlias) != null
        || findScope(name) != null;
  }

  /** Resolves {@code [tableName.]name}, which is a part of {@code path}, or returns null. */
  private @Nullable Expression findColumn(
      @Nullable String tableName, String name, ColumnName path) {
    Predicate<String> exactOnly =
        (tableName == null && (hasMatchBesideAliases(name) || block.itemAliases().hasItem(name)))
            ? binder.getContext()::isQuotedAlias
            : Scope.NO_SPELLING;
    if (block.scope().findField(tableName, name, exactOnly) instanceof Scope.Field field) {
      return readColumn(field.column(), path);
    }
    if (tableName == null && block.itemAliases().hasItem(name)) {
      return block.itemAliases().bindItem(binder, name, path.position());
    }
    return (tableName == null || !block.scope().containsTable(tableName))
            && findOuterOwner(tableName, name, exactOnly) instanceof OuterScope owner
            && owner.captureName(tableName, name, exactOnly, path.position())
                instanceof ColumnReference column
        ? readColumn(column, path)
        : null;
  }

  private @Nullable OuterScope findOuterOwner(
      @Nullable String tableName, String name, Predicate<String> exactOnly) {
    OuterScope outerScope = block.environment().outerScope();
    return outerScope == null ? null : outerScope.findOwner(tableName, name, exactOnly);
  }

  /** Returns the innermost scope that has {@code tableName}, or null. */
  @Nullable Scope findScope(String tableName) {
    OuterScope outerScope = block.environment().outerScope();
    return block.scope().containsTable(tableName)
        ? block.scope()
        : outerScope == null ? null : outerScope.findScope(tableName);
  }

  /** Resolves {@code field} without its name, which its table may have more than once. */
  Expression resolveColumn(Scope.Field field, int position) {
    String tableName = Objects.requireNonNull(field.tableName());
    ColumnReference column =
        block.scope().fields().contains(field)
            ? field.column()
            : Objects.requireNonNull(block.environment().outerScope()).captureField(field);
    return readColumn(column, new ColumnName(List.of(tableName, field.name()), position));
  }

  /** Returns the value of {@code column}, which the statement writes as {@code name}. */
  Expression readColumn(ColumnReference column, ColumnName name) {
    if (binder.getClause().followsGrouping()) {
      block.grouping().recordUse(column, name);
    }
    return column;
  }

  private Expression selectFields(Expression struct, List<String> fieldNames, boolean asText) {
    Expression result = struct;
    for (int index = 0; index < fieldNames.size(); index++) {
      result =
          binder
              .getContext()
              .getNestedValues()
              .selectField(result, fieldNames.get(index), asText && index == fieldNames.size() - 1);
    }
    return result;
  }
}
