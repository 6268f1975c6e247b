package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ValueInternerTest {
  /** The values that may be appended between two reservations. */
  private static final int SLACK_BYTES = 32 * 1024;

  @Test
  void reservesStringsAsTheyGrow() {
    BytesVector source = new BytesVector();
    for (int row = 0; row < 50_000; row++) {
      byte[] value = "%036d".formatted(row).getBytes(StandardCharsets.UTF_8);
      source.appendBytes(value, 0, value.length);
    }
    checkReservations(Layout.BYTES, source);
  }

  @Test
  void reservesFixedWidthValuesAsTheyGrow() {
    Int64Vector source = new Int64Vector();
    for (int row = 0; row < 100_000; row++) {
      source.appendLong(row);
    }
    checkReservations(Layout.INT64, source);
  }

  private static void checkReservations(Layout layout, FlatVector source) {
    CountingBudget budget = new CountingBudget();
    ValueInterner interner = new ValueInterner(layout, budget);
    for (int row = 0; row < source.getRowCount(); row++) {
      assertThat(interner.internRow(source, row)).isEqualTo(row);
      assertThat(interner.getValues().getRetainedBytes())
          .isLessThanOrEqualTo(budget.reservedBytes + SLACK_BYTES);
    }
  }

  /** Counts all reservations except those of the hash table. */
  private static final class CountingBudget implements MemoryBudget {
    long reservedBytes;

    @Override
    public void reserve(long bytes) {
      reservedBytes += bytes;
    }

    @Override
    public void release(long bytes) {
      reservedBytes -= bytes;
    }

    @Override
    public long[] allocateLongs(int minLength) {
      return new long[minLength];
    }
  }
}
