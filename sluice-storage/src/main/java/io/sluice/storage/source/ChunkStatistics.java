package io.sluice.storage.source;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.order.ValueOrder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What is known of one column in one row group, in the table's type.
 *
 * @param min a lower bound of the non-NULL values, or NULL if unknown
 * @param max an upper bound likewise
 * @param nullCount -1 if unknown
 * @param distinctCount an estimate, or -1 if unknown
 * @param byteCount the uncompressed size in the file
 * @param needsVerification whether only a footer states the bounds and the NULL count, so that they
 *     exclude no row unless {@link VerifiedChunks} has the chunk
 */
record ChunkStatistics(
    Value min,
    Value max,
    long nullCount,
    long distinctCount,
    long byteCount,
    boolean needsVerification) {
  static final ChunkStatistics UNKNOWN = new ChunkStatistics(Values.NULL, Values.NULL, -1, -1, 0);

  ChunkStatistics(Value min, Value max, long nullCount, long distinctCount, long byteCount) {
    this(min, max, nullCount, distinctCount, byteCount, false);
  }

  ChunkStatistics withoutVerification() {
    return new ChunkStatistics(min, max, nullCount, distinctCount, byteCount);
  }

  static ChunkStatistics describeConstant(Value value, int rowCount) {
    return new ChunkStatistics(value, value, value.isNull() ? rowCount : 0, 1, 0);
  }

  boolean mayExcludeRows() {
    return !min.isNull() || !max.isNull() || nullCount >= 0;
  }

  boolean mayContainValue(DataType type, Value value) {
    // An unknown maximum is NULL, which is ordered above every value.
    return value.isNull()
        ? nullCount != 0
        : (min.isNull() || ValueOrder.compareValues(type, min, value) <= 0)
            && ValueOrder.compareValues(type, value, max) <= 0;
  }

  static ChunkStatistics measureVector(DataType type, ColumnVector vector) {
    List<Value> values =
        IntStream.range(0, vector.getRowCount())
            .mapToObj(vector::getValue)
            .filter(value -> !value.isNull())
            .sorted((left, right) -> ValueOrder.compareValues(type, left, right))
            .toList();
    return new ChunkStatistics(
        values.isEmpty() ? Values.NULL : values.getFirst(),
        values.isEmpty() ? Values.NULL : values.getLast(),
        vector.getRowCount() - values.size(),
        values.stream().distinct().count(),
        vector.getRetainedBytes());
  }
}
