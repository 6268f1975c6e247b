package io.sluice.sql.budget;

import io.sluice.columnar.DataType;
import io.sluice.plan.QueryPlan;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Measures the memory of finished plans, which are trees of records. */
public final class PlanSize {
  /** A record with its encoded and compiled forms; see journal/planning-budget.md. */
  private static final int RECORD_BYTES = 200;

  private static final int SCALAR_BYTES = 12;

  /** A constant is held as bytes, as Base64 and in a vector. */
  private static final int BYTES_PER_CONSTANT_BYTE = 4;

  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          return type.getRecordComponents();
        }
      };

  private final Set<QueryPlan> visitedPlans = Collections.newSetFromMap(new IdentityHashMap<>());
  private long totalBytes;

  private PlanSize() {}

  /**
   * Returns the bytes that the plans in {@code root} retain once they have run, and charges them.
   */
  public static long chargePlans(Record root) {
    PlanSize size = new PlanSize();
    size.addObject(root);
    return size.totalBytes;
  }

  private void addObject(@Nullable Object object) {
    switch (object) {
      case QueryPlan plan when !visitedPlans.add(plan) -> {}
      case Map<?, ?> map -> addObject(map.values());
      case Collection<?> elements -> {
        addBytes((long) SCALAR_BYTES * elements.size());
        elements.forEach(this::addObject);
      }
      case byte[] bytes -> addBytes((long) BYTES_PER_CONSTANT_BYTE * bytes.length);
      // A name or a path is shared in the heap, but each of its uses is encoded.
      case String text -> addBytes((long) BYTES_PER_CONSTANT_BYTE * text.length());
      // Scalar types are shared, so only their encoding repeats. An array encodes every level.
      case DataType type when type.element() == null -> addBytes(RECORD_BYTES / 4);
      case DataType type -> {
        addBytes(RECORD_BYTES);
        addObject(type.element());
      }
      case Record node -> addRecord(node);
      case null, default -> {}
    }
  }

  private void addRecord(Record node) {
    addBytes(RECORD_BYTES);
    try {
      for (RecordComponent component : COMPONENTS.get(node.getClass())) {
        addObject(component.getAccessor().invoke(node));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read the components of " + node.getClass(), e);
    }
  }

  private void addBytes(long byteCount) {
    totalBytes += byteCount;
    PlanningBudget.chargeMemory(byteCount);
  }
}
