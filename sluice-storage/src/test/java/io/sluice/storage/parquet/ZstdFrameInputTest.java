package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import io.sluice.storage.store.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZstdFrameInputTest implements MemoryBudget {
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

    PageBuffers buffers = new PageBuffers();
    ByteInput source = new ByteInput(buffers, this);
    source.resetToStream(new ByteArrayInputStream(output.toByteArray()), output.size(), 1001);
    ByteInput target = new ByteInput(buffers, this);
    new PageDecompressor(buffers, this)
        .decompressPage(
            CompressionCodec.ZSTD, source, output.size(), page.length, () -> source, target);

    assertThat(Arrays.mismatch(target.readAllBytes(), page)).isEqualTo(-1);
    assertThat(reservedBytes).isBetween(2L << LAST_WINDOW_LOG, 3L << LAST_WINDOW_LOG);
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
