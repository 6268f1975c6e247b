package io.sluice.cluster;

import io.sluice.storage.catalog.Catalog;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Estimates the objects that a simulated node keeps alive, by the fields that refer to them. */
public final class LiveHeap {
  private static final int HEADER_BYTES = 12;
  private static final int FIELD_BYTES = 4;
  private static final int PATH_LENGTH = 3;
  private static final Map<Class<?>, Integer> ELEMENT_BYTES =
      Map.of(
          byte.class,
          1,
          boolean.class,
          1,
          char.class,
          2,
          short.class,
          2,
          long.class,
          8,
          double.class,
          8);

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> owner = type; isOwnClass(owner); owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers())) {
                field.setAccessible(true);
                fields.add(field);
              }
            }
          }
          return fields;
        }
      };

  /** An object, and the field of its parent that leads to it. */
  private record Reference(Object target, Field field, Reference parent) {}

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Reference> pending = new ArrayDeque<>();
  private final List<Reference> largeArrays = new ArrayList<>();
  private long byteCount;

  /**
   * Visits what {@code root} reaches, apart from the simulator, the clients, the tables and {@code
   * excludedObjects}.
   */
  public LiveHeap(Object root, Object... excludedObjects) {
    visited.addAll(List.of(excludedObjects));
    addReference(root, null, null);
    while (!pending.isEmpty()) {
      visitObject(pending.remove());
    }
  }

  int getObjectCount() {
    return visited.size();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the bytes of large arrays, by the last fields on a path to them. */
  Map<String, Long> describeLargeArrays() {
    Map<String, Long> bytesByPath = new HashMap<>();
    for (Reference array : largeArrays) {
      List<String> names = new ArrayList<>();
      for (Reference step = array; step.field() != null && names.size() < PATH_LENGTH; ) {
        names.addFirst(
            step.field().getDeclaringClass().getSimpleName() + "." + step.field().getName());
        step = step.parent();
      }
      bytesByPath.merge(String.join(">", names), measureArray(array.target()), Long::sum);
    }
    return bytesByPath;
  }

  private void visitObject(Reference reference) {
    Object target = reference.target();
    byteCount += HEADER_BYTES;
    if (target.getClass().isArray()) {
      byteCount += measureArray(target);
      if (target instanceof Object[] elements) {
        addElements(Arrays.asList(elements), reference);
      } else if (measureArray(target) >= 1 << 16) {
        largeArrays.add(reference);
      }
    } else if (target instanceof Map<?, ?> map) {
      addElements(map.keySet(), reference);
      addElements(map.values(), reference);
    } else if (target instanceof Collection<?> elements) {
      addElements(elements, reference);
    }
    for (Field field : FIELDS.get(target.getClass())) {
      byteCount += ELEMENT_BYTES.getOrDefault(field.getType(), FIELD_BYTES);
      if (!field.getType().isPrimitive()) {
        addReference(readField(field, target), field, reference);
      }
    }
  }

  private void addElements(Collection<?> elements, Reference container) {
    elements.forEach(element -> addReference(element, container.field(), container.parent()));
  }

  private void addReference(Object target, Field field, Reference parent) {
    if (target != null
        && !target.getClass().getName().startsWith("io.sluice.simulation.")
        && !(target instanceof RecordedQuery || target instanceof Catalog)
        && visited.add(target)) {
      pending.add(new Reference(target, field, parent));
    }
  }

  private static long measureArray(Object array) {
    return (long) Array.getLength(array)
        * ELEMENT_BYTES.getOrDefault(array.getClass().getComponentType(), FIELD_BYTES);
  }

  private static boolean isOwnClass(Class<?> type) {
    return type != null && type.getName().startsWith("io.sluice.");
  }

  private static Object readField(Field field, Object target) {
    try {
      return field.get(target);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read " + field, exception);
    }
  }
}
