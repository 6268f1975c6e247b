package io.sluice.cluster.protocol;

import io.sluice.execution.operator.OperatorFactory;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A plan with its encoded and compiled forms, each derived on first use. All executions of a cached
 * statement share one instance, and a node with both roles shares it between them. Thread-safe:
 * concurrent first uses derive equal forms.
 */
public final class SharedPlan {
  /** A decoded and compiled plan takes about this many times its encoded size. */
  private static final int EXPANSION_FACTOR = 4;

  /** A plan with this many encoded bytes or nodes takes several quanta to compile. */
  private static final int LARGE_ENCODED_BYTES = 128 << 10;

  private static final int LARGE_NODE_COUNT = 200;

  private final Object key = new Object();
  private volatile @Nullable QueryPlan plan;
  private volatile byte @Nullable [] encodedPlan;
  private volatile @Nullable CompiledPlan compiledPlan;

  public SharedPlan(QueryPlan plan) {
    this.plan = plan;
  }

  SharedPlan(byte[] encodedPlan) {
    this.encodedPlan = encodedPlan;
  }

  public QueryPlan getPlan() {
    QueryPlan result = plan;
    if (result == null) {
      result = PlanCodec.decodePlan(Objects.requireNonNull(encodedPlan));
      plan = result;
    }
    return result;
  }

  public byte[] getEncodedPlan() {
    byte[] result = encodedPlan;
    if (result == null) {
      result = PlanCodec.encodePlan(Objects.requireNonNull(plan));
      encodedPlan = result;
    }
    return result;
  }

  /** Returns the memory of a plan that has been sent, or 0 if only its plan cache holds it. */
  public long estimateSentBytes() {
    byte[] encoded = encodedPlan;
    return encoded == null ? 0 : (long) EXPANSION_FACTOR * encoded.length;
  }

  /** Returns whether compiling the plan is a long step. */
  public boolean isLarge() {
    byte[] encoded = encodedPlan;
    return encoded != null
        ? encoded.length > LARGE_ENCODED_BYTES
        : getPlan().stages().stream()
                .mapToInt(stage -> stage.listNodes(PlanNode.class).size())
                .sum()
            > LARGE_NODE_COUNT;
  }

  /** Returns the compiled plan, or null if no attempt has compiled it yet. */
  public @Nullable CompiledPlan findCompiledPlan() {
    return compiledPlan;
  }

  /** Returns the compiled plan, whose final stage ends in the operator of {@code resultSink}. */
  public CompiledPlan compilePlan(OperatorFactory resultSink) {
    CompiledPlan result = compiledPlan;
    if (result == null) {
      result = CompiledPlan.compileStages(getPlan(), resultSink);
      compiledPlan = result;
    }
    return result;
  }

  /** Returns a key that identifies this plan without retaining it. */
  Object getKey() {
    return key;
  }
}
