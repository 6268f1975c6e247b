package io.sluice.sql.catalog;

import io.sluice.sql.session.SessionContext;

/** How much of the data a session may see. */
public enum TenantRestriction {
  NONE,
  /** One tenant's rows of the tables with a tenant column, and the shared tables. */
  ROWS,
  /** Like {@link #ROWS}, but no error reveals that another table exists. */
  ROWS_AND_TABLES;

  public static TenantRestriction findRestriction(SessionContext session) {
    return session.tenantBound() ? ROWS_AND_TABLES : session.tenant() != null ? ROWS : NONE;
  }
}
