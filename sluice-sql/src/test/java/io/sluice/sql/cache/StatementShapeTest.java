package io.sluice.sql.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementShapeTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " <=> ",
      quoteCharacter = '`',
      textBlock =
          """
          a = 1 AND b = 'x' <=> a = 22 AND b = $$it's$$
          a = 7 AND b = 7 <=> a = 8 AND b = 8
          a = 1.25 /* request 1 */ <=> a = 9.75 /* request 22 */
          """)
  void sharesKey(String first, String second) {
    assertThat(StatementShape.scanShape(first).key())
        .isEqualTo(StatementShape.scanShape(second).key());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " <=> ",
      quoteCharacter = '`',
      textBlock =
          """
          a = 1 <=> a = '1'
          a = 2147483647 <=> a = 2147483648
          a = 1.5 <=> a = 1.50
          a = 7 AND b = 7 <=> a = 7 AND b = 8
          a/**/b <=> ab
          "a'1'" <=> "a'2'"
          a1 = $1 <=> a1 = $2
          """)
  void separatesKeys(String first, String second) {
    assertThat(StatementShape.scanShape(first).key())
        .isNotEqualTo(StatementShape.scanShape(second).key());
  }

  @Test
  void findsEqualLiteralsInLongLists() {
    String list =
        IntStream.range(0, 100).mapToObj(String::valueOf).collect(Collectors.joining(","));
    assertThat(
            Stream.of(",5", ",50", ",51", ",500")
                .map(last -> StatementShape.scanShape(list + last).key()))
        .doesNotHaveDuplicates();
  }
}
