package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.store.UnlimitedBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DictionaryDomainTest {
  /** The first rounds use searches and the recent entries, and the later ones a complete index. */
  @ParameterizedTest
  @EnumSource(Layout.class)
  void givesEachValueOneCode(Layout layout) {
    SplittableRandom random = new SplittableRandom(1);
    DictionaryDomain domain = new DictionaryDomain(layout.createVector(), Dictionary.Owner.NONE);
    Map<Value, Integer> expectedCodes = new HashMap<>();
    long searchedCount = DictionaryEvent.SEARCHED_ENTRIES.getCount();
    long indexedCount = DictionaryEvent.INDEXED_ENTRIES.getCount();
    for (int round = 0; round < 600; round++) {
      FlatVector values = layout.createVector();
      random
          .ints(1 + random.nextInt(200), round < 100 ? 1 : 0, 2 + random.nextInt(30 * round + 1))
          .distinct()
          .forEach(number -> values.appendValue(createValue(layout, number)));
      int[] codes = domain.internValues(values, round >= 400, new UnlimitedBudget());
      for (int row = 0; row < values.getRowCount(); row++) {
        Value value = values.getValue(row);
        expectedCodes.putIfAbsent(value, expectedCodes.size());
        assertThat(codes[row]).isEqualTo(expectedCodes.get(value));
        assertThat(domain.getDictionary().getValues().getValue(codes[row])).isEqualTo(value);
      }
      if (round % 50 == 0) {
        domain.dropIndex();
      }
    }
    assertThat(DictionaryEvent.SEARCHED_ENTRIES.getCount()).isGreaterThan(searchedCount);
    assertThat(DictionaryEvent.INDEXED_ENTRIES.getCount()).isGreaterThan(indexedCount);
  }

  /** Some strings are shorter than a word, and some differ only between the fingerprint's words. */
  private static Value createValue(Layout layout, int number) {
    return number == 0
        ? Values.NULL
        : switch (layout) {
          case INT64 -> Value.fromLong(number - 1);
          case INT128 -> new Value.Int128(number % 3, number / 3);
          case BYTES ->
              Value.fromText("a".repeat(number % 10) + number + "z".repeat(number % 3 * 30));
        };
  }
}
