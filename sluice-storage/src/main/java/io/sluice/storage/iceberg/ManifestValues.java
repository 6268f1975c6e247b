package io.sluice.storage.iceberg;

import io.sluice.columnar.Value;
import io.sluice.storage.source.FileDefect.ValueRange;
import io.sluice.storage.source.FileOverlay;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Interns the partition values and bounds of one manifest's entries, and reports their memory. Not
 * thread-safe.
 */
final class ManifestValues {
  private static final int OBJECT_BYTES = 16;
  private static final int LIST_ELEMENT_BYTES = 4;
  private static final int MAP_ENTRY_BYTES = 16;

  /** A file's descriptor and the message to a worker each have its serialized partition values. */
  private static final int SERIALIZED_COPY_COUNT = 2;

  /** A field id, a tag and a word, or else the length of a text. */
  private static final int SERIALIZED_VALUE_BYTES = 13;

  private final Map<Object, Object> instances = new HashMap<>();
  private final LongConsumer growthListener;
  private long byteCount;

  /** {@code growthListener} receives each growth in bytes, and may refuse it. */
  ManifestValues(LongConsumer growthListener) {
    this.growthListener = growthListener;
  }

  long getByteCount() {
    return byteCount;
  }

  PartitionTuple internPartition(PartitionTuple partition) {
    if (instances.get(partition) instanceof PartitionTuple known) {
      return known;
    }
    List<@Nullable Object> values = new ArrayList<>(partition.values().size());
    partition.values().forEach(value -> values.add(value == null ? null : internValue(value)));
    return internObject(
        new PartitionTuple(partition.specId(), values),
        3L * OBJECT_BYTES + (long) LIST_ELEMENT_BYTES * values.size());
  }

  FileOverlay createOverlay(Map<Integer, Value> partitionValues) {
    Map<Integer, Value> values = new HashMap<>(partitionValues);
    values.replaceAll((_, value) -> internValue(value));
    addBytes(OBJECT_BYTES + estimateMapBytes(values));
    return new FileOverlay(Map.copyOf(values), List.of());
  }

  Map<Integer, ValueRange> internRanges(Map<Integer, ValueRange> ranges) {
    Map<Integer, ValueRange> shared = new HashMap<>(ranges);
    shared.replaceAll((_, range) ->
        internObject(
            new ValueRange(internValue(range.min()), internValue(range.max())), OBJECT_BYTES));
    return internObject(Map.copyOf(shared), estimateMapBytes(shared));
  }

  /** Reports the serialized copies of one data file's {@code overlay}. */
  void addSerializedOverlay(FileOverlay overlay) {
    long serializedBytes = 0;
    for (Value value : overlay.partitionValues().values()) {
      serializedBytes +=
          SERIALIZED_VALUE_BYTES + (value instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0);
    }
    addBytes(SERIALIZED_COPY_COUNT * serializedBytes);
  }

  private <T> T internValue(T value) {
    return internObject(
        value,
        switch (value) {
          case Value.Bytes(byte[] bytes) -> 2L * OBJECT_BYTES + bytes.length;
          case String text -> 3L * OBJECT_BYTES + text.length();
          case ByteBuffer bytes -> 4L * OBJECT_BYTES + bytes.capacity();
          case Value.Int64 _, Integer _, Long _ -> OBJECT_BYTES;
          default -> 2L * OBJECT_BYTES;
        });
  }

  @SuppressWarnings("unchecked") // Each instance equals its key, and is used as that key's type.
  private <T> T internObject(T object, long objectBytes) {
    Object known = instances.putIfAbsent(object, object);
    if (known != null) {
      return (T) known;
    }
    addBytes(objectBytes);
    return object;
  }

  private static long estimateMapBytes(Map<?, ?> map) {
    // A map of one entry has no array.
    return (map.size() > 1 ? 2L * OBJECT_BYTES : 0) + (long) MAP_ENTRY_BYTES * map.size();
  }

  private void addBytes(long growthBytes) {
    if (growthBytes > 0) {
      byteCount += growthBytes;
      growthListener.accept(growthBytes);
    }
  }
}
