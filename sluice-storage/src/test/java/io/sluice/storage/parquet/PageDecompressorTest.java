package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.sluice.storage.store.UnlimitedBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;

class PageDecompressorTest {
  private static final int PAGE_BYTES = 2 * PageDecompressor.MAX_BUFFERED_PAGE_BYTES;

  @Test
  void verifiesLargeGzipPagesOnSeveralThreads() {
    IntStream.range(0, 32)
        .parallel()
        .forEach(seed -> assertThatCode(() -> verifyPage(seed)).doesNotThrowAnyException());
  }

  private static void verifyPage(int seed) throws IOException {
    byte[] block = new byte[1024];
    new Random(seed).nextBytes(block);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(output)) {
      for (int offset = 0; offset < PAGE_BYTES; offset += block.length) {
        gzip.write(block);
      }
    }
    byte[] page = output.toByteArray();
    PageBuffers buffers = new PageBuffers();
    ByteInput input = new ByteInput(buffers, new UnlimitedBudget());
    PageDecompressor decompressor = new PageDecompressor(buffers, new UnlimitedBudget());
    for (int round = 0; round < 8; round++) {
      input.resetToStream(new ByteArrayInputStream(page), page.length, page.length);
      decompressor.verifyStream(CompressionCodec.GZIP, input, page.length, PAGE_BYTES, () -> input);
    }
  }
}
