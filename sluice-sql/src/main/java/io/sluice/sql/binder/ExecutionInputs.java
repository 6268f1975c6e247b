package io.sluice.sql.binder;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.ParsingMemory;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.text.TextParser;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.plan.Expression;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.catalog.CatalogRows;
import io.sluice.sql.catalog.TenantValues;
import io.sluice.sql.session.SessionContext;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What differs between the executions of one plan.
 *
 * @param literals the number and string tokens of the statement, in order
 * @param placeholders the values of {@code $1..$n}
 * @param nowMicros the start of the statement, in microseconds since 1970
 */
public record ExecutionInputs(
    List<Literal> literals, List<Value> placeholders, SessionContext session, long nowMicros) {

  /** Returns the values of a plan's parameters, given their {@code sources}. */
  public List<Value> evaluateParameters(List<ParameterSource> sources) {
    List<Value> values = new ArrayList<>(sources.size());
    Map<String, String> changedSettings = new HashMap<>(0);
    for (ParameterSource source : sources) {
      values.add(evaluateSource(source, values, changedSettings));
    }
    return values;
  }

  private Value evaluateSource(
      ParameterSource source, List<Value> earlierValues, Map<String, String> changedSettings) {
    return switch (source) {
      case ParameterSource.LiteralToken(int index, DataType type) ->
          parseLiteral(literals.get(index), type);
      case ParameterSource.LiteralArray array -> parseArray(array);
      case ParameterSource.ViewLiteral(Literal literal, DataType type) ->
          parseLiteral(literal, type);
      case ParameterSource.PlaceholderValue(int index, _) -> placeholders.get(index);
      case ParameterSource.Tenant(DataType type) ->
          TenantValues.parseTenant(type, Objects.requireNonNull(session.tenant()));
      case ParameterSource.SessionValue.STATEMENT_START -> Value.fromLong(nowMicros);
      case ParameterSource.SessionValue.TRANSACTION_START ->
          Value.fromLong(getTransactionStartMicros());
      case ParameterSource.SessionValue.USER -> Value.fromText(session.user());
      case ParameterSource.SessionValue.PROCESS_ID -> Value.fromLong(session.processId());

      case ParameterSource.SessionValue.SETTING_NAMES -> encodeTexts(session.settings().keySet());
      case ParameterSource.SessionValue.SETTING_VALUES -> encodeTexts(session.settings().values());
      case ParameterSource.Setting(Expression name, boolean optional, _) ->
          readSetting(evaluateExpression(name, earlierValues), optional, changedSettings);
      case ParameterSource.SettingChange change ->
          changeSetting(change, earlierValues, changedSettings);
    };
  }

  private long getTransactionStartMicros() {
    return session.statement().getTransactionStartMicros(nowMicros);
  }

  private Value evaluateExpression(Expression expression, List<Value> earlierValues) {
    return ConstantEvaluator.evaluate(expression, earlierValues, session.formatSettings());
  }

  private Value changeSetting(
      ParameterSource.SettingChange change,
      List<Value> earlierValues,
      Map<String, String> changedSettings) {
    if (change.requiredName() != null
        && !hasSettingRow(evaluateExpression(change.requiredName(), earlierValues))) {
      return Values.NULL;
    }
    Value name = evaluateExpression(change.name(), earlierValues);
    if (name.isNull()) {
      throw new QueryException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    String key = name.toText().toLowerCase(Locale.ROOT);
    Value value = evaluateExpression(change.value(), earlierValues);
    boolean isLocal = Values.TRUE.equals(evaluateExpression(change.local(), earlierValues));
    String newValue =
        session.statement().stageSetting(key, value.isNull() ? null : value.toText(), isLocal);
    changedSettings.put(key, newValue);
    return Value.fromText(newValue);
  }

  private boolean hasSettingRow(Value name) {
    return !name.isNull()
        && session.settings().keySet().stream()
            .map(CatalogRows::formatSettingName)
            .anyMatch(name.toText()::equals);
  }

  private Value parseArray(ParameterSource.LiteralArray array) {
    List<Value> elements = new ArrayList<>(array.count());
    for (int index = 0; index < array.count(); index++) {
      Value element = parseLiteral(literals.get(array.firstIndex() + index), array.elementType());
      elements.add(array.negatedIndexes().get(index) ? Value.fromLong(-element.toLong()) : element);
    }
    if (array.hasNull()) {
      elements.add(Values.NULL);
    }
    return ArrayCodec.encodeArray(array.elementType(), elements);
  }

  private Value parseLiteral(Literal literal, DataType type) {
    // Charges add up, and planning parses each literal twice, one time after the other.
    PlanningBudget.chargeMemory(ParsingMemory.estimateBytes(type, literal.text()) / 2);
    try {
      return TextParser.parseValue(type, literal.text(), session.timeZone());
    } catch (QueryException e) {
      String resolved = resolveRelativeTime(literal.text());
      if (resolved == null || e.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw e.withPosition(literal.position());
      }
      return TextParser.parseValue(type, resolved, session.timeZone());
    }
  }

  /**
   * Returns the text of a date or time that is relative to the start of the transaction, or null.
   */
  private @Nullable String resolveRelativeTime(String text) {
    long localTime =
        new ZoneConverter(session.timeZone()).convertToLocal(getTransactionStartMicros());
    LocalDate today = LocalDate.ofEpochDay(Math.floorDiv(localTime, Dates.MICROS_PER_DAY));
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "now" ->
          TextFormatter.formatValue(
              DataType.TIMESTAMPTZ,
              Value.fromLong(getTransactionStartMicros()),
              session.timeZone());
      case "yesterday" -> today.minusDays(1).toString();
      case "today" -> today.toString();
      case "tomorrow" -> today.plusDays(1).toString();
      default -> null;
    };
  }

  private Value readSetting(Value name, boolean optional, Map<String, String> changedSettings) {
    if (name.isNull()) {
      return name;
    }
    String key = name.toText().toLowerCase(Locale.ROOT);
    String value = changedSettings.getOrDefault(key, session.settings().get(key));
    if (value == null && !optional) {
      throw new QueryException(
          SqlState.UNDEFINED_OBJECT,
          "unrecognized configuration parameter \"" + name.toText() + "\"");
    }
    return value == null ? Values.NULL : Value.fromText(value);
  }

  private static Value encodeTexts(Collection<String> texts) {
    return ArrayCodec.encodeArray(DataType.TEXT, texts.stream().map(Value::fromText).toList());
  }
}
