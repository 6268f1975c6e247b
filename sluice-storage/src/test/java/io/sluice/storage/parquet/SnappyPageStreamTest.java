package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.sluice.storage.store.UnlimitedBudget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnappyPageStreamTest {

  @ParameterizedTest
  @ValueSource(ints = {4, 70, 100_000})
  void restoresLiteralsAndCopies(int maxRunLength) throws IOException {
    Random random = new Random(maxRunLength);
    byte[] expected = new byte[1 << 20];
    for (int index = 1; index < expected.length; ) {
      int end = Math.min(expected.length, index + 1 + random.nextInt(maxRunLength));
      int distance = random.nextInt(Math.min(index, 1 << random.nextInt(16)));
      boolean isLiteral = distance == 0 || random.nextBoolean();
      for (; index < end; index++) {
        expected[index] = isLiteral ? (byte) random.nextInt() : expected[index - distance];
      }
    }
    SnappyCompressor compressor = SnappyCompressor.create();
    byte[] block = new byte[compressor.maxCompressedLength(expected.length)];
    int length = compressor.compress(expected, 0, expected.length, block, 0, block.length);
    assertThat(decompressBlock(block, length)).isEqualTo(expected);
  }

  @Test
  void rejectsTruncatedLiteral() {
    assertThatThrownBy(() -> decompressBlock(new byte[] {4, 3 << 2, 'a', 'b'}, 4))
        .isInstanceOf(MalformedParquetException.class);
  }

  private static byte[] decompressBlock(byte[] block, int length) throws IOException {
    ByteInput source = new ByteInput(new PageBuffers(), new UnlimitedBudget());
    source.resetToStream(new ByteArrayInputStream(block), length, 1000);
    return new SnappyPageStream(
            source,
            length,
            () -> {
              throw new AssertionError("the block was not streamed");
            })
        .readAllBytes();
  }
}
