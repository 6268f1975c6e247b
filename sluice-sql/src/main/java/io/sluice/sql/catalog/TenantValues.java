package io.sluice.sql.catalog;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.session.SessionContext;
import java.time.ZoneOffset;

/** Converts a session's tenant to the type of a table's tenant column. */
public final class TenantValues {
  private TenantValues() {}

  /**
   * Returns the value whose text form is exactly {@code tenant}, so that two tenants such as {@code
   * 007} and {@code 7} never match the same rows. No session setting affects the conversion.
   */
  public static Value parseTenant(DataType type, String tenant) {
    if (tenant.equals(SessionContext.UNDETERMINED_TENANT)) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a rollback has undone the assignment of sluice.tenant; SET or RESET it again");
    }
    Value value = TextParser.parseValue(type, tenant, ZoneOffset.UTC);
    String text = TextFormatter.formatValue(type, value, ZoneOffset.UTC);
    if (!(type.kind() == TypeKind.UUID ? text.equalsIgnoreCase(tenant) : text.equals(tenant))) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "sluice.tenant \"%s\" would become \"%s\" in a tenant column of type %s"
              .formatted(tenant, text, type));
    }
    return value;
  }
}
