package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Cuts rows into segments and batches of random sizes, with a random encoding per segment. */
final class RandomEncoder {
  private RandomEncoder() {}

  static List<Batch> encodeRows(
      List<DataType> types, List<List<Value>> rows, RandomGenerator random) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < rows.size(); ) {
      int end = Math.min(rows.size(), start + 1 + random.nextInt(Math.max(rows.size() / 2, 5000)));
      List<ColumnVector> segment = new ArrayList<>();
      for (int column = 0; column < types.size(); column++) {
        segment.add(encodeColumn(types.get(column), rows.subList(start, end), column, random));
      }
      for (int offset = 0; offset < end - start; ) {
        int maxCount = random.nextInt(4) == 0 ? 1 + random.nextInt(100) : Batch.MAX_ROW_COUNT;
        int count = Math.min(end - start - offset, maxCount);
        ColumnVector[] columns = new ColumnVector[types.size()];
        for (int column = 0; column < columns.length; column++) {
          columns[column] = sliceVector(segment.get(column), offset, count, random);
        }
        batches.add(new Batch(count, columns));
        offset += count;
      }
      start = end;
    }
    return batches;
  }

  private static ColumnVector encodeColumn(
      DataType type, List<List<Value>> rows, int column, RandomGenerator random) {
    FlatVector values = type.createVector();
    if (random.nextInt(3) == 0) {
      rows.forEach(row -> values.appendValue(row.get(column)));
      return values;
    }
    boolean distinct = random.nextInt(4) > 0;
    Map<Value, Integer> codesByValue = new HashMap<>();
    int[] codes = new int[rows.size()];
    for (int row = 0; row < codes.length; row++) {
      Value value = rows.get(row).get(column);
      if (!codesByValue.containsKey(value) || (!distinct && random.nextInt(10) == 0)) {
        codesByValue.put(value, values.getRowCount());
        values.appendValue(value);
      }
      codes[row] = codesByValue.get(value);
    }
    DictionaryVector encoded = new DictionaryVector();
    int[] target = encoded.resetRows(new Dictionary(values, distinct), codes.length);
    System.arraycopy(codes, 0, target, 0, codes.length);
    return encoded;
  }

  private static ColumnVector sliceVector(
      ColumnVector source, int offset, int count, RandomGenerator random) {
    if (source instanceof DictionaryVector encoded) {
      DictionaryVector slice = new DictionaryVector();
      int[] codes = slice.resetRows(encoded.getDictionary(), count);
      System.arraycopy(encoded.getCodes(), offset, codes, 0, count);
      var statistics = Arrays.stream(codes, 0, count).summaryStatistics();
      slice.setCodeBounds(statistics.getMin(), statistics.getMax());
      return slice;
    }
    FlatVector slice = source.getLayout().createVector();
    slice.appendRange(source, offset, count);
    if (slice instanceof Int64Vector longs) {
      if (random.nextBoolean()) {
        var statistics = Arrays.stream(longs.getValues(), 0, count).summaryStatistics();
        longs.setBounds(statistics.getMin(), statistics.getMax());
      }
      // The value of a NULL row is unspecified.
      for (int row = 0; row < count; row++) {
        longs.getValues()[row] = longs.isNull(row) ? random.nextLong() : longs.getLong(row);
      }
    }
    return slice;
  }
}
