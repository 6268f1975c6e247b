package io.sluice.sql;

/**
 * The session settings that a plan depends on.
 *
 * @param appliesRewrites false to skip every rewrite that the result does not depend on
 */
public record PlannerSettings(boolean appliesRewrites) {
  public static final String REWRITES = "sluice.optimizer_rewrites";
  public static final PlannerSettings DEFAULT = new PlannerSettings(true);

  static PlannerSettings readSettings(SessionContext session) {
    return "off".equals(session.settings().get(REWRITES)) ? new PlannerSettings(false) : DEFAULT;
  }
}
