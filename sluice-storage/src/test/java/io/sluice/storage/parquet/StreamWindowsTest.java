package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import io.airlift.compress.v3.lz4.Lz4Compressor;
import io.sluice.storage.store.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamWindowsTest implements MemoryBudget {
  private static final int LAST_WINDOW_LOG = 22;

  private long reservedBytes;

  @Override
  public void reserve(long bytes) {
    reservedBytes += bytes;
  }

  @Override
  public void release(long bytes) {
    reservedBytes -= bytes;
  }

  /** The frames have raw, run-length and compressed blocks, and headers of several lengths. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reservesWindowOfLastZstdFrame(boolean hasChecksum) throws IOException {
    byte[] page = new byte[8 << 20];
    Random random = new Random(1);
    for (int index = 0; index < 600_000; index++) {
      page[index] = (byte) random.nextInt(index < 300_000 ? 256 : 4);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int offset = 1 << 20;
    output.write(compressFrame(Arrays.copyOf(page, offset), 17, hasChecksum));
    for (int length : new int[] {0, 100, 1000, 100_000}) {
      output.write(Zstd.compress(Arrays.copyOfRange(page, offset, offset + length)));
      offset += length;
    }
    output.write(
        compressFrame(Arrays.copyOfRange(page, offset, page.length), LAST_WINDOW_LOG, hasChecksum));

    assertDecompresses(CompressionCodec.ZSTD, output.toByteArray(), page);
    assertThat(reservedBytes).isBetween(2L << LAST_WINDOW_LOG, 3L << LAST_WINDOW_LOG);
  }

  @Test
  void reservesBufferOfLz4Decoder() throws IOException {
    byte[] page = new byte[8 << 20];
    byte[] block = new byte[1 << 24];
    int length = Lz4Compressor.create().compress(page, 0, page.length, block, 0, block.length);

    assertDecompresses(CompressionCodec.LZ4_RAW, Arrays.copyOf(block, length), page);
    assertThat(reservedBytes).isGreaterThan(256 * 1024);
  }

  private void assertDecompresses(CompressionCodec codec, byte[] compressed, byte[] page)
      throws IOException {
    PageBuffers buffers = new PageBuffers();
    ByteInput source = new ByteInput(buffers, this);
    source.resetToStream(new ByteArrayInputStream(compressed), compressed.length, 1001);
    ByteInput target = new ByteInput(buffers, this);
    new PageDecompressor(buffers, this)
        .decompressPage(codec, source, compressed.length, page.length, () -> source, target);
    assertThat(Arrays.mismatch(target.readAllBytes(), page)).isEqualTo(-1);
  }

  private static byte[] compressFrame(byte[] content, int windowLog, boolean hasChecksum)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ZstdOutputStream zstd = new ZstdOutputStream(output, 1)) {
      zstd.setChecksum(hasChecksum).setWindowLog(windowLog).write(content);
    }
    return output.toByteArray();
  }
}
