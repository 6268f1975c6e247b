package io.sluice.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowingDictionaryTest {
  private static final int VALUE_COUNT = 20_000;

  private final GrowingDictionary dictionary = new GrowingDictionary();

  @Test
  void threadsAgreeOnOneCodeForEachString() {
    Map<Value, Integer> codesByValue = new ConcurrentHashMap<>();
    IntStream.range(0, 400)
        .parallel()
        .forEach(seed -> {
          BytesVector strings = createStrings(new Random(seed));
          int[] codes = new int[strings.getRowCount()];
          assertThat(
                  dictionary.tryEncodeRows(
                      strings, VectorRows.getIdentity(), codes.length, codes, _ -> true))
              .isTrue();
          FlatVector entries = dictionary.getLatestVersion().getValues();
          for (int row = 0; row < codes.length; row++) {
            Value value = strings.getValue(row);
            assertThat(entries.getValue(codes[row])).isEqualTo(value);
            assertThat(codesByValue.putIfAbsent(value, codes[row])).isIn(null, codes[row]);
          }
        });
    assertThat(dictionary.getLatestVersion().getEntryCount()).isEqualTo(codesByValue.size());
  }

  @Test
  void codesHashLikeTheirStrings() {
    BytesVector strings = createStrings(new Random(1));
    int rowCount = strings.getRowCount();
    DictionaryVector encoded = new DictionaryVector();
    int[] codes = encoded.resetRows(dictionary.getLatestVersion(), rowCount);
    assertThat(
            dictionary.tryEncodeRows(strings, VectorRows.getIdentity(), rowCount, codes, _ -> true))
        .isTrue();
    encoded.resetRows(dictionary.getLatestVersion(), rowCount);

    assertThat(hashColumn(encoded)).isEqualTo(hashColumn(strings));
  }

  @Test
  void reservesItsArraysAndKeepsItsVersionsAfterARefusal() {
    AtomicLong reservedBytes = new AtomicLong();
    Dictionary firstVersion = dictionary.getLatestVersion();
    Random random = new Random(1);
    int[] codes = new int[Batch.MAX_ROW_COUNT];
    BytesVector strings;
    do {
      strings = createStrings(random);
    } while (dictionary.tryEncodeRows(
        strings,
        VectorRows.getIdentity(),
        strings.getRowCount(),
        codes,
        bytes -> reservedBytes.addAndGet(bytes) < 100_000));

    Dictionary lastVersion = dictionary.getLatestVersion();
    assertThat(lastVersion.getValues().getRetainedBytes()).isBetween(10_000L, 100_000L);
    assertThat(lastVersion.sharesCodes(firstVersion)).isTrue();
    assertThat(lastVersion.sharesCodes(new GrowingDictionary().getLatestVersion())).isFalse();
    assertThat(firstVersion.getEntryCount()).isOne();
  }

  private static BytesVector createStrings(Random random) {
    BytesVector strings = new BytesVector();
    for (int row = 0; row < 200; row++) {
      int number = random.nextInt(1 + random.nextInt(VALUE_COUNT));
      strings.appendValue(
          number % 50 == 0 ? Values.NULL : Value.fromText(number == 1 ? "" : "value-" + number));
    }
    return strings;
  }

  private static long[] hashColumn(ColumnVector column) {
    long[] hashes = new long[column.getRowCount()];
    VectorHasher.hashRows(
        new Batch(hashes.length, new ColumnVector[] {column}), new int[] {0}, hashes);
    return hashes;
  }
}
