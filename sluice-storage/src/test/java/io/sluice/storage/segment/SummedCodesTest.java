package io.sluice.storage.segment;

import static io.sluice.storage.segment.EncodedColumn.BLOCK_ROW_COUNT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.PackedRows;
import io.sluice.storage.store.UnlimitedBudget;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SummedCodesTest {
  private static final int ROW_COUNT = 3 * BLOCK_ROW_COUNT + 100;

  @Test
  void storedSumsEqualThoseOfTheRows() {
    Random random = new Random(1);
    int storedResidualCount = 0;
    for (int trial = 0; trial < 200; trial++) {
      boolean isDouble = trial % 2 == 0;
      PackedColumn column = createColumn(isDouble, random);
      ByteBuffer bytes =
          SegmentCodec.allocateBuffer(column.getRetainedBytes(), new UnlimitedBudget());
      SegmentCodec.encodeColumn(column, bytes);
      assertThat(bytes.getInt(0)).isLessThanOrEqualTo(SegmentCodec.countHeadBytes(ROW_COUNT));
      EncodedColumn decoded =
          SegmentCodec.decodeColumn(
              bytes.flip(),
              isDouble ? DataType.DOUBLE : DataType.BIGINT,
              ROW_COUNT,
              new Interval(0, ROW_COUNT),
              null);

      for (int firstRow : new int[] {0, 1, 2 * BLOCK_ROW_COUNT}) {
        RowSelection selection = new RowSelection();
        selection.resetToRange(firstRow, BLOCK_ROW_COUNT);
        Int64Vector vector =
            (Int64Vector) decoded.readRows(selection, new ColumnBuffer(Layout.INT64));
        PackedRows rows = (PackedRows) requireNonNull(vector.findDeferredRows());
        long codeSum = rows.sumCodes(0, BLOCK_ROW_COUNT);
        long residualSum = rows.findResidualSum(0, BLOCK_ROW_COUNT);

        assertThat(rows.findResidualSum(0, BLOCK_ROW_COUNT - 1)).isEqualTo(PackedRows.NO_SUM);
        assertThat(codeSum)
            .isEqualTo(Arrays.stream(rows.getCodes(), 0, BLOCK_ROW_COUNT).asLongStream().sum());
        if (isDouble && residualSum != PackedRows.NO_SUM) {
          long[] residuals = new long[BLOCK_ROW_COUNT];
          PackedKernels.computeResiduals(rows, BLOCK_ROW_COUNT, residuals);
          assertThat(residualSum).isEqualTo(Arrays.stream(residuals).sum());
          storedResidualCount++;
        }
      }
    }
    assertThat(storedResidualCount > 50).isEqualTo(PackedKernels.hasResiduals(0));
  }

  private static PackedColumn createColumn(boolean isDouble, Random random) {
    long limit = 1L << random.nextInt(30);
    long[] values =
        random
            .longs(ROW_COUNT, -limit, limit)
            .map(digits -> isDouble ? Double.doubleToRawLongBits(digits / 100.0) : digits)
            .toArray();
    NumberPacker packer =
        new NumberPacker(new Int64Vector(values), 0, ROW_COUNT, new int[ROW_COUNT]);
    return requireNonNull(isDouble ? packer.packDoubles() : packer.packIntegers());
  }
}
