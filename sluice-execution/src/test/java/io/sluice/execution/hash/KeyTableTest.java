package io.sluice.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryPool;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyTableTest {
  private static final int BATCH_ROW_COUNT = Batch.MAX_ROW_COUNT;

  private final MemoryPool pool = new MemoryPool(1L << 30);
  private final StateArena arena =
      new StateArena(pool.createQueryMemory().createAccount(), pool.getPagePool());
  private final KeyTable table = new KeyTable(new Layout[] {Layout.INT64}, arena);

  /** Among a million random keys, about a hundred pairs share their 32-bit hash. */
  @Test
  void separatesKeysWithEqualHashes() {
    long[] keys = new Random(1).longs(512L * BATCH_ROW_COUNT).toArray();

    int[] ids = insertKeys(keys);

    assertThat(table.getKeyCount()).isEqualTo(keys.length);
    assertThat(Arrays.equals(insertKeys(keys), ids)).as("ids of the second insertion").isTrue();
  }

  @Test
  void keepsIdsWhenDeferredKeysAreHashed() {
    long[] denseKeys = LongStream.range(0, 40L * BATCH_ROW_COUNT).map(key -> -3 * key).toArray();
    int[] ids = insertKeys(denseKeys);

    insertKeys(new Random(2).longs(BATCH_ROW_COUNT).toArray());

    assertThat(Arrays.equals(insertKeys(denseKeys), ids)).as("ids after hashing").isTrue();
    assertThat(table.getKeyCount()).isEqualTo(41 * BATCH_ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 3_600_000_000L, 1L << 40, 1L << 50})
  void keepsIdsOfKeysWithAStepWhenTheirPhaseChanges(long step) {
    long[] keys =
        new Random(4).longs(4L * BATCH_ROW_COUNT, -200, 200).map(code -> 5 + code * step).toArray();
    int[] ids = insertKeys(keys, step);

    insertKeys(Arrays.stream(keys).map(key -> key + 1).toArray(), step);

    assertThat(insertKeys(keys)).isEqualTo(ids);
    assertThat(table.getKeyCount()).isEqualTo(2 * Arrays.stream(keys).distinct().count());
  }

  /** Each batch has two days, and with 9 days the first ones return. */
  @ParameterizedTest
  @ValueSource(ints = {9, 20})
  void identifiesPairsOfACodeAndASortedDay(int dayCount) {
    KeyTable pairs = new KeyTable(new Layout[] {Layout.INT64, Layout.INT64}, arena);
    Dictionary dictionary =
        new Dictionary(new Int64Vector(LongStream.range(0, 3_000).toArray()), true);
    Random random = new Random(5);
    Set<List<Value>> expected = new HashSet<>();
    int[] ids = new int[BATCH_ROW_COUNT];
    for (long start = 500; start < 10L * BATCH_ROW_COUNT; start += BATCH_ROW_COUNT) {
      DictionaryVector users = new DictionaryVector();
      Arrays.setAll(users.resetRows(dictionary, BATCH_ROW_COUNT), _ -> random.nextInt(3_000));
      ColumnVector[] keys = {
        new Int64Vector(
            LongStream.range(start, start + BATCH_ROW_COUNT)
                .map(row -> row / BATCH_ROW_COUNT % dayCount)
                .toArray()),
        users
      };
      insertAndVerifyPairs(pairs, keys, ids, expected);
    }
    assertThat(pairs.getKeyCount()).isEqualTo(expected.size());
  }

  /** The code determines the integer in the first batch. The second has known and new codes. */
  @Test
  void addsNoKeyInACallThatMustBeRepeated() {
    KeyTable pairs = new KeyTable(new Layout[] {Layout.INT64, Layout.INT64}, arena);
    Dictionary dictionary =
        new Dictionary(new Int64Vector(LongStream.range(0, 1_000).toArray()), true);
    for (int rowCount : new int[] {500, 1_000}) {
      DictionaryVector codes = new DictionaryVector();
      Arrays.setAll(codes.resetRows(dictionary, rowCount), row -> row);
      ColumnVector[] keys = {
        codes, new Int64Vector(new Random(rowCount).longs(rowCount).toArray())
      };
      int previousCount = pairs.getKeyCount();
      while (!pairs.insertKeys(keys, rowCount, new int[rowCount])) {
        assertThat(pairs.getKeyCount()).isEqualTo(previousCount);
      }
      assertThat(pairs.getKeyCount()).isEqualTo(previousCount + rowCount);
    }
  }

  /**
   * The second dictionary has each value twice. From {@code firstAmbiguousBatch} on, rows use both
   * codes, and from {@code firstViolatingBatch} on, some have the value of another key.
   */
  @ParameterizedTest
  @CsvSource({"0, 9", "3, 9", "3, 3", "9, 3", "2, 5"})
  void comparesValuesOfDependentCodesThatDiffer(int firstAmbiguousBatch, int firstViolatingBatch) {
    int valueCount = 5_000;
    KeyTable pairs = new KeyTable(new Layout[] {Layout.INT64, Layout.INT64}, arena);
    Dictionary identifiers =
        new Dictionary(new Int64Vector(LongStream.range(0, 3L * valueCount).toArray()), true);
    Dictionary attributes =
        new Dictionary(
            new Int64Vector(LongStream.range(0, 2L * valueCount).map(code -> code / 2).toArray()),
            false);
    Random random = new Random(6);
    Set<List<Value>> expected = new HashSet<>();
    long initialCount = FastPath.AMBIGUOUS_KEY_CODES.getUseCount();
    int[] ids = new int[BATCH_ROW_COUNT];
    for (int batch = 0; batch < 8; batch++) {
      DictionaryVector determinant = new DictionaryVector();
      DictionaryVector dependent = new DictionaryVector();
      int[] determinantCodes = determinant.resetRows(identifiers, BATCH_ROW_COUNT);
      int[] dependentCodes = dependent.resetRows(attributes, BATCH_ROW_COUNT);
      for (int row = 0; row < BATCH_ROW_COUNT; row++) {
        determinantCodes[row] = random.nextInt(valueCount);
        int value = batch >= firstViolatingBatch && row % 50 == 0 ? 0 : determinantCodes[row];
        dependentCodes[row] = 2 * value + (batch >= firstAmbiguousBatch ? random.nextInt(2) : 0);
      }
      insertAndVerifyPairs(pairs, new ColumnVector[] {determinant, dependent}, ids, expected);
    }
    assertThat(pairs.getKeyCount()).isEqualTo(expected.size());
    assertThat(FastPath.AMBIGUOUS_KEY_CODES.getUseCount()).isGreaterThan(initialCount);
  }

  @Test
  void longSetReturnsEachValueOnce() {
    LongSet set = new LongSet(arena);
    Set<Long> expected = new HashSet<>();
    Random random = new Random(3);
    for (int batch = 0; batch < 40; batch++) {
      long[] values = random.longs(BATCH_ROW_COUNT, 1, 100_000).toArray();
      long newCount = Arrays.stream(values).filter(expected::add).count();
      assertThat(set.addValues(values, values.length, new int[values.length])).isEqualTo(newCount);
    }

    long[] buffer = new long[1000];
    for (int count = set.readNextValues(buffer, 1000); count > 0; ) {
      assertThat(Arrays.stream(buffer, 0, count).allMatch(expected::remove)).isTrue();
      count = set.readNextValues(buffer, 1000);
    }
    assertThat(expected).isEmpty();
  }

  /** Checks that each row's id reads back as its key, and adds the keys to {@code expected}. */
  private static void insertAndVerifyPairs(
      KeyTable pairs, ColumnVector[] keys, int[] ids, Set<List<Value>> expected) {
    boolean inserted = false;
    while (!inserted) {
      inserted = pairs.insertKeys(keys, BATCH_ROW_COUNT, ids);
    }
    ColumnVector[] stored = new ColumnVector[2];
    pairs.readKeys(ids, BATCH_ROW_COUNT, stored);
    for (int row = 0; row < BATCH_ROW_COUNT; row++) {
      List<Value> key = List.of(keys[0].getValue(row), keys[1].getValue(row));
      assertThat(List.of(stored[0].getValue(row), stored[1].getValue(row))).isEqualTo(key);
      expected.add(key);
    }
  }

  private int[] insertKeys(long[] keys) {
    return insertKeys(keys, 1);
  }

  /** Returns the ids of {@code keys}, having checked that they read back as those keys. */
  private int[] insertKeys(long[] keys, long step) {
    int[] allIds = new int[keys.length];
    int[] ids = new int[BATCH_ROW_COUNT];
    for (int start = 0; start < keys.length; start += BATCH_ROW_COUNT) {
      long[] batchKeys = Arrays.copyOfRange(keys, start, start + BATCH_ROW_COUNT);
      Int64Vector vector = new Int64Vector(batchKeys);
      vector.setStep(step);
      ColumnVector[] columns = {vector};
      boolean inserted = false;
      while (!inserted) {
        inserted = table.insertKeys(columns, BATCH_ROW_COUNT, ids);
      }
      table.readKeys(ids, BATCH_ROW_COUNT, columns);
      long[] storedKeys = Arrays.copyOf(((Int64Vector) columns[0]).getValues(), BATCH_ROW_COUNT);
      assertThat(Arrays.mismatch(storedKeys, batchKeys)).isEqualTo(-1);
      System.arraycopy(ids, 0, allIds, start, BATCH_ROW_COUNT);
    }
    return allIds;
  }
}
