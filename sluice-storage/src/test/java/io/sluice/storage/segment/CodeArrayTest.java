package io.sluice.storage.segment;

import static io.sluice.storage.segment.EncodedColumn.BLOCK_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares each way to read encoded codes with the array that they were encoded from. */
class CodeArrayTest {
  enum Distribution {
    UNIFORM,
    EXTREMES,
    ASCENDING,
    DESCENDING,
    MOSTLY_MAXIMUM,
    HALF_MEDIAN,
    SHORT_RUNS,
    LONG_RUNS
  }

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource(Distribution.class)
  void readsCodesOfEveryWidth(Distribution distribution) {
    for (int width = 0; width < Integer.SIZE; width++) {
      for (int rowCount :
          new int[] {1 + random.nextInt(70), BLOCK_ROW_COUNT, 1 + random.nextInt(7000)}) {
        int[] expected = generateCodes(distribution, width, rowCount);
        CodeArray codes = new CodeArray(expected.clone(), rowCount, Integer.MAX_VALUE);

        assertThat(codes.copyCodes(rowCount)).isEqualTo(expected);
        assertThat(IntStream.range(0, rowCount).map(codes::getCode).toArray()).isEqualTo(expected);
        assertReadsRange(codes, expected, 0, rowCount);
        for (int trial = 0; trial < 8; trial++) {
          int start = random.nextInt(rowCount);
          assertReadsRange(
              codes, expected, start, start + 1 + (random.nextInt(rowCount - start) >> trial));
          assertReadsSelection(codes, expected, 1 + (1 << trial));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "UNIFORM, 1, 1.2",
    "UNIFORM, 13, 13.2",
    "ASCENDING, 29, 21",
    "DESCENDING, 29, 21",
    "MOSTLY_MAXIMUM, 20, 2.5",
    "HALF_MEDIAN, 20, 12.5",
    "SHORT_RUNS, 20, 6.6",
    "LONG_RUNS, 20, 1.5"
  })
  void compressesCodes(Distribution distribution, int width, double maxBitsPerRow) {
    int rowCount = 32 * BLOCK_ROW_COUNT;
    CodeArray codes =
        new CodeArray(generateCodes(distribution, width, rowCount), rowCount, Integer.MAX_VALUE);

    assertThat((double) (Byte.SIZE * codes.getRetainedBytes()) / rowCount)
        .isLessThan(maxBitsPerRow);
  }

  /** Narrows and merges selections as a scan does, which maintains their bitmaps. */
  @ParameterizedTest
  @EnumSource(Distribution.class)
  void readsRowsThatFiltersHaveSelected(Distribution distribution) {
    int rowCount = 60_000;
    int[] all = generateCodes(distribution, 19, rowCount);
    CodeArray codes = new CodeArray(all, rowCount, Integer.MAX_VALUE);
    int[] percents = random.ints(rowCount, 0, 100).toArray();
    CodeArray percentCodes = new CodeArray(percents, rowCount, 99);
    RowSelection block = new RowSelection();
    RowSelection output = new RowSelection();
    List<Integer> expected = new ArrayList<>();
    for (int pass = 0; pass < 10; pass++) {
      for (int start = 0, end; start < rowCount; start = end) {
        end = Math.min(rowCount, start + 1 + (random.nextInt(3000) >> random.nextInt(6)));
        block.resetToRange(start, end - start);
        int[] rows = IntStream.range(start, end).toArray();
        for (int step = random.nextInt(4); step > 0 && rows.length > 0; step--) {
          int[] previous = rows;
          int low = random.nextInt(40);
          int high = low + random.nextInt(70);
          int[] indexes =
              IntStream.range(0, rows.length)
                  .filter(index ->
                      percents[previous[index]] >= low && percents[previous[index]] <= high)
                  .toArray();
          rows = Arrays.stream(indexes).map(index -> previous[index]).toArray();
          if (random.nextInt(4) == 0) {
            block.retainIndexes(indexes, indexes.length);
          } else {
            CodeFilters.createRangeFilter(percentCodes, low, high).narrowSelection(block);
          }
        }
        Arrays.stream(rows).forEach(row -> expected.add(all[row]));
        output.moveRowsFrom(block);
        if (end == rowCount || random.nextInt(3) == 0) {
          int[] actual = new int[output.getRowCount() + random.nextInt(20)];
          codes.readCodes(output, 0, actual);
          assertThat(Arrays.stream(actual, 0, output.getRowCount()).boxed().toList())
              .isEqualTo(expected);
          output.clear();
          expected.clear();
        }
      }
    }
  }

  private static void assertReadsRange(CodeArray codes, int[] all, int start, int end) {
    int[] expected = Arrays.copyOfRange(all, start, end);
    int[] actual = new int[end - start];
    codes.readCodes(start, end - start, actual);

    assertThat(actual).isEqualTo(expected);
    assertThat(codes.sumCodes(start, end)).isEqualTo(Arrays.stream(expected).asLongStream().sum());
    assertThat(codes.getMinCode(start, end - 1))
        .isLessThanOrEqualTo(Arrays.stream(expected).min().orElseThrow());
    assertThat(codes.getMaxCode(start, end - 1))
        .isGreaterThanOrEqualTo(Arrays.stream(expected).max().orElseThrow());
  }

  private void assertReadsSelection(CodeArray codes, int[] all, int meanGap) {
    int[] rows = IntStream.range(0, all.length).filter(_ -> random.nextInt(meanGap) == 0).toArray();
    RowSelection selection = new RowSelection();
    selection.resetToRange(0, all.length);
    selection.retainIndexes(rows, rows.length);
    int[] actual = new int[rows.length];
    codes.readCodes(selection, -7, actual);

    assertThat(actual).isEqualTo(Arrays.stream(rows).map(row -> all[row] - 7).toArray());
  }

  private int[] generateCodes(Distribution distribution, int width, int rowCount) {
    int range = (int) ((1L << width) - 1);
    int min = (int) random.nextLong(Integer.MAX_VALUE - range + 1L);
    int[] codes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int code = min + (random.nextInt() & range);
      codes[row] =
          switch (distribution) {
            case UNIFORM, ASCENDING, DESCENDING -> code;
            case EXTREMES -> random.nextBoolean() ? min : min + range;
            case MOSTLY_MAXIMUM -> random.nextInt(20) == 0 ? code : Integer.MAX_VALUE;
            case HALF_MEDIAN -> random.nextBoolean() ? code : min + range / 2;
            case SHORT_RUNS -> row == 0 || random.nextInt(4) == 0 ? code : codes[row - 1];
            case LONG_RUNS -> row == 0 || random.nextInt(500) == 0 ? code : codes[row - 1];
          };
    }
    if (distribution == Distribution.ASCENDING || distribution == Distribution.DESCENDING) {
      Arrays.sort(codes);
    }
    return distribution == Distribution.DESCENDING
        ? Arrays.stream(codes).map(code -> Integer.MAX_VALUE - code).toArray()
        : codes;
  }
}
