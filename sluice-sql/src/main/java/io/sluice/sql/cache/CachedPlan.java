package io.sluice.sql.cache;

import io.sluice.sql.ast.ExplainMode;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.binder.ParameterSource;
import io.sluice.sql.binder.SignalStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan for the statements of one shape that agree with it on some literals.
 *
 * @param pinnedLiterals the literals that a statement must repeat
 * @param estimatedBytes the memory that the plan retains
 */
public record CachedPlan<P>(
    P plan,
    ExplainMode explainMode,
    @Nullable SignalStatement signal,
    List<ParameterSource> parameterSources,
    List<Literal> pinnedLiterals,
    int estimatedBytes) {

  boolean matchesLiterals(List<Literal> literals) {
    for (Literal pinned : pinnedLiterals) {
      if (!pinned.text().equals(literals.get(pinned.index()).text())) {
        return false;
      }
    }
    return true;
  }
}
