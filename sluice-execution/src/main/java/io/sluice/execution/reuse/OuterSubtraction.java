package io.sluice.execution.reuse;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.storage.segment.DictionaryVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes, in bounded steps, the state of an {@link OuterAggregation} over the untouched groups of
 * a base state: that over all groups, which is cached, minus that over the touched ones.
 */
final class OuterSubtraction {
  /** Each execution copies the state, and reserves no memory for it. */
  private static final int MAX_STATE_BYTES = 64 << 10;

  private enum Phase {
    ALL_GROUPS,
    TOUCHED_GROUPS,
    DIFFERENCE
  }

  /** The base state's groups, as sources of the fragment's results. */
  interface Groups {
    Operator createSource(boolean isOnlyTouched);
  }

  private final OuterAggregation outer;
  private final Fragment inner;
  private final StateKey baseKey;
  private final long groupCount;
  private final StateCache cache;
  private final OperatorContext context;
  private Phase phase = Phase.ALL_GROUPS;
  private @Nullable StateComputation computation;
  private @Nullable PartialState total;
  private boolean hasSucceeded;

  OuterSubtraction(
      OuterAggregation outer,
      Fragment inner,
      StateKey baseKey,
      long groupCount,
      StateCache cache,
      OperatorContext context) {
    this.outer = outer;
    this.inner = inner;
    this.baseKey = baseKey;
    this.groupCount = groupCount;
    this.cache = cache;
    this.context = context;
  }

  /** Returns whether subtracting {@code touchedCount} groups costs less than adding the others. */
  boolean isCheaper(long touchedCount) {
    return 2 * touchedCount < groupCount;
  }

  /** Does one step, and returns whether the subtraction has ended. */
  boolean advance(Groups groups) {
    if (computation == null) {
      return !tryStart(groups);
    }
    if (computation.advance() != OperatorStatus.FINISHED) {
      return false;
    }
    PartialState state = computation.getState();
    close();
    if (state.getRetainedBytes() > MAX_STATE_BYTES) {
      state = PartialState.createRejection(groupCount);
    }
    if (phase == Phase.ALL_GROUPS) {
      QueryContext query = context.getQuery();
      cache.addResult(
          outer.createKey(query, baseKey),
          state,
          query.getTaskGroup().getTenant(),
          inner.collectJoinedParts(query));
    }
    return state.isRejected() || !tryContinue(state, groups);
  }

  /** After the end, returns whether the outer aggregation has got the untouched groups' state. */
  boolean hasSucceeded() {
    return hasSucceeded;
  }

  void close() {
    if (computation != null) {
      computation.close();
      computation = null;
    }
  }

  private boolean tryStart(Groups groups) {
    StateKey key = outer.createKey(context.getQuery(), baseKey);
    if (cache.findState(key) instanceof PartialState cached) {
      return !cached.isRejected() && tryContinue(cached, groups);
    }
    cache.countRequest(key.hashCode());
    startComputation(
        createReader(), List.of(), outer.createSource(context, groups.createSource(false)));
    return true;
  }

  /** Takes the result of the current phase, and returns whether another has started. */
  private boolean tryContinue(PartialState state, Groups groups) {
    return switch (phase) {
      case ALL_GROUPS -> {
        total = state;
        phase = Phase.TOUCHED_GROUPS;
        startComputation(
            createReader(), List.of(), outer.createSource(context, groups.createSource(true)));
        yield true;
      }
      case TOUCHED_GROUPS -> {
        phase = Phase.DIFFERENCE;
        yield tryStartDifference(state);
      }
      case DIFFERENCE -> {
        FastPath.SUBTRACTED_STATES.recordUse();
        outer.handOverState(context.getQuery(), state);
        hasSucceeded = true;
        yield false;
      }
    };
  }

  private boolean tryStartDifference(PartialState touched) {
    StateReader reader = createReader();
    reader.addState(touched);
    List<Batch> negatedStates = new ArrayList<>();
    while (reader.readBatch() instanceof StateBatch states) {
      Batch negated = outer.negateStates(states.rows());
      if (negated == null) {
        return false;
      }
      negatedStates.add(negated);
    }
    reader.addState(requireNonNull(total));
    startComputation(reader, negatedStates, new BatchListSource(List.of()));
    return true;
  }

  private void startComputation(StateReader states, List<Batch> otherStates, Operator rows) {
    computation =
        new StateComputation(
            outer.getStatePlan(),
            context,
            states,
            new BatchListSource(otherStates),
            rows,
            Map.of(),
            groupCount,
            cache);
  }

  /** These states have values instead of the codes of shared dictionaries. */
  private static StateReader createReader() {
    return new StateReader(Map.of(), new DictionaryVersions());
  }
}
