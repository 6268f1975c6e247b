package io.sluice.sql;

import io.sluice.columnar.Column;
import io.sluice.sql.session.SessionContext;
import java.util.function.BiPredicate;

/**
 * What the optimizer may do to one statement.
 *
 * @param appliesRewrites false to skip every rewrite that the result does not depend on
 * @param derivedColumnAdmission decides whether the table with a name may get a derived column
 */
public record PlannerSettings(
    boolean appliesRewrites, BiPredicate<String, Column> derivedColumnAdmission) {
  public static final String REWRITES = "sluice.optimizer_rewrites";

  static boolean allowsRewrites(SessionContext session) {
    return !"off".equals(session.settings().get(REWRITES));
  }
}
