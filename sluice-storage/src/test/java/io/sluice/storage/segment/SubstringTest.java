package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.store.UnlimitedBudget;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares searches of compressed strings with those of their text. */
class SubstringTest {
  private static final int ROW_COUNT = 2 * EncodedColumn.BLOCK_ROW_COUNT;
  private static final List<String> WORDS =
      List.of("a", "ab", "Connection refused ", "kelvin", "timeout after ", "größe");

  @Test
  void marksEveryMatchAndFewOtherRows() {
    Random random = new Random(1);
    BytesVector values = new BytesVector();
    for (int row = 0; row < ROW_COUNT; row++) {
      StringBuilder text = new StringBuilder();
      for (int count = random.nextInt(9); count > 0; count--) {
        text.append(WORDS.get(random.nextInt(WORDS.size())));
        // Rare characters are escaped. The Kelvin sign has an ASCII lower case.
        text.append(
            random.nextInt(300) == 0
                ? "\u212Aq"
                : random.nextInt(50) == 0
                    ? Character.toString(random.nextInt(1, 128))
                    : Integer.toString(random.nextInt(9999)));
      }
      values.appendValue(row % 17 == 0 ? Values.NULL : Value.fromText(text.toString()));
    }
    EncodedColumn column =
        StringColumn.encodeRows(
            values,
            IntStream.range(0, ROW_COUNT).toArray(),
            new Interval(0, ROW_COUNT),
            true,
            new UnlimitedBudget());
    int otherRowCount = 0;
    int falsePositiveCount = 0;
    for (int run = 0; run < 600; run++) {
      boolean ignoresCase = run % 2 == 0;
      String source =
          values.getText(random.nextInt(ROW_COUNT)).replaceAll("[^\\x01-\\x7F]", "") + "a";
      int start = random.nextInt(source.length());
      String literal =
          run % 50 == 0
              ? "kq"
              : source.substring(
                  start, Math.min(source.length(), start + (1 << random.nextInt(7))));
      RowSelection selection = new RowSelection();
      int firstRow = random.nextInt(ROW_COUNT);
      selection.resetToRange(
          firstRow, 1 + random.nextInt(ColumnBody.getBlockEnd(firstRow, ROW_COUNT) - firstRow));
      if (run % 3 == 0) {
        int[] indexes =
            IntStream.range(0, selection.getRowCount())
                .filter(index -> index == 0 || random.nextBoolean())
                .toArray();
        selection.retainIndexes(indexes, indexes.length);
      }
      int[] flags = new int[selection.getRowCount()];
      Objects.requireNonNull(
              column.createSearch(
                  new Substring(literal.getBytes(StandardCharsets.UTF_8), ignoresCase)))
          .markCandidates(selection, flags);
      for (int index = 0; index < flags.length; index++) {
        String text = values.getText(selection.getRow(index));
        if (ignoresCase
            ? text.toLowerCase(Locale.ROOT).contains(literal.toLowerCase(Locale.ROOT))
            : text.contains(literal)) {
          assertThat(flags[index]).as("literal=%s text=%s", literal, text).isEqualTo(-1);
        } else if (!ignoresCase) {
          otherRowCount++;
          falsePositiveCount -= flags[index];
        }
      }
    }
    assertThat(falsePositiveCount).isLessThan(otherRowCount / 20);
  }
}
