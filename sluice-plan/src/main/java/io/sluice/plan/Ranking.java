package io.sluice.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first sort key and the limit of a top-N of groups, in terms of their partial states.
 *
 * @param stateIndexes the columns of that key: for {@link Kind#TOTAL} a count, or the value count,
 *     lowest word and carries of an exact sum; otherwise one column of signed 64-bit values
 */
public record Ranking(
    Kind kind,
    List<Integer> stateIndexes,
    boolean nullsFirst,
    @Nullable Expression offset,
    Expression limit) {
  /** Which groups come first. */
  public enum Kind {
    /** Those with the greatest total of their states. */
    TOTAL,
    /** Those with the greatest state, of a maximum or of a grouping key. */
    GREATEST,
    /** Those with the least state, of a minimum or of a grouping key. */
    LEAST
  }
}
