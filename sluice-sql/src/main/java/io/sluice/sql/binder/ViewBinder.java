package io.sluice.sql.binder;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.catalog.View;
import io.sluice.sql.catalog.VisibleCatalog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Expands the views of one statement. Their scans are bound like any other, with the session's
 * tenant restriction, so a view shows nothing that the session could not select itself.
 */
public final class ViewBinder {
  private final BindContext context;

  /** The views whose definitions are being bound. */
  private final Set<String> activeNames = new HashSet<>();

  ViewBinder(BindContext context) {
    this.context = context;
  }

  /**
   * Returns the columns of {@code view}, or null if a session with {@code catalog} cannot read it.
   */
  public static @Nullable List<Column> describeView(VisibleCatalog catalog, View view) {
    BindContext context = new BindContext(catalog, new ParameterTable(List.of(), List.of()));
    try {
      Relation relation = context.getViews().bindView(view);
      return IntStream.range(0, relation.names().size())
          .mapToObj(index ->
              new Column(relation.names().get(index), relation.columns().get(index).type()))
          .toList();
    } catch (QueryException e) {
      if (e.getSqlState() == SqlState.QUERY_CANCELED
          || e.getSqlState() == SqlState.STATEMENT_TOO_COMPLEX) {
        throw e;
      }
      return null;
    }
  }

  Relation bindView(View view) {
    if (!activeNames.add(view.name())) {
      throw new QueryException(
          SqlState.INVALID_RECURSION, "view \"" + view.name() + "\" refers to itself");
    }
    context.getParameters().setInView(true);
    try {
      return context
          .getCatalog()
          .runInView(
              view,
              () -> new QueryBinder(new Environment(context, null, null)).bindQuery(view.query()));
    } catch (QueryException e) {
      // This drops the position, which is not one in the client's text.
      throw new QueryException(
          e.getSqlState(), "in view \"" + view.name() + "\": " + e.getMessage(), e);
    } finally {
      activeNames.remove(view.name());
      context.getParameters().setInView(!activeNames.isEmpty());
    }
  }
}
