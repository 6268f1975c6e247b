package io.sluice.execution.reuse;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads plans by reflection, so that no key can omit a component that a node gains. */
final class RecordComponents {
  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> recordClass) {
          return recordClass.getRecordComponents();
        }
      };

  private RecordComponents() {}

  static List<@Nullable Object> listValues(Record record) {
    List<@Nullable Object> values = new ArrayList<>();
    try {
      for (RecordComponent component : COMPONENTS.get(record.getClass())) {
        values.add(component.getAccessor().invoke(record));
      }
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot read a component of " + record.getClass(), exception);
    }
    return values;
  }
}
