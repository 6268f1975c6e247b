package io.sluice.sql.binder;

import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.sql.catalog.TenantRestriction;
import io.sluice.sql.catalog.View;
import io.sluice.sql.catalog.VisibleCatalog;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change of the views, which is validated against the tables one view at a time. */
public record ViewChange(CatalogSettings previous, CatalogSettings next) {
  /** Returns the views that the change may have made unreadable, the changed ones first. */
  public List<View> listAffectedViews() {
    if (previous.views().size() == next.views().size()
        && next.views().values().stream().allMatch(this::isUnchanged)) {
      return List.of();
    }
    return next.views().values().stream()
        .sorted(Comparator.comparing(this::isUnchanged).thenComparing(View::name))
        .toList();
  }

  /**
   * Returns why no session could read {@code view}, or null. A view that is unchanged and was
   * unreadable before has no error: a dropped table must not block other changes.
   *
   * @param wasRefused whether this change has been refused before. An unavailable table then
   *     excuses no view, since its error may hide the reason, unless the change only adds views and
   *     the view still has that kind of error.
   */
  public @Nullable QueryException findNewError(
      View view, CatalogMetadata snapshot, boolean wasRefused) {
    QueryException error = findError(createCatalog(next, snapshot), view);
    return error != null
            && isUnchanged(view)
            && findError(createCatalog(previous, snapshot), view)
                instanceof QueryException previousError
            && !(wasRefused
                && isUnavailability(previousError)
                && !(isOnlyAddition() && isUnavailability(error)))
        ? null
        : error;
  }

  private static boolean isUnavailability(QueryException error) {
    return error.getSqlState().isRetryable() || error.getSqlState() == SqlState.IO_ERROR;
  }

  private boolean isOnlyAddition() {
    return next.views().values().stream().filter(this::isUnchanged).count()
        == previous.views().size();
  }

  private boolean isUnchanged(View view) {
    return previous.views().get(view.name()) instanceof View known
        && known.sql().equals(view.sql());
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
      // The scheduler repeats a task that has exceeded its first time limit.
      if (Set.of(SqlState.QUERY_CANCELED, SqlState.STATEMENT_TOO_COMPLEX, SqlState.OUT_OF_MEMORY)
          .contains(e.getSqlState())) {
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
