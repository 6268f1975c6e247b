package io.sluice.storage.segment;

import static io.sluice.storage.segment.EncodedColumn.BLOCK_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.store.UnlimitedBudget;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares encoded columns, also serialized ones, with the values that they hold. */
class ColumnPropertyTest {
  private static final int[] ROW_COUNTS = {1, 77, BLOCK_ROW_COUNT, 2 * BLOCK_ROW_COUNT + 301};

  @SuppressWarnings("ImmutableEnumChecker")
  enum Content {
    NARROW_INTEGERS(
        DataType.BIGINT, 1.3, (random, _) -> Value.fromLong(random.nextInt(1000) - 500)),
    MILLISECONDS(
        DataType.BIGINT,
        3.8,
        (random, row) -> Value.fromLong(1000 * (row * 2_000_000L + random.nextInt(2_000_000)))),
    WIDE_INTEGERS(
        DataType.BIGINT,
        5.1,
        (random, _) -> Value.fromLong(random.nextLong(1L << 40) - (1L << 39))),
    ALL_INTEGERS(
        DataType.BIGINT,
        8.1,
        (random, row) -> Value.fromLong(row < 2 ? Long.MAX_VALUE + row : random.nextLong())),
    DOUBLE_BITS(DataType.DOUBLE, 8.1, (random, _) -> Value.fromLong(random.nextLong())),
    UUIDS(
        DataType.UUID, 16.2, (random, _) -> new Value.Int128(random.nextLong(), random.nextLong())),
    SEQUENTIAL_UUIDS(DataType.UUID, 0.8, (_, row) -> new Value.Int128(-7, row - 100L)),
    FEW_STRINGS(DataType.TEXT, 0.6, (random, _) -> Value.fromText("value " + random.nextInt(12))),
    CLUSTERED_STRINGS(
        DataType.TEXT,
        3.5,
        (random, row) -> Value.fromText(row < 9 ? "" : "visit " + (row / 8 + random.nextInt(5)))),
    CLUSTERED_INTEGERS(
        DataType.BIGINT,
        2,
        (random, row) -> Value.fromLong((row / 8 + random.nextLong(5)) * 0x9E3779B97F4A7C15L)),
    REPEATED_UUIDS(
        DataType.UUID,
        2.5,
        (random, _) -> new Value.Int128(random.nextInt(30), random.nextInt(30))),
    IDENTIFIERS(
        DataType.TEXT,
        13,
        (random, _) -> Value.fromText("txn_" + Long.toHexString(random.nextLong()))),
    MESSAGES(
        DataType.TEXT,
        17,
        (random, row) ->
            Value.fromText(
                row % 90 == 0
                    ? ""
                    : "Die Anfrage für Konto " + random.nextInt(100_000_000) + " wurde abgelehnt")),
    RARE_LONG_MESSAGES(
        DataType.TEXT,
        5,
        (random, _) ->
            random.nextInt(10) > 0
                ? Values.NULL
                : Value.fromText("at handleRequest; ".repeat(9) + random.nextInt())),
    RANDOM_BYTES(DataType.BYTEA, 22, (random, _) -> generateBytes(random, random.nextInt(40), 256)),
    /**
     * Has the bytes of the escape code and of a symbol's padding, and strings of several pieces.
     */
    EXTREME_BYTES(
        DataType.BYTEA,
        28,
        (random, row) ->
            generateBytes(
                random,
                row % 500 == 0 ? 9000 : row % 200 == 1 ? 1 : 12 + random.nextInt(60),
                row % 50 == 3 ? 256 : 3));

    private final DataType type;
    private final double maxBytesPerRow;
    private final BiFunction<Random, Integer, Value> generator;

    Content(DataType type, double maxBytesPerRow, BiFunction<Random, Integer, Value> generator) {
      this.type = type;
      this.maxBytesPerRow = maxBytesPerRow;
      this.generator = generator;
    }
  }

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource(Content.class)
  void readsAndFiltersAnyRangeFromItsBytes(Content content) {
    for (int rowCount : ROW_COUNTS) {
      for (double nullShare : new double[] {0, 0.02, 0.9, 1}) {
        FlatVector values = generateValues(content, rowCount, nullShare);
        EncodedColumn column = encodeValues(content, values);
        Interval allRows = new Interval(0, rowCount);
        assertReadsRows(content.type, column, values, allRows);

        ByteBuffer input = serializeColumn(column);
        FlatVector appended = content.type.createVector();
        appended.appendNull();
        SegmentCodec.decodeColumn(input, content.type, rowCount, allRows, null)
            .appendValues(rowCount, appended);
        assertThat(listValues(appended).subList(1, rowCount + 1)).isEqualTo(listValues(values));
        assertThat(input.remaining()).isZero();

        int start = random.nextInt(rowCount);
        Interval rows = new Interval(start, random.nextInt(start, rowCount) + 1);
        assertReadsRows(content.type, wrapRows(content.type, column, rowCount, rows), values, rows);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Content.class)
  void compressesValues(Content content) {
    int rowCount = 8 * BLOCK_ROW_COUNT;
    EncodedColumn column = encodeValues(content, generateValues(content, rowCount, 0));

    assertThat((double) column.getRetainedBytes() / rowCount).isLessThan(content.maxBytesPerRow);
    assertThat((long) serializeColumn(column).remaining()).isLessThan(column.getRetainedBytes());
  }

  /** The rest of a pooled buffer, and all of it after its reuse, has another tenant's rows. */
  @ParameterizedTest
  @EnumSource(Content.class)
  void refusesAbsentBlocksAndDetachedBuffers(Content content) {
    int rowCount = 3 * BLOCK_ROW_COUNT;
    EncodedColumn whole = encodeValues(content, generateValues(content, rowCount, 0));
    EncodedColumn column = wrapRows(content.type, whole, rowCount, new Interval(3000, 3001));

    for (int row : new int[] {BLOCK_ROW_COUNT - 1, 2 * BLOCK_ROW_COUNT}) {
      assertThatThrownBy(() -> readValues(content.type, column, selectRows(new int[] {row})))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
    column.detachBody();
    assertThatThrownBy(() -> readValues(content.type, column, selectRows(new int[] {3000})))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  /** The column has one block, and reading another would throw. */
  @ParameterizedTest
  @EnumSource(names = {"CLUSTERED_STRINGS", "CLUSTERED_INTEGERS", "MILLISECONDS"})
  void readsOnlyTheBlockOfAnIdentifier(Content content) {
    int rowCount = 5 * BLOCK_ROW_COUNT;
    FlatVector values = generateValues(content, rowCount, 0);
    Value operand = values.getValue(5000);
    RowFilter filter =
        wrapRows(content.type, encodeValues(content, values), rowCount, new Interval(5000, 5001))
            .createFilter(
                new ColumnConstraint(
                    new Column("value", content.type),
                    ScanPredicate.Comparison.EQUAL,
                    List.of(operand)));
    RowSelection selection = new RowSelection();
    int matchCount = 0;
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      selection.resetToRange(start, BLOCK_ROW_COUNT);
      filter.narrowSelection(selection);
      matchCount += selection.getRowCount();
    }

    assertThat(matchCount).isEqualTo(Collections.frequency(listValues(values), operand));
  }

  @Test
  void narrowsRowsByTheHeadAlone() {
    int rowCount = 5 * BLOCK_ROW_COUNT;
    Int64Vector times = (Int64Vector) generateValues(Content.MILLISECONDS, rowCount, 0);
    ColumnHead head =
        SegmentCodec.decodeHead(
            serializeColumn(encodeValues(Content.MILLISECONDS, times)),
            DataType.BIGINT,
            rowCount,
            null);
    Interval rows = new Interval(5, rowCount - 5);

    assertThat(head.narrowRows(rows, Long.MIN_VALUE, Long.MAX_VALUE)).isEqualTo(rows);
    assertThat(head.narrowRows(rows, Long.MIN_VALUE, -1).getLength()).isZero();
    assertThat(
            head.narrowRows(
                rows, times.getLong(2 * BLOCK_ROW_COUNT - 1), times.getLong(3 * BLOCK_ROW_COUNT)))
        .isEqualTo(new Interval(BLOCK_ROW_COUNT, 4 * BLOCK_ROW_COUNT));
  }

  private void assertReadsRows(
      DataType type, EncodedColumn column, FlatVector values, Interval range) {
    for (int meanGap : new int[] {1, 2, 40}) {
      int[] rows =
          IntStream.range(range.start(), range.end())
              .filter(row -> row == range.start() || random.nextInt(meanGap) == 0)
              .toArray();
      assertThat(readValues(type, column, selectRows(rows)))
          .isEqualTo(Arrays.stream(rows).mapToObj(values::getValue).toList());
      for (ScanPredicate.Comparison comparison : ScanPredicate.Comparison.values()) {
        int operandCount =
            comparison.name().endsWith("NULL")
                ? 0
                : comparison == ScanPredicate.Comparison.IN ? 3 : 1;
        List<Value> operands =
            random
                .ints(operandCount, 0, rows.length)
                .mapToObj(index -> values.getValue(rows[index]))
                .toList();
        if (!operands.contains(Values.NULL)) {
          ColumnConstraint constraint =
              new ColumnConstraint(new Column("value", type), comparison, operands);
          assertSelectsRows(
              () -> column.createFilter(constraint),
              rows,
              row -> constraint.matchesRow(values, row));
        }
      }
      if (type.isInteger()) {
        long[] words = ((Int64Vector) values).getValues();
        long[] limits =
            random.ints(2, 0, values.getRowCount()).mapToLong(row -> words[row]).sorted().toArray();
        for (long high : limits) {
          Int64Range accepted = new Int64Range(limits[0], high);
          assertSelectsRows(
              () -> column.createFilter(accepted),
              rows,
              row -> !values.isNull(row) && accepted.containsValue(words[row]));
        }
      }
    }
  }

  private static void assertSelectsRows(
      Supplier<RowFilter> filterFactory, int[] rows, IntPredicate isExpected) {
    for (int batchSize : new int[] {23, rows.length}) {
      RowFilter filter = filterFactory.get();
      IntStream.Builder actual = IntStream.builder();
      for (int start = 0; start < rows.length; start += batchSize) {
        RowSelection selection =
            selectRows(Arrays.copyOfRange(rows, start, Math.min(rows.length, start + batchSize)));
        filter.narrowSelection(selection);
        IntStream.range(0, selection.getRowCount()).map(selection::getRow).forEach(actual);
      }
      assertThat(actual.build().toArray())
          .isEqualTo(Arrays.stream(rows).filter(isExpected).toArray());
    }
  }

  /** Returns a column over only the bytes of {@code rows}, amid random ones. */
  private EncodedColumn wrapRows(DataType type, EncodedColumn column, int rowCount, Interval rows) {
    ByteBuffer input = serializeColumn(column);
    ColumnHead head = SegmentCodec.decodeHead(input, type, rowCount, null);
    assertThat(input.position()).isEqualTo(input.getInt(0));
    Interval bytes = head.locateRows(rows);
    int position = random.nextInt(100);
    byte[] buffer = new byte[position + bytes.getLength() + ColumnHead.PADDING_BYTES];
    random.nextBytes(buffer);
    input.get(input.position() + bytes.start(), buffer, position, bytes.getLength());
    return head.wrapBody(buffer, position, rows);
  }

  private FlatVector generateValues(Content content, int rowCount, double nullShare) {
    FlatVector values = content.type.createVector();
    for (int row = 0; row < rowCount; row++) {
      values.appendValue(
          random.nextDouble() < nullShare ? Values.NULL : content.generator.apply(random, row));
    }
    return values;
  }

  private static Value generateBytes(Random random, int length, int alphabetSize) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) (random.nextInt(alphabetSize) - 1);
    }
    return new Value.Bytes(bytes);
  }

  /** Encodes {@code values} as the second segment of a staged column. */
  private static EncodedColumn encodeValues(Content content, FlatVector values) {
    DataType type = content.type;
    int rowCount = values.getRowCount();
    FlatVector entries = type.createVector();
    entries.appendRange(values, 0, 1);
    entries.appendRange(values, 0, rowCount);
    int[] entryIndexes =
        type.getLayout() == Layout.INT64 && content != Content.CLUSTERED_INTEGERS
            ? null
            : IntStream.rangeClosed(0, rowCount).toArray();
    return new ColumnEncoder(
            type, new StagedColumn(entries, entryIndexes, false), rowCount, new UnlimitedBudget())
        .encodeForCache(1, rowCount + 1, false);
  }

  private static ByteBuffer serializeColumn(EncodedColumn column) {
    ByteBuffer output =
        SegmentCodec.allocateBuffer(column.getRetainedBytes(), new UnlimitedBudget());
    SegmentCodec.encodeColumn(column, output);
    return output.flip();
  }

  private static RowSelection selectRows(int[] rows) {
    RowSelection selection = new RowSelection();
    selection.resetToRange(rows[0], rows[rows.length - 1] + 1 - rows[0]);
    selection.retainIndexes(Arrays.stream(rows).map(row -> row - rows[0]).toArray(), rows.length);
    return selection;
  }

  private static List<Value> readValues(
      DataType type, EncodedColumn column, RowSelection selection) {
    return listValues(column.readRows(selection, new ColumnBuffer(type.getLayout())));
  }

  private static List<Value> listValues(ColumnVector vector) {
    return IntStream.range(0, vector.getRowCount()).mapToObj(vector::getValue).toList();
  }
}
