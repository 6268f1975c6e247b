package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.binder.ParameterSource.SessionValue;
import io.sluice.sql.budget.ConstantCost;
import io.sluice.sql.catalog.VisibleCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Functions of the session and of the statement's start time. They become parameters. */
final class SessionFunctions {
  private final BindContext context;
  private final ParameterTable parameters;
  private final TypeResolver types;
  private final List<String> searchPath;

  SessionFunctions(BindContext context) {
    this.context = context;
    this.parameters = context.getParameters();
    this.types = context.getTypes();
    this.searchPath = context.getCatalog().getSearchPath();
  }

  /** Returns the value of the call, or null if it is not one of these functions. */
  @Nullable Expression bindCall(String name, List<Expression> arguments) {
    return switch (name + "/" + arguments.size()) {
      case "now/0", "current_timestamp/0", "transaction_timestamp/0" ->
          bindNow(DataType.TIMESTAMPTZ);
      case "statement_timestamp/0", "clock_timestamp/0" ->
          parameters.addParameter(SessionValue.STATEMENT_START, DataType.TIMESTAMPTZ);
      case "localtimestamp/0" -> bindNow(DataType.TIMESTAMP);
      case "current_date/0" -> bindNow(DataType.DATE);
      case "localtime/0" -> bindNow(DataType.TIME);
      case "localtime/1" -> bindRoundedNow(DataType.TIME, arguments.getFirst());
      case "current_time/0" -> displayWithOffset(bindNow(DataType.TIME));
      case "current_time/1" ->
          displayWithOffset(bindRoundedNow(DataType.TIME, arguments.getFirst()));
      case "current_timestamp/1" -> bindRoundedNow(DataType.TIMESTAMPTZ, arguments.getFirst());
      case "localtimestamp/1" -> bindRoundedNow(DataType.TIMESTAMP, arguments.getFirst());
      case "extract/2", "date_part/2" ->
          bindZonedEpoch(name, arguments.getFirst(), arguments.getLast());
      case "age/1" ->
          types.resolveCall(
              "age",
              types.convertType(bindNow(DataType.DATE), DataType.TIMESTAMP),
              arguments.getFirst());
      case "current_user/0", "session_user/0", "current_role/0", "user/0" ->
          parameters.addParameter(SessionValue.USER, DataType.TEXT);
      case "pg_backend_pid/0" -> parameters.addParameter(SessionValue.PROCESS_ID, DataType.INTEGER);
      case "current_database/0", "current_catalog/0" ->
          TypeResolver.createText(VisibleCatalog.DATABASE_NAME);
      case "getdatabaseencoding/0", "pg_client_encoding/0" -> TypeResolver.createText("UTF8");
      case "current_schema/0" ->
          searchPath.isEmpty()
              ? Expressions.createNull(DataType.TEXT)
              : TypeResolver.createText(searchPath.getFirst());
      case "current_schemas/1" ->
          bindSchemas(types.requireType(arguments.getFirst(), DataType.BOOLEAN, name));
      case "version/0" ->
          types.resolveCall(
              "concat",
              TypeResolver.createText("PostgreSQL "),
              bindSetting(TypeResolver.createText("server_version"), false),
              TypeResolver.createText(" on Sluice"));
      case "current_setting/1" -> bindSetting(arguments.getFirst(), false);
      case "current_setting/2" ->
          bindSetting(
              arguments.getFirst(),
              Values.TRUE.equals(
                  parameters.readConstant(
                      types.requireType(arguments.getLast(), DataType.BOOLEAN, name))));
      case "set_config/3", SettingChanges.FILTERED_FUNCTION + "/4" ->
          parameters.addSettingChange(
              types.requireType(arguments.get(0), DataType.TEXT, "set_config"),
              types.requireType(arguments.get(1), DataType.TEXT, "set_config"),
              types.requireType(arguments.get(2), DataType.BOOLEAN, "set_config"),
              arguments.size() == 3
                  ? null
                  : types.requireType(arguments.get(3), DataType.TEXT, "set_config"));
      // Connection pools call it. No session can hold a lock, and a void result prints as "".
      case "pg_advisory_unlock_all/0" -> TypeResolver.createText("");
      default -> null;
    };
  }

  private Expression displayWithOffset(Expression time) {
    Expression offset =
        types.resolveCall("to_char", bindNow(DataType.TIMESTAMPTZ), TypeResolver.createText("OF"));
    return types
        .getDisplayForms()
        .attachForm(
            time,
            TypeKind.TIMETZ,
            value -> types.resolveCall("||", types.convertType(value, DataType.TEXT), offset));
  }

  /** Returns the epoch of a value of {@code current_time}, or null for another field or value. */
  private @Nullable Expression bindZonedEpoch(String function, Expression field, Expression time) {
    if (!time.type().equals(DataType.TIME) || !types.getDisplayForms().hasForm(time)) {
      return null;
    }
    Value fieldName = parameters.readConstant(types.requireType(field, DataType.TEXT, function));
    if (fieldName == null) {
      throw QueryException.createUnsupported("a field of current_time that is not constant");
    }
    if (fieldName.isNull() || !fieldName.toText().equalsIgnoreCase("epoch")) {
      return null;
    }
    return types.resolveCall(
        "-",
        types.resolveCall(function, field, time),
        types.resolveCall(
            function, TypeResolver.createText("timezone"), bindNow(DataType.TIMESTAMPTZ)));
  }

  private Expression bindNow(DataType type) {
    return types.convertType(
        parameters.addParameter(SessionValue.TRANSACTION_START, DataType.TIMESTAMPTZ), type);
  }

  private Expression bindRoundedNow(DataType type, Expression precision) {
    Value digitCount =
        parameters.readConstant(types.requireType(precision, DataType.INTEGER, "a precision"));
    if (digitCount == null || digitCount.isNull() || digitCount.toLong() < 0) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "precision must be a constant of at least 0");
    }
    return CastBinder.roundTimestamp(types, bindNow(type), digitCount.toLong());
  }

  private Expression bindSchemas(Expression includeImplicit) {
    return Expressions.createCall(
        FunctionNames.CASE,
        DataType.createArray(DataType.TEXT),
        includeImplicit,
        CatalogFunctions.createArray(
            DataType.TEXT, VisibleCatalog.addSystemSchema(searchPath), Value::fromText),
        PredicateBinder.negatePredicate(context.copyExpression(includeImplicit)),
        CatalogFunctions.createArray(DataType.TEXT, searchPath, Value::fromText),
        Expressions.createNull(DataType.createArray(DataType.TEXT)));
  }

  private Expression bindSetting(Expression name, boolean optional) {
    Expression text = types.requireType(name, DataType.TEXT, "current_setting");
    if (!Expressions.isRowIndependent(name) || !ConstantCost.isBounded(name)) {
      DataType type = DataType.createArray(DataType.TEXT);
      return types.findEntry(
          types.resolveCall("lower", text),
          parameters.addParameter(SessionValue.SETTING_NAMES, type),
          parameters.addParameter(SessionValue.SETTING_VALUES, type));
    }
    return parameters.addParameter(
        new ParameterSource.Setting(text, optional, parameters.getSettingChangeCount()),
        DataType.TEXT);
  }
}
