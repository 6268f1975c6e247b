package io.sluice.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import org.junit.jupiter.api.Test;

class RowMappingTest {
  @Test
  void keepsItsResultsAndTakesNoMoreAfterAFailedAddition() {
    RowMapping mapping = new RowMapping(DataType.TEXT, 3);
    mapping.addRows(new int[] {0}, 1, createVector("first"));
    assertThatThrownBy(() -> mapping.addRows(new int[] {3}, 1, createVector("interrupted")))
        .isInstanceOf(IndexOutOfBoundsException.class);

    mapping.addRows(new int[] {1}, 1, createVector("later"));

    DictionaryVector results = new DictionaryVector();
    assertThat(mapping.tryReadRows(new int[] {1}, 1, results)).isFalse();
    assertThat(mapping.tryReadRows(new int[] {0}, 1, results)).isTrue();
    assertThat(results.getValue(0).toBytes()).asString().isEqualTo("first");
  }

  private static BytesVector createVector(String text) {
    BytesVector vector = new BytesVector();
    vector.appendText(text);
    return vector;
  }
}
