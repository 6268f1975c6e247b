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
      values.add(normalizeValue(file.partition().get(position, Object.class)));
    }
    return new PartitionTuple(file.specId(), values);
  }

  /**
   * Returns {@code value} in the widest type to which its column can be promoted. Once the column
   * is dropped, iceberg-core returns the type with which each manifest was written.
   */
  private static @Nullable Object normalizeValue(@Nullable Object value) {
    return switch (value) {
      case CharSequence text -> text.toString();
      case Integer number -> Long.valueOf(number.longValue());
      case Float number -> Double.valueOf(number.doubleValue());
      case null, default -> value;
    };
  }
}
