package io.sluice.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.wire.WireColumn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the operations that move values against a list of {@link Value}s, in every layout. */
class FlatVectorTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource
  void appendsMatchListModel(Layout layout) {
    FlatVector vector = layout.createVector();
    List<Value> expected = new ArrayList<>();
    for (int step = 0; step < 500; step++) {
      ColumnVector source = createSource(layout, 1 + random.nextInt(40));
      int start = random.nextInt(source.getRowCount());
      int count = random.nextInt(source.getRowCount() - start + 1);
      int[] rows = random.ints(source.getRowCount(), 0, source.getRowCount()).toArray();
      switch (random.nextInt(5)) {
        case 0 -> {
          vector.clear();
          expected.clear();
        }
        case 1, 2 -> {
          vector.appendRange(source, start, count);
          expected.addAll(listValues(source).subList(start, start + count));
        }
        default -> {
          vector.appendRows(source, rows, start, count);
          Arrays.stream(rows, start, start + count)
              .mapToObj(source::getValue)
              .forEach(expected::add);
        }
      }
      assertThat(listValues(vector)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @EnumSource
  void rangesOfWireColumnsMatchTheirRows(Layout layout) {
    for (int rowCount = 1; rowCount < 100; rowCount++) {
      assertWireRanges(createSource(layout, rowCount).flattenInto(layout.createVector()));
    }
  }

  @Test
  void wireColumnsKeepIntegersOfEveryWidth() {
    for (int bitCount = 0; bitCount <= Long.SIZE; bitCount++) {
      long base = bitCount % 2 == 0 ? Long.MIN_VALUE : random.nextInt();
      long mask = bitCount == Long.SIZE ? -1 : (1L << bitCount) - 1;
      assertWireRanges(
          new Int64Vector(
              random.longs(60 + bitCount).map(value -> base + (value & mask)).toArray()));
    }
  }

  /** The column is written twice, because each write may overwrite the bytes after it. */
  private void assertWireRanges(FlatVector source) {
    int rowCount = source.getRowCount();
    WireColumn.Writer writer = WireColumn.Writer.createForVector(source);
    byte[] data = new byte[2 * (int) writer.getEncodedBytes() + WireColumn.PADDING_BYTES];
    writer.writeColumn(data, writer.writeColumn(data, 0));
    FlatVector target = source.getLayout().createVector();
    for (int offset : List.of(0, (int) writer.getEncodedBytes())) {
      WireColumn column = new WireColumn(data, offset, rowCount, source.getLayout());
      assertThat(column.getEndOffset()).isEqualTo(offset + writer.getEncodedBytes());
      for (int startRow : List.of(0, random.nextInt(rowCount))) {
        int endRow = startRow == 0 ? rowCount : random.nextInt(startRow, rowCount + 1);
        column.readRows(startRow, endRow - startRow, target);
        assertThat(listValues(target)).isEqualTo(listValues(source).subList(startRow, endRow));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void batchesSurviveEncoding(Layout layout) {
    for (int rowCount = 1; rowCount < 100; rowCount++) {
      ColumnVector source = createSource(layout, rowCount);
      Batch batch = new Batch(rowCount, new ColumnVector[] {source, source});
      ByteBuffer buffer = ByteBuffer.allocate(BatchCodec.getEncodedBytes(batch));
      BatchCodec.encodeBatch(batch, buffer);
      Batch decoded =
          BatchCodec.decodeBatch(buffer.flip(), List.of(getType(layout), getType(layout)));
      assertThat(listValues(decoded.getColumn(1))).isEqualTo(listValues(source));
      assertThat(buffer.hasRemaining()).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource
  void arraysSurviveEncoding(Layout layout) {
    List<Value> elements = listValues(createSource(layout, 50));
    Value array = ArrayCodec.encodeArray(getType(layout), elements);
    assertThat(ArrayCodec.decodeArray(getType(layout), array)).isEqualTo(elements);
  }

  @ParameterizedTest
  @EnumSource
  void hashesDoNotDependOnEncoding(Layout layout) {
    for (int round = 0; round < 20; round++) {
      ColumnVector source = createSource(layout, 30);
      long[] hashes = new long[30];
      VectorHasher.hashRows(new Batch(30, new ColumnVector[] {source}), new int[] {0}, hashes);
      assertThat(hashes)
          .isEqualTo(listValues(source).stream().mapToLong(VectorHasher::hashValue).toArray());
    }
  }

  @Test
  void integersOfEveryRangeSurviveEncoding() {
    for (int bitCount = 0; bitCount < Long.SIZE; bitCount++) {
      long base = random.nextLong();
      Int64Vector source =
          new Int64Vector(new long[] {base, base + (1L << bitCount) - 1, base, base, base});
      Batch batch = new Batch(source.getRowCount(), new ColumnVector[] {source});
      ByteBuffer buffer = ByteBuffer.allocate(BatchCodec.getEncodedBytes(batch));

      BatchCodec.encodeBatch(batch, buffer);

      assertThat(buffer.hasRemaining()).isFalse();
      assertThat(buffer.position() < source.getUsedBytes()).isEqualTo(bitCount <= Integer.SIZE);
      assertThat(
              listValues(
                  BatchCodec.decodeBatch(buffer.flip(), List.of(DataType.BIGINT)).getColumn(0)))
          .isEqualTo(listValues(source));
    }
  }

  @Test
  void addingRowsDropsBounds() {
    Int64Vector vector = new Int64Vector(new long[] {3, 4});
    vector.setBounds(3, 4);
    assertThat(vector.getUpperBound()).isEqualTo(4);
    vector.appendLong(9);
    assertThat(vector.hasBounds()).isFalse();
  }

  private ColumnVector createSource(Layout layout, int rowCount) {
    FlatVector flat = layout.createVector();
    boolean hasNulls = random.nextBoolean();
    for (int row = 0; row < rowCount; row++) {
      flat.appendValue(hasNulls && random.nextInt(3) == 0 ? Values.NULL : createValue(layout));
    }
    if (random.nextBoolean()) {
      return flat;
    }
    DictionaryVector encoded = new DictionaryVector();
    Arrays.setAll(
        encoded.resetRows(new Dictionary(flat, false), rowCount), _ -> random.nextInt(rowCount));
    return encoded;
  }

  private Value createValue(Layout layout) {
    return switch (layout) {
      case INT64 -> Value.fromLong(random.nextLong() >> random.nextInt(Long.SIZE));
      case INT128 -> new Value.Int128(random.nextLong(), random.nextLong());
      case BYTES -> Value.fromText(Long.toString(random.nextLong()).substring(random.nextInt(10)));
    };
  }

  private static DataType getType(Layout layout) {
    return switch (layout) {
      case INT64 -> DataType.BIGINT;
      case INT128 -> DataType.UUID;
      case BYTES -> DataType.TEXT;
    };
  }

  private static List<Value> listValues(ColumnVector vector) {
    return IntStream.range(0, vector.getRowCount()).mapToObj(vector::getValue).toList();
  }
}
