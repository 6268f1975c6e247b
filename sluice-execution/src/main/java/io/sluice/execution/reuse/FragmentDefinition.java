package io.sluice.execution.reuse;

import com.github.benmanes.caffeine.cache.Interner;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.plan.RuntimeFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a fragment computes. It is equal for the SINGLE and the PARTIAL step of a statement, and in
 * all plans that have the fragment. Thread-safe.
 */
final class FragmentDefinition {
  private static final Interner<FragmentDefinition> INTERNER = Interner.newWeakInterner();
  private static final int BYTES_PER_COMPONENT = 16;
  private static final int MAX_DESCRIPTION_LENGTH = 400;

  /** Each cached result retains its definition. */
  private static final long MAX_RETAINED_BYTES = 64 << 10;

  /** Stands for all expressions of {@link MappingLookup}, whose keys tell them apart. */
  static final FragmentDefinition MAPPINGS =
      new FragmentDefinition(new PlanNode.ValuesList(List.of(), List.of()), List.of());

  /** Stands for all columns of {@link BlockIndexLookup}. */
  static final FragmentDefinition BLOCK_INDEXES =
      new FragmentDefinition(
          new PlanNode.ValuesList(List.of(), List.of()), List.of("Block indexes"));

  private final PlanNode root;
  private final List<Object> parts;
  private final int hashCode;

  /** Null until it is needed. Threads that race compute the same value. */
  private volatile byte @Nullable [] digest;

  /** One element for each use of a parameter. */
  private final List<Integer> parameterUses = new ArrayList<>();

  private long retainedBytes;
  private boolean isVolatile;

  private FragmentDefinition(PlanNode root, List<Object> parts) {
    this.root = root;
    this.parts = parts;
    hashCode = parts.hashCode();

    visitComponents(parts, this::recordComponent);
  }

  /** Equal definitions are one instance, so that comparing keys does not compare plans. */
  static FragmentDefinition internDefinition(PlanNode.Aggregate node) {
    return INTERNER.intern(
        new FragmentDefinition(node, List.of(node.input(), node.keyIndexes(), node.calls())));
  }

  /** Returns the definition of the table of {@code node}, whatever its left input computes. */
  static FragmentDefinition internDefinition(PlanNode.Join node) {
    List<DataType> leftTypes = node.left().getOutputTypes();
    return INTERNER.intern(
        new FragmentDefinition(
            node.right(),
            List.of(
                node.type(),
                node.right(),
                // An index reads the left keys at these positions.
                node.keys(),
                node.keys().stream().map(key -> leftTypes.get(key.leftIndex())).toList(),
                node.condition() == null ? List.of() : List.of(leftTypes, node.condition()),
                node.outputIndexes().stream()
                    .map(index -> index - leftTypes.size())
                    .filter(index -> index >= 0)
                    .distinct()
                    .sorted()
                    .toList(),
                node.runtimeFilters().stream().map(RuntimeFilter::index).toList())));
  }

  byte[] getDigest() {
    byte[] known = digest;
    if (known == null) {
      known = Digests.computeDigest(List.of(Digests.BUILD_DIGEST, parts));
      digest = known;
    }
    return known;
  }

  /** Names the operator and the scanned columns. */
  String describeOperators() {
    if (equals(MAPPINGS)) {
      return "Expressions of dictionary entries";
    }
    if (equals(BLOCK_INDEXES)) {
      return "Block indexes of identifiers";
    }
    StringJoiner scans = new StringJoiner(", ");
    for (PlanNode node : OperatorTree.listNodes(root)) {
      if (node instanceof PlanNode.Scan scan) {
        scans.add(scan.tableName() + " " + scan.columns().stream().map(Column::name).toList());
      }
    }
    String operator =
        root instanceof PlanNode.Aggregate aggregate
            ? "Aggregate " + aggregate.calls().stream().map(AggregateCall::name).toList()
            : "Join table";
    String text = operator + " of " + scans;
    return text.substring(0, Math.min(text.length(), MAX_DESCRIPTION_LENGTH));
  }

  boolean isCacheable() {
    return !isVolatile && retainedBytes <= MAX_RETAINED_BYTES;
  }

  long estimateRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the parameters that have a use outside {@code predicates} of the fragment. */
  int[] listParametersOutside(List<?> predicates) {
    List<Integer> uses = new ArrayList<>(parameterUses);
    visitComponents(
        predicates,
        component -> {
          if (component instanceof Expression.Parameter parameter) {
            uses.remove(Integer.valueOf(parameter.index()));
          }
        });
    return uses.stream().mapToInt(Integer::intValue).distinct().toArray();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FragmentDefinition that && parts.equals(that.parts);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  private void recordComponent(Object component) {
    retainedBytes += BYTES_PER_COMPONENT;
    switch (component) {
      case Expression.Parameter parameter -> parameterUses.add(parameter.index());
      case Expression.Call call -> isVolatile |= Expressions.isVolatileFunction(call.name());
      case Value.Bytes(byte[] bytes) -> retainedBytes += bytes.length;
      default -> {}
    }
  }

  private static void visitComponents(@Nullable Object value, Consumer<Object> visitor) {
    if (value instanceof Iterable<?> elements) {
      elements.forEach(element -> visitComponents(element, visitor));
    } else if (value instanceof Record record) {
      visitor.accept(value);
      RecordComponents.listValues(record).forEach(component -> visitComponents(component, visitor));
    }
  }
}
