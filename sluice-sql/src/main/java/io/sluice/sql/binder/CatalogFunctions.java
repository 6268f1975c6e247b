package io.sluice.sql.binder;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.function.string.ObjectNames;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.binder.ParameterSource.SessionValue;
import io.sluice.sql.catalog.VisibleCatalog;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The system information functions that clients use with {@code pg_catalog}. A plan is valid for
 * one schema and one visibility, so each is a constant or a lookup in constant arrays.
 *
 * <p>Object identifier types compute as their OID, and are displayed as the name. A {@code regproc}
 * or {@code regrole} is only its name.
 */
final class CatalogFunctions {
  private static final Set<String> OBJECT_IDENTIFIER_TYPES =
      Set.of("regclass", "regtype", "regnamespace", "regproc", "regrole");

  private static final Set<String> REGPROC_COLUMNS =
      Set.of("typinput", "typoutput", "typreceive", "typsend");

  /** The OID of the session's user in {@code pg_roles}. */
  private static final Expression USER_OID = Expressions.createBigint(10);

  private static final Expression UNKNOWN_SIZE = Expressions.createNull(DataType.BIGINT);

  private final BindContext context;
  private final VisibleCatalog catalog;
  private final TypeResolver types;

  CatalogFunctions(BindContext context) {
    this.context = context;
    this.catalog = context.getCatalog();
    this.types = context.getTypes();
  }

  static boolean isObjectIdentifierType(String typeName) {
    return OBJECT_IDENTIFIER_TYPES.contains(typeName);
  }

  /** Returns the value of the call, or null if it is not one of these functions. */
  @Nullable Expression bindCall(String name, List<Expression> arguments) {
    if (arguments.isEmpty()) {
      return name.equals("pg_is_in_recovery")
          ? Expressions.FALSE
          : name.equals("pg_my_temp_schema") ? Expressions.createBigint(0) : null;
    }
    Expression first = arguments.getFirst();
    return switch (name) {
      case "format_type" -> formatType(first, arguments.getLast());
      case "pg_typeof" -> {
        if (!types.getDisplayForms().hasForm(first)
            && types.findAliasName(first) instanceof String alias) {
          throw QueryException.createUnsupported(
              "pg_typeof of type %s after a cast to %s".formatted(first.type(), alias));
        }
        yield displayAsName(
            Expressions.createBigint(
                types.getNameValues().isName(first)
                    ? PostgresType.NAME.getOid()
                    : PostgresType.findOid(types.getDisplayForms().getDeclaredType(first))),
            "regtype");
      }
      case "to_regclass", "to_regtype", "to_regnamespace" -> {
        String typeName = name.substring("to_".length());
        Expression objectName = types.requireType(first, DataType.TEXT, name);
        checkNameResolvable(objectName, typeName, true);
        yield displayAsName(findOid(objectName, typeName), typeName);
      }
      case "pg_get_viewdef" -> findViewDefinition(first);
      case "pg_get_userbyid" ->
          propagateNull(
              arguments, context.getParameters().addParameter(SessionValue.USER, DataType.TEXT));
      case "pg_partition_ancestors" -> Expressions.createNull(DataType.BIGINT);
      case "pg_encoding_to_char" -> propagateNull(arguments, TypeResolver.createText("UTF8"));
      case "pg_table_is_visible" -> {
        Expression oid = types.requireType(first, DataType.BIGINT, name);
        catalog.checkVisibilityKnown();
        yield returnNullUnless(
            testTableExists(oid),
            types.resolveCall(
                "any =",
                context.copyExpression(oid),
                createArray(DataType.BIGINT, catalog.listOidsOnSearchPath(), Value::fromLong)));
      }
      case "pg_type_is_visible",
          "pg_function_is_visible",
          "pg_collation_is_visible",
          "pg_statistics_obj_is_visible",
          "pg_has_role" ->
          propagateNull(arguments, Expressions.TRUE);
      case "pg_is_other_temp_schema", "pg_relation_is_publishable" -> Expressions.FALSE;
      case "has_table_privilege", "has_any_column_privilege" -> testTablePrivilege(arguments);
      case "has_column_privilege" -> testColumnPrivilege(arguments);
      case "has_schema_privilege", "has_database_privilege" -> testPrivilege(arguments);
      case "obj_description",
          "col_description",
          "shobj_description",
          "pg_get_expr",
          "pg_get_indexdef",
          "pg_get_constraintdef",
          "pg_get_ruledef",
          "pg_get_triggerdef",
          "pg_get_partkeydef",
          "pg_get_serial_sequence",
          "pg_get_statisticsobjdef_columns",
          "pg_get_function_result",
          "pg_get_function_arguments",
          "pg_tablespace_location" ->
          Expressions.createNull(DataType.TEXT);
      case "pg_table_size",
          "pg_relation_size",
          "pg_total_relation_size",
          "pg_indexes_size",
          "pg_database_size" ->
          UNKNOWN_SIZE;
      default -> null;
    };
  }

  private Expression testPrivilege(List<Expression> arguments) {
    return propagateNull(
        arguments.subList(0, arguments.size() - 1),
        types.resolveCall(
            "~*", arguments.getLast(), TypeResolver.createText("select|usage|connect")));
  }

  /** The table is the second last argument. An unknown OID gives NULL. */
  private @Nullable Expression testTablePrivilege(List<Expression> arguments) {
    return arguments.size() < 2
        ? null
        : returnNullUnless(
            testTableExists(findTableOid(arguments.get(arguments.size() - 2))),
            testPrivilege(arguments));
  }

  /** The table and the column precede the last argument. */
  private @Nullable Expression testColumnPrivilege(List<Expression> arguments) {
    return arguments.size() < 3
        ? null
        : returnNullUnless(
            new ColumnLookup(context)
                .testColumnExists(
                    findTableOid(arguments.get(arguments.size() - 3)),
                    arguments.get(arguments.size() - 2)),
            testPrivilege(arguments));
  }

  private Expression findTableOid(Expression table) {
    if (table.type().isInteger()) {
      return types.convertType(table, DataType.BIGINT);
    }
    // Tools pass the names of pg_tables without quotes and without their schema.
    Expression name = types.requireType(table, DataType.TEXT, "a privilege test");
    Map<String, Long> oids = catalog.mapStoredSpellingsToOids();
    return types.resolveCall(
        FunctionNames.COALESCE,
        requireOid(name, "regclass", false),
        types.findEntry(
            context.copyExpression(name),
            createArray(DataType.TEXT, oids.keySet(), Value::fromText),
            createArray(DataType.BIGINT, oids.values(), Value::fromLong)));
  }

  private Expression testTableExists(Expression oid) {
    return types.resolveCall(
        "any =",
        oid,
        createArray(DataType.BIGINT, catalog.mapOidsToNames("regclass").keySet(), Value::fromLong));
  }

  /** Returns {@code result}, or NULL if one of the {@code arguments} is NULL. */
  private Expression propagateNull(List<Expression> arguments, Expression result) {
    return returnNullUnless(
        Expressions.combineConjuncts(
            arguments.stream()
                .<Expression>map(argument ->
                    Expressions.createPredicate(
                        FunctionNames.IS_NOT_NULL,
                        context.copyExpression(types.resolveUntyped(argument))))
                .toList()),
        result);
  }

  private static Expression returnNullUnless(Expression condition, Expression result) {
    return Expressions.createCall(
        FunctionNames.CASE,
        result.type(),
        condition,
        result,
        Expressions.createNull(result.type()));
  }

  /** Returns whether {@code node} may be a catalog column of type regproc, which holds a name. */
  static boolean isRegprocColumn(ExpressionNode node) {
    return node instanceof ExpressionNode.ColumnName column
        && REGPROC_COLUMNS.contains(column.parts().getLast());
  }

  Expression castObjectIdentifier(Expression operand, String typeName) {
    boolean isOid = operand.type().isInteger();
    Expression value =
        types.requireType(operand, isOid ? DataType.BIGINT : DataType.TEXT, typeName);
    if (typeName.equals("regproc") || typeName.equals("regrole")) {
      types.declareAliasCast(typeName, DataType.TEXT);
      if (!isOid) {
        return value;
      }
      Expression name = findName(value, typeName);
      return typeName.equals("regproc")
          ? name
          : Expressions.createCall(
              FunctionNames.CASE,
              DataType.TEXT,
              types.resolveCall(FunctionNames.EQUAL, context.copyExpression(value), USER_OID),
              context.getParameters().addParameter(SessionValue.USER, DataType.TEXT),
              name);
    }
    if (isOid) {
      return displayAsName(value, typeName);
    }
    Expression oid = requireOid(value, typeName, true);
    // PostgreSQL's cast of a text column to regclass takes digits as a name, unlike the type's
    // input.
    return displayAsName(
        typeName.equals("regclass") && !Expressions.isRowIndependent(value)
            ? types.resolveCall(
                FunctionNames.COALESCE, findOidByName(context.copyExpression(value), typeName), oid)
            : oid,
        typeName);
  }

  private Expression displayAsName(Expression oid, String typeName) {
    return types
        .getDisplayForms()
        .attachForm(
            oid,
            TypeKind.valueOf(typeName.toUpperCase(Locale.ROOT)),
            value -> findName(value, typeName),
            name -> parseComparedName(name, typeName));
  }

  /** A type that only PostgreSQL has equals no OID. */
  private Expression parseComparedName(String name, String typeName) {
    return typeName.equals("regtype") && findConstantOid(name, typeName) == null
        ? Expressions.createBigint(-1)
        : requireOid(TypeResolver.createText(name), typeName, true);
  }

  private @Nullable Long findConstantOid(String name, String typeName) {
    return catalog.mapNamesToOids(typeName).get(ObjectNames.normalizeName(name, typeName));
  }

  private Expression findName(Expression oid, String typeName) {
    Map<Long, String> names = new LinkedHashMap<>(catalog.mapOidsToNames(typeName));
    names.put(0L, "-");
    return types.resolveCall(
        FunctionNames.COALESCE,
        types.findEntry(
            oid,
            createArray(DataType.BIGINT, names.keySet(), Value::fromLong),
            createArray(DataType.TEXT, names.values(), Value::fromText)),
        types.convertType(context.copyExpression(oid), DataType.TEXT));
  }

  /** Returns the OID of {@code name}, which must exist if it is a constant. */
  private Expression requireOid(Expression name, String typeName, boolean acceptsOid) {
    checkNameResolvable(name, typeName, acceptsOid);
    Expression oid = acceptsOid ? findOid(name, typeName) : findOidByName(name, typeName);
    Value constantName = context.getParameters().readConstant(name);
    if (constantName == null || constantName.isNull()) {
      return oid;
    }
    if (acceptsOid && isOidText(constantName.toText())) {
      return Expressions.createBigint(Long.parseLong(constantName.toText()));
    }
    Long constantOid = findConstantOid(constantName.toText(), typeName);
    if (constantOid == null) {
      throw new QueryException(
          typeName.equals("regclass") ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_OBJECT,
          "%s \"%s\" does not exist"
              .formatted(
                  typeName.equals("regclass") ? "relation" : typeName.substring("reg".length()),
                  constantName.toText()));
    }
    return Expressions.createBigint(constantOid);
  }

  /**
   * Throws if {@code name} may denote a table that is missing from its schema's list. A name that
   * is not constant is looked up in the last lists, like a row of {@code pg_class}, unless it could
   * fall through to a later schema.
   */
  private void checkNameResolvable(Expression name, String typeName, boolean acceptsOid) {
    if (!typeName.equals("regclass") || catalog.areAllSchemasListed()) {
      return;
    }
    Value constantName = context.getParameters().readConstant(name);
    if (constantName == null) {
      catalog.checkVisibilityKnown();
    } else if (!constantName.isNull()
        && !(acceptsOid && isOidText(constantName.toText()))
        && findConstantOid(constantName.toText(), typeName) == null) {
      catalog.checkSchemasListed(ObjectNames.splitName(constantName.toText()));
    }
  }

  private static boolean isOidText(String text) {
    return text.matches("\\d{1,10}");
  }

  private Expression findViewDefinition(Expression view) {
    Map<Long, String> definitions = catalog.mapOidsToDefinitions();
    return types.findEntry(
        view.type().isInteger()
            ? types.convertType(view, DataType.BIGINT)
            : castObjectIdentifier(view, "regclass"),
        createArray(DataType.BIGINT, definitions.keySet(), Value::fromLong),
        createArray(DataType.TEXT, definitions.values(), Value::fromText));
  }

  /** As in PostgreSQL, a text of digits is the OID itself. */
  private Expression findOid(Expression name, String typeName) {
    return Expressions.createCall(
        FunctionNames.CASE,
        DataType.BIGINT,
        types.resolveCall(
            "~", context.copyExpression(name), TypeResolver.createText("^[0-9]{1,10}$")),
        types.convertType(context.copyExpression(name), DataType.BIGINT),
        findOidByName(name, typeName));
  }

  private Expression findOidByName(Expression name, String typeName) {
    Map<String, Long> oids = catalog.mapNamesToOids(typeName);
    return types.findEntry(
        types.resolveCall(ObjectNames.NORMALIZE_NAME, name, TypeResolver.createText(typeName)),
        createArray(DataType.TEXT, oids.keySet(), Value::fromText),
        createArray(DataType.BIGINT, oids.values(), Value::fromLong));
  }

  private Expression formatType(Expression oid, Expression modifier) {
    return types.resolveCall(
        ObjectNames.ADD_MODIFIER,
        findName(types.requireType(oid, DataType.BIGINT, "format_type"), "regtype"),
        Expressions.createCall(
            FunctionNames.COALESCE,
            DataType.BIGINT,
            types.requireType(modifier, DataType.BIGINT, "format_type"),
            Expressions.createBigint(-1)));
  }

  static <T> Expression createArray(
      DataType elementType, Collection<T> elements, Function<T, Value> converter) {
    return new Constant(
        ArrayCodec.encodeArray(elementType, elements.stream().map(converter).toList()),
        DataType.createArray(elementType));
  }
}
