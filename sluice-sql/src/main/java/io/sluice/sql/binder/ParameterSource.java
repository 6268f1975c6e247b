package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.sql.ast.ExpressionNode;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Where each execution gets the value of one of a plan's parameters. */
public sealed interface ParameterSource {
  /** The statement's literal at {@code index}, parsed as {@code type}. */
  record LiteralToken(int index, DataType type) implements ParameterSource {}

  /** The array of {@code count} of the statement's literals, from {@code firstIndex} on. */
  record LiteralArray(
      int firstIndex, int count, BitSet negatedIndexes, boolean hasNull, DataType elementType)
      implements ParameterSource {}

  /** A literal in the definition of a view, parsed as {@code type}. */
  record ViewLiteral(ExpressionNode.Literal literal, DataType type) implements ParameterSource {}

  /** The client's value for the placeholder at the zero-based {@code index}. */
  record PlaceholderValue(int index, DataType type) implements ParameterSource {}

  /** The session's tenant, parsed as {@code type}. */
  record Tenant(DataType type) implements ParameterSource {}

  /**
   * A session setting.
   *
   * @param name an expression over parameters with lower indexes
   * @param optional whether an unknown name gives NULL instead of an error
   * @param changeCount the number of {@link SettingChange}s that precede it
   */
  record Setting(Expression name, boolean optional, int changeCount) implements ParameterSource {}

  /**
   * The statement's call of {@code set_config} at {@code index}, over earlier parameters.
   *
   * @param requiredName if not null, the call runs only if {@code pg_settings} has a row with this
   *     name
   */
  record SettingChange(
      int index,
      Expression name,
      Expression value,
      Expression local,
      @Nullable Expression requiredName)
      implements ParameterSource {}

  enum SessionValue implements ParameterSource {
    TRANSACTION_START,
    STATEMENT_START,
    USER,
    PROCESS_ID,
    /** The array of the names of all settings. */
    SETTING_NAMES,
    /** The array of their values, in the same order. */
    SETTING_VALUES
  }
}
