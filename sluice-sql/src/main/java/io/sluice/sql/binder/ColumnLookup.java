package io.sluice.sql.binder;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Looks up the column that the arguments of a catalog function denote. */
final class ColumnLookup {
  private final BindContext context;
  private final TypeResolver types;
  private final Map<Long, List<Column>> columnsByOid;

  ColumnLookup(BindContext context) {
    this.context = context;
    this.types = context.getTypes();
    this.columnsByOid = context.getCatalog().mapOidsToColumns();
  }

  /**
   * Tests whether the table {@code oid} has {@code column}, which is a name or an {@code attnum}. A
   * constant name that a constant table lacks is error 42703. If both are computed, any name counts
   * as existing, since the plan would have to hold the names of all columns of all tables.
   */
  Expression testColumnExists(Expression oid, Expression column) {
    return column.type().isInteger()
        ? testNumberExists(oid, column)
        : testNameExists(oid, types.requireType(column, DataType.TEXT, "a privilege test"));
  }

  private Expression testNumberExists(Expression oid, Expression number) {
    Expression columnCount =
        types.findEntry(
            oid,
            CatalogFunctions.createArray(DataType.BIGINT, columnsByOid.keySet(), Value::fromLong),
            CatalogFunctions.createArray(
                DataType.BIGINT, columnsByOid.values(), columns -> Value.fromLong(columns.size())));
    return Expressions.createPredicate(
        FunctionNames.AND,
        types.resolveCall(FunctionNames.GREATER, number, TypeResolver.createInteger(0)),
        types.resolveCall(
            FunctionNames.LESS_OR_EQUAL, context.copyExpression(number), columnCount));
  }

  private Expression testNameExists(Expression oid, Expression name) {
    Value constantOid = context.getParameters().readConstant(oid);
    Value constantName = context.getParameters().readConstant(name);
    if (constantOid == null && (constantName == null || constantName.isNull())) {
      return testNumberExists(oid, TypeResolver.createInteger(1));
    }
    List<String> entries = new ArrayList<>();
    columnsByOid.forEach((tableOid, columns) -> {
      if (constantOid != null && !constantOid.equals(Value.fromLong(tableOid))) {
        return;
      }
      Set<String> names = listNames(columns);
      if (constantName != null && !constantName.isNull()) {
        names.retainAll(Set.of(constantName.toText()));
        if (constantOid != null && names.isEmpty()) {
          throw new QueryException(
              SqlState.UNDEFINED_COLUMN,
              "column \"%s\" of relation \"%s\" does not exist"
                  .formatted(
                      constantName.toText(),
                      context.getCatalog().mapOidsToNames("regclass").get(tableOid)));
        }
      }
      names.forEach(each -> entries.add(tableOid + "." + each));
    });
    Expression prefix =
        types.resolveCall(
            "||", types.convertType(oid, DataType.TEXT), TypeResolver.createText("."));
    return types.resolveCall(
        "any =",
        types.resolveCall("||", prefix, name),
        CatalogFunctions.createArray(DataType.TEXT, entries, Value::fromText));
  }

  /** Returns the names that denote one of {@code columns} in a statement. */
  private static Set<String> listNames(List<Column> columns) {
    Map<String, Column> columnsByName = new LinkedHashMap<>();
    columns.forEach(column -> columnsByName.put(column.name(), column));
    return Identifiers.addFoldedNames(columnsByName).keySet();
  }
}
