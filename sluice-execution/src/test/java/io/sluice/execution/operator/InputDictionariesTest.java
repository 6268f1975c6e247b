package io.sluice.execution.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class InputDictionariesTest {
  private static final int ROW_COUNT = 100;

  private final BytesVector entries = createEntries(100);
  private final long dictionaryBytes = entries.getRetainedBytes();
  private final MemoryPool pool = new MemoryPool(16 << 20);
  private final QueryMemory memory = pool.createQueryMemory();
  private final InputDictionaries input = new InputDictionaries(memory);

  @Test
  void pinsCachedDictionaryOfAnySizeOnceUntilItsQueryCloses() {
    BytesVector largeEntries = createEntries(2000);
    AtomicInteger pinCount = new AtomicInteger();
    Dictionary.Owner cache =
        _ -> {
          pinCount.incrementAndGet();
          return pinCount::decrementAndGet;
        };
    Batch batch = createBatch(new Dictionary(largeEntries, true, 1, cache));
    Batch otherBatch = createBatch(new Dictionary(largeEntries.shareRows(), true, 1, cache));

    assertThat(input.reserveOrDecodeColumns(batch)).isSameAs(batch);
    assertThat(new InputDictionaries(memory).reserveOrDecodeColumns(otherBatch))
        .isSameAs(otherBatch);

    assertThat(pinCount).hasValue(1);
    assertThat(pool.getUsedBytes()).isZero();
    assertThat(memory.getPinnedBytes()).isEqualTo(largeEntries.getRetainedBytes());
    memory.close();
    assertThat(pinCount).hasValue(0);
    assertThat(memory.getPinnedBytes()).isZero();
  }

  @Test
  void dictionariesOfOtherQueriesDoNotForceDecoding() {
    for (int index = 0; index < 50; index++) {
      Batch batch = createBatch(new Dictionary(entries, false));
      assertThat(new InputDictionaries(pool.createQueryMemory()).reserveOrDecodeColumns(batch))
          .isSameAs(batch);
    }
  }

  @Test
  void reservesOnlyFirstAndLatestDictionary() {
    for (int index = 0; index < 50; index++) {
      Batch batch = createBatch(new Dictionary(entries, false));
      assertThat(input.reserveOrDecodeColumns(batch)).isSameAs(batch);
    }

    assertThat(pool.getUsedBytes()).isEqualTo(2 * dictionaryBytes);
    assertThat(memory.getReservedBytes()).as("bytes toward the query's limit").isZero();
    memory.close();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void decodesColumnWhoseDictionaryExceedsSharedLimit() {
    Batch batch = createBatch(new Dictionary(createEntries(2000), true));

    ColumnVector decoded = input.reserveOrDecodeColumns(batch).getColumn(0);

    assertThat(decoded).isInstanceOf(BytesVector.class);
    assertThat(batch.hasCodes()).isTrue();
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(decoded.getValue(row)).isEqualTo(batch.getColumn(0).getValue(row));
    }
    assertThat(memory.getReservedBytes()).isGreaterThanOrEqualTo(decoded.getRetainedBytes());
    input.releaseDecodedColumns();
    assertThat(pool.getUsedBytes()).isZero();
  }

  private static BytesVector createEntries(int valueLength) {
    BytesVector values = new BytesVector();
    values.appendNull();
    for (int code = 1; code < 1000; code++) {
      values.appendText("x".repeat(valueLength) + code);
    }
    return values;
  }

  private static Batch createBatch(Dictionary dictionary) {
    DictionaryVector column = new DictionaryVector();
    Arrays.setAll(column.resetRows(dictionary, ROW_COUNT), row -> 7 * row);
    return new Batch(ROW_COUNT, new ColumnVector[] {column});
  }
}
