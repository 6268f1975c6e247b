package io.sluice.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VectorHasherTest {
  @Test
  void distinguishesRunsOfSetBitsByFingerprint() {
    byte[] bytes = new byte[8192];
    Arrays.fill(bytes, (byte) -1);
    assertThat(
            IntStream.range(1, bytes.length)
                .mapToLong(length -> VectorHasher.computeFingerprint(bytes, 0, length)))
        .doesNotHaveDuplicates()
        .doesNotContain(0L);
  }
}
