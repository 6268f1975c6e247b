package io.sluice.execution.reuse;

import io.sluice.execution.operator.InstanceProfile;
import io.sluice.execution.operator.OperatorContext;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * What happened when an operator looked for cached results. EXPLAIN ANALYZE lists all that apply.
 */
public enum ReuseOutcome {
  HIT,
  COMPUTED,
  TOO_FEW_REQUESTS,
  TOO_FEW_ROWS,
  STATE_TOO_LARGE,
  ROWS_NOT_CACHED,
  MEMORY_SHORTAGE,
  UNMERGEABLE_CALL,
  UNSUPPORTED_INPUT,
  VOLATILE_OR_LARGE_PLAN,
  OFF,
  SWAPPED_INPUTS,
  RESTORED,
  BUDGET_EXHAUSTED;

  /** Adds this outcome to the profile of the operator that is being created or advanced. */
  public void recordOutcome(OperatorContext context) {
    if (context.getProfile() instanceof InstanceProfile profile) {
      profile.addFlags(1L << ordinal());
    }
  }

  /** Returns the names of the outcomes in the flags of an operator's profile. */
  public static String describeFlags(long flags) {
    return Arrays.stream(values())
        .filter(outcome -> (flags & (1L << outcome.ordinal())) != 0)
        .map(outcome -> outcome.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(","));
  }
}
