package io.sluice.storage.iceberg;

import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.jspecify.annotations.Nullable;

/** One partition of one partition specification. */
record PartitionTuple(int specId, List<@Nullable Object> values) {
  static PartitionTuple describeFile(ContentFile<?> file) {
    List<@Nullable Object> values = new ArrayList<>(file.partition().size());
    for (int position = 0; position < file.partition().size(); position++) {
      Object value = file.partition().get(position, Object.class);
      values.add(value instanceof CharSequence text ? text.toString() : value);
    }
    return new PartitionTuple(file.specId(), values);
  }
}
