package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowRuns;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.store.UnlimitedBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what consumers compute on encoded columns with the same on their values. */
class EncodedColumnTest {
  private static final int ROW_COUNT = 3 * Batch.MAX_ROW_COUNT;
  private static final DataType WIDE_DECIMAL = DataType.createDecimal(30, 6);

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(longs = {1, 200, 60_000, 2_000_000_000})
  void sumsAndBucketsSortedRowsWithoutDecodingThem(long range) {
    long[] words =
        random.longs(ROW_COUNT, 0, range).map(code -> 7 * code - 1_000).sorted().toArray();
    EncodedColumn column =
        new NumberPacker(new Int64Vector(words), 0, ROW_COUNT, new int[ROW_COUNT]).packIntegers();
    RowSelection selection = new RowSelection();
    selection.resetToRange(Batch.MAX_ROW_COUNT + 5, 2_000);
    long[] expected =
        Arrays.copyOfRange(words, selection.getFirstRow(), selection.getLastRow() + 1);
    Int64Vector rows = (Int64Vector) column.readRows(selection, new ColumnBuffer(Layout.INT64));
    LongUnaryOperator getBucket = value -> Math.floorDiv(value, range / 3 + 1);
    Int64Vector buckets = new Int64Vector(new long[expected.length]);

    assertThat(RowRuns.tryMapRows(rows, getBucket, buckets)).isTrue();
    assertThat(rows.findDeferredRows().sumRows(3, 1_990))
        .isEqualTo(Arrays.stream(expected, 3, 1_990).sum());
    assertThat(buckets.findDeferredRows().sumRows(3, 1_990))
        .isEqualTo(Arrays.stream(expected, 3, 1_990).map(getBucket).sum());
    assertThat(buckets.getValues()).isEqualTo(Arrays.stream(expected).map(getBucket).toArray());
  }

  @ParameterizedTest
  @CsvSource({"20, true", "5000, true", "1000000000, true", "1000000000000, false"})
  void packsWideDecimalsOfANarrowRange(long range, boolean isPacked) {
    FlatVector values =
        createValues(
            WIDE_DECIMAL,
            () -> {
              long word = 1_000 * (random.nextLong(range) - range / 2);
              return new Value.Int128(word >> 63, word);
            });
    EncodedColumn column = encodeValues(WIDE_DECIMAL, values);

    assertThat(column instanceof PackedColumn).isEqualTo(isPacked);
    assertFiltersRows(WIDE_DECIMAL, values, column);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100, 2_000})
  void filtersByCode(int valueCount) {
    FlatVector values =
        createValues(DataType.TEXT, () -> Value.fromText("value " + random.nextInt(valueCount)));

    assertFiltersRows(DataType.TEXT, values, encodeValues(DataType.TEXT, values));
  }

  @ParameterizedTest
  @EnumSource(ScanPredicate.Comparison.class)
  void comparesPlainNumbersAsTheirConstraintDoes(ScanPredicate.Comparison comparison) {
    double[] doubles = {
      Double.NEGATIVE_INFINITY, -Math.PI, -0.0, 0.0, Math.E, Double.POSITIVE_INFINITY, Double.NaN
    };
    for (DataType type : List.of(DataType.DOUBLE, DataType.BIGINT)) {
      FlatVector values =
          createValues(
              type,
              () ->
                  Value.fromLong(Double.doubleToLongBits(doubles[random.nextInt(doubles.length)])));
      EncodedColumn column = new PlainColumn(type, values);
      for (int operandRow = 30; operandRow < 50; operandRow++) {
        ColumnConstraint constraint =
            new ColumnConstraint(
                new Column("value", type),
                comparison,
                comparison.name().endsWith("NULL")
                    ? List.of()
                    : List.of(values.getValue(operandRow)));
        RowSelection selection = new RowSelection();
        selection.resetToRange(0, Batch.MAX_ROW_COUNT);
        column.createFilter(constraint).narrowSelection(selection);
        assertThat(selection.getRowCount())
            .isEqualTo(
                IntStream.range(0, Batch.MAX_ROW_COUNT)
                    .filter(row -> constraint.matchesRow(values, row))
                    .count());
      }
    }
  }

  private FlatVector createValues(DataType type, Supplier<Value> generator) {
    FlatVector values = type.createVector();
    for (int row = 0; row < ROW_COUNT; row++) {
      values.appendValue(row % 50 == 49 ? Values.NULL : generator.get());
    }
    return values;
  }

  private static EncodedColumn encodeValues(DataType type, FlatVector values) {
    StagedColumn staged = new StagedColumn(values, IntStream.range(0, ROW_COUNT).toArray(), false);
    return new ColumnEncoder(type, staged, ROW_COUNT, new UnlimitedBudget())
        .encodeForCache(0, ROW_COUNT, false);
  }

  private static void assertFiltersRows(DataType type, FlatVector values, EncodedColumn column) {
    for (int operandCount = 1; operandCount <= 3; operandCount++) {
      List<Value> operands =
          IntStream.range(0, operandCount)
              .mapToObj(index -> values.getValue(7 * index + 1))
              .toList();
      RowFilter filter =
          column.createFilter(
              new ColumnConstraint(
                  new Column("value", type), ScanPredicate.Comparison.IN, operands));
      List<Value> actual = new ArrayList<>();
      RowSelection selection = new RowSelection();
      for (int start = 0; start < ROW_COUNT; start += Batch.MAX_ROW_COUNT) {
        selection.resetToRange(start, Batch.MAX_ROW_COUNT);
        filter.narrowSelection(selection);
        if (selection.getRowCount() > 0) {
          actual.addAll(listValues(column.readRows(selection, new ColumnBuffer(type.getLayout()))));
        }
      }
      assertThat(actual).isEqualTo(listValues(values).stream().filter(operands::contains).toList());
    }
  }

  private static List<Value> listValues(ColumnVector vector) {
    return IntStream.range(0, vector.getRowCount()).mapToObj(vector::getValue).toList();
  }
}
