package io.sluice.storage.segment;

import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.store.UnlimitedBudget;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Layout;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Bytes and nanoseconds for a string, uncompressed and compressed. Runs like {@link BlockKernels}. */
public final class StringKernels {
  private static final int BLOCK = EncodedColumn.BLOCK_ROW_COUNT;

  public static void main(String[] arguments) {
    Random random = new Random(1);
    String[] phrases = {"Request failed with status 502 while calling", "Cannot read properties of undefined in", "Deadline exceeded after 30000 ms in"};
    System.out.println("strings        rows | uncompressed: bytes encode range 20% | compressed: the same");
    for (int rowCount : new int[] {32 * BLOCK, BLOCK}) {
      measureStrings("identifier", rowCount, () -> "txn_" + Long.toHexString(random.nextLong()));
      measureStrings("message", rowCount,
          () -> "%s /srv/app/modules/%010x.js for order %d".formatted(phrases[random.nextInt(3)], random.nextInt(3000) * 366503875L, random.nextInt(100_000_000)));
    }
  }

  private static void measureStrings(String name, int rowCount, Supplier<String> generator) {
    BytesVector strings = new BytesVector();
    int[] rows = IntStream.range(0, rowCount).toArray();
    IntStream.of(rows).forEach(_ -> strings.appendText(generator.get()));
    Random random = new Random(2);
    int[] fifth = IntStream.range(0, BLOCK).filter(_ -> random.nextInt(5) == 0).toArray();
    ColumnBuffer buffer = new ColumnBuffer(Layout.BYTES);
    RowSelection selection = new RowSelection();
    System.out.printf("%-12s %6d", name, rowCount);
    for (boolean compresses : new boolean[] {false, true}) {
      Supplier<StringColumn> encoder = () -> StringColumn.encodeRows(strings, rows, new Interval(0, rowCount), compresses, new UnlimitedBudget());
      StringColumn column = encoder.get();
      System.out.printf(" | %5.1f %5.1f", (double) column.getRetainedBytes() / rowCount, measureNanos(encoder::get) / rowCount);
      for (int count : new int[] {BLOCK, fifth.length}) {
        double nanos = measureNanos(() -> {
          for (int start = 0; start < rowCount; start += BLOCK) {
            selection.resetToRange(start, BLOCK);
            selection.retainIndexes(fifth, count);
            column.readRows(selection, buffer);
          }
        });
        System.out.printf(" %5.1f", nanos / rowCount * BLOCK / count);
      }
    }
    System.out.println();
  }

  /** Returns the shortest time of {@code action} within half a second. */
  private static double measureNanos(Runnable action) {
    long minNanos = Long.MAX_VALUE;
    for (long endNanos = System.nanoTime() + 500_000_000; System.nanoTime() < endNanos; ) {
      long startNanos = System.nanoTime();
      action.run();
      minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
    }
    return minNanos;
  }
}
