package io.sluice.sql.binder;

import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.sql.catalog.TenantRestriction;
import io.sluice.sql.catalog.View;
import io.sluice.sql.catalog.VisibleCatalog;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Validates a change of the views against the tables. */
public final class ViewChange {
  private ViewChange() {}

  /**
   * Throws the error of the first view of {@code next} that no session could read, unless {@code
   * previous} has the same unreadable definition: a dropped table must not block other changes.
   */
  public static void checkChange(
      CatalogSettings previous, CatalogSettings next, CatalogMetadata snapshot) {
    VisibleCatalog previousCatalog = createCatalog(previous, snapshot);
    VisibleCatalog nextCatalog = createCatalog(next, snapshot);
    for (View view : new TreeMap<>(next.views()).values()) {
      if (findError(nextCatalog, view) instanceof QueryException error
          && !(previous.views().get(view.name()) instanceof View known
              && known.sql().equals(view.sql())
              && findError(previousCatalog, known) != null)) {
        throw error;
      }
    }
  }

  private static VisibleCatalog createCatalog(CatalogSettings settings, CatalogMetadata snapshot) {
    return new VisibleCatalog(
        snapshot,
        TenantRestriction.NONE,
        settings,
        List.of(VisibleCatalog.DATA_SCHEMA),
        ViewBinder::describeView);
  }

  private static @Nullable QueryException findError(VisibleCatalog catalog, View view) {
    try {
      String schema = catalog.findSchema(view);
      String name =
          schema.equals(VisibleCatalog.DATA_SCHEMA)
              ? view.name()
              : view.name().substring(schema.length() + 1);
      // The lookup fails if a table has the same name.
      var _ = catalog.findView(List.of(schema, name));
      var _ =
          new BindContext(catalog, new ParameterTable(List.of(), List.of()))
              .getViews()
              .bindView(view);
      return null;
    } catch (QueryException e) {
      if (e.getSqlState() == SqlState.QUERY_CANCELED) {
        throw e;
      }
      return e;
    } catch (StackOverflowError e) {
      return new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "in view \"" + view.name() + "\": stack depth limit exceeded",
          e);
    }
  }
}
