package io.sluice.storage.segment;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Bits and nanoseconds for a row of encoding codes and of reading them, from CPU caches and from
 * memory. Selections count the selected rows. Compile it against a release's lib/*, then:
 *
 * <pre>java --add-modules jdk.incubator.vector -Xmx5g -cp ... io.sluice.storage.segment.BlockKernels</pre>
 */
public final class BlockKernels {
  private static final int BLOCK = EncodedColumn.BLOCK_ROW_COUNT;
  private static final int ROW_COUNT = 1 << 17;
  private static final int COLUMN_COUNT = 1024;
  private static long sink;

  public static void main(String[] arguments) {
    Random random = new Random(1);
    int[] times = random.ints(ROW_COUNT, 0, 604_800_000).sorted().toArray();
    System.out.println("codes     bits encode   copy | cache: range sum 50% 20% 5% 1% | memory: the same");
    measureCodes("4 bits", _ -> random.nextInt(12));
    measureCodes("15 bits", _ -> random.nextInt(30_000));
    measureCodes("24 bits", _ -> random.nextInt(15_000_000));
    measureCodes("sorted", row -> times[row]);
    measureCodes("sparse", _ -> random.nextInt(100) < 55 ? random.nextInt(4000) : 4000);
    measureCodes("runs", row -> times[row / 5 * 7919 % ROW_COUNT] % 30_000);
  }

  private static void measureCodes(String name, IntUnaryOperator generator) {
    int[] values = IntStream.range(0, ROW_COUNT).map(generator).toArray();
    int maxCode = Arrays.stream(values).max().orElseThrow();
    CodeArray[] columns = new CodeArray[COLUMN_COUNT];
    int[] target = new int[ROW_COUNT];
    double encodeNanos = measureNanos(index -> columns[index] = new CodeArray(values, ROW_COUNT, maxCode));
    double copyNanos = measureNanos(_ -> columns[0].copyCodes(ROW_COUNT, 0, target, 0));
    System.out.printf("%-8s %5.1f %6.2f %6.2f", name, 8.0 * columns[0].getRetainedBytes() / ROW_COUNT, encodeNanos, copyNanos);
    for (int columnCount : new int[] {1, COLUMN_COUNT}) {
      System.out.print(" |");
      for (int percent : new int[] {100, 0, 50, 20, 5, 1}) {
        RowSelection[] selections = selectRows(percent == 0 ? 100 : percent);
        double nanos =
            measureNanos(
                index -> {
                  CodeArray codes = columns[index * 389 % columnCount];
                  for (RowSelection rows : selections) {
                    if (percent == 0) {
                      sink += codes.sumCodes(rows.getFirstRow(), rows.getLastRow() + 1);
                    } else {
                      codes.readCodes(rows, 0, target);
                    }
                  }
                });
        System.out.printf(" %5.2f", percent == 0 ? nanos : nanos * 100 / percent);
      }
    }
    System.out.println();
  }

  /** Returns ranges of a block, or one list, so that its scratch arrays are reused as in a scan. */
  private static RowSelection[] selectRows(int percent) {
    Random random = new Random(2);
    int length = percent == 100 ? BLOCK : ROW_COUNT;
    RowSelection[] selections = new RowSelection[ROW_COUNT / length];
    for (int index = 0; index < selections.length; index++) {
      int[] rows = IntStream.range(0, length).filter(_ -> random.nextInt(100) < percent).toArray();
      selections[index] = new RowSelection();
      selections[index].resetToRange(index * length, length);
      selections[index].retainIndexes(rows, rows.length);
    }
    return selections;
  }

  /** Runs {@code action} for each column, and returns the median time for a row in the second half. */
  private static double measureNanos(IntConsumer action) {
    long[] nanos = new long[COLUMN_COUNT];
    for (int index = 0; index < COLUMN_COUNT; index++) {
      long startNanos = System.nanoTime();
      action.accept(index);
      nanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos, COLUMN_COUNT / 2, COLUMN_COUNT);
    return (double) nanos[3 * COLUMN_COUNT / 4] / ROW_COUNT;
  }
}
