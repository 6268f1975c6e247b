package io.sluice.storage.parquet;

import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.compress.v3.zstd.ZstdInputStream;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** Decompresses pages: ordinary ones at once, and large ones as their values are read. */
final class PageDecompressor {
  /** Some writers put a whole column chunk of up to 100 MB in one page. */
  static final int MAX_BUFFERED_PAGE_BYTES = 4 << 20;

  private static final int STREAM_WINDOW_BYTES = 64 * 1024;
  private static final int ZSTD_WINDOW_LIMIT_BYTES = 8 << 20;
  private static final int HADOOP_BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

  private final ScopedBudget streamBudget;

  /** Holds a large Snappy page that cannot be streamed. */
  private final ByteInput wholePage;

  PageDecompressor(PageBuffers buffers, MemoryBudget budget) {
    this.streamBudget = new ScopedBudget(budget);
    this.wholePage = new ByteInput(buffers, budget);
  }

  /**
   * Decompresses a streamed page once in advance if its codec has a checksum. That comes last, and
   * a scan may use the first values and never read the rest.
   *
   * @param rereader returns the next {@code compressedBytes} of {@code source}, which stays as it
   *     is
   */
  void verifyStream(
      CompressionCodec codec,
      ByteInput source,
      int compressedBytes,
      int pageBytes,
      Supplier<ByteInput> rereader)
      throws IOException {
    if (isStreamed(codec, pageBytes, source)
        && (codec == CompressionCodec.GZIP
            || (codec == CompressionCodec.ZSTD && hasZstdChecksum(source)))) {
      try (InputStream stream = openStream(codec, rereader.get(), compressedBytes, pageBytes)) {
        // Gzip computes its checksum from this buffer, and the default one is shared by all
        // threads.
        byte[] buffer = new byte[IOUtils.DEFAULT_BUFFER_SIZE];
        if (IOUtils.skip(stream, pageBytes + 1L, () -> buffer) != pageBytes) {
          throw new MalformedParquetException("page does not have byte_count=" + pageBytes);
        }
      }
    }
  }

  /**
   * Makes {@code target} the decompressed form of the next {@code compressedBytes} of {@code
   * source}. The target may keep reading from the source until it is reset.
   *
   * @param rereader returns the same bytes again
   */
  void decompressPage(
      CompressionCodec codec,
      ByteInput source,
      int compressedBytes,
      int pageBytes,
      Supplier<ByteInput> rereader,
      ByteInput target)
      throws IOException {
    if (pageBytes == 0) {
      target.resetToLength(0);
    } else if (codec == CompressionCodec.SNAPPY && isStreamed(codec, pageBytes, source)) {
      streamBudget.reserveAtLeast(SnappyPageStream.BUFFER_BYTES);
      Supplier<InputStream> wholePageReader =
          () -> {
            decompressBlock(codec, rereader.get(), compressedBytes, pageBytes, wholePage);
            return wholePage;
          };
      target.resetToStream(
          new SnappyPageStream(source, compressedBytes, wholePageReader),
          pageBytes,
          STREAM_WINDOW_BYTES);
    } else if (isStreamed(codec, pageBytes, source)) {
      if (codec == CompressionCodec.BROTLI) {
        streamBudget.reserveAtLeast(StreamWindows.measureBrotliDecoder(source, pageBytes));
      }
      target.resetToStream(
          openStream(codec, source, compressedBytes, pageBytes), pageBytes, STREAM_WINDOW_BYTES);
    } else if (codec == CompressionCodec.UNCOMPRESSED) {
      source.moveBytes(compressedBytes, target);
    } else if (codec == CompressionCodec.GZIP || codec == CompressionCodec.BROTLI) {
      try (InputStream stream = openStream(codec, source, compressedBytes, pageBytes)) {
        // Reading past the end makes gzip verify its own checksum.
        if (stream.readNBytes(target.resetToLength(pageBytes), 0, pageBytes) < pageBytes
            || stream.read() >= 0) {
          throw new MalformedParquetException("page does not have byte_count=" + pageBytes);
        }
      }
    } else {
      decompressBlock(codec, source, compressedBytes, pageBytes, target);
    }
  }

  private static void decompressBlock(
      CompressionCodec codec,
      ByteInput source,
      int compressedBytes,
      int pageBytes,
      ByteInput target) {
    int offset = source.consumeBytes(compressedBytes);
    byte[] input = source.getBuffer();
    byte[] output = target.resetToLength(pageBytes);
    if (codec == CompressionCodec.LZ4
        && decompressHadoopBlocks(ByteBuffer.wrap(input, offset, compressedBytes), output)
            == pageBytes) {
      return;
    }
    int byteCount =
        createDecompressor(codec).decompress(input, offset, compressedBytes, output, 0, pageBytes);
    if (byteCount != pageBytes) {
      throw new MalformedParquetException(
          "page has byte_count=%d, expected %d".formatted(byteCount, pageBytes));
    }
  }

  private static boolean isStreamed(CompressionCodec codec, int pageBytes, ByteInput source) {
    return switch (codec) {
      case LZ4, LZO -> false;
      case UNCOMPRESSED, SNAPPY, LZ4_RAW, GZIP, BROTLI -> pageBytes > MAX_BUFFERED_PAGE_BYTES;
      case ZSTD ->
          pageBytes > MAX_BUFFERED_PAGE_BYTES
              && StreamWindows.readZstdWindowBytes(source) < ZSTD_WINDOW_LIMIT_BYTES;
    };
  }

  private static boolean hasZstdChecksum(ByteInput source) {
    int offset = source.requireBytes(Integer.BYTES + 1) + Integer.BYTES;
    return (source.getBuffer()[offset] & 0x04) != 0;
  }

  private InputStream openStream(
      CompressionCodec codec, ByteInput source, int compressedBytes, int pageBytes)
      throws IOException {
    InputStream compressed =
        BoundedInputStream.builder().setInputStream(source).setMaxCount(compressedBytes).get();
    return switch (codec) {
      case GZIP -> new GZIPInputStream(compressed, 8192);
      case BROTLI -> new BrotliInputStream(compressed);
      case LZ4_RAW -> {
        streamBudget.reserveAtLeast(StreamWindows.LZ4_DECODER_BYTES);
        yield new BlockLZ4CompressorInputStream(compressed);
      }
      case ZSTD ->
          new ZstdInputStream(new ZstdFrameInput(source, compressedBytes, pageBytes, streamBudget));
      case UNCOMPRESSED -> compressed;
      case SNAPPY, LZ4, LZO ->
          throw QueryException.createUnsupported("Parquet compression " + codec);
    };
  }

  private static Decompressor createDecompressor(CompressionCodec codec) {
    return switch (codec) {
      case SNAPPY -> SnappyDecompressor.create();
      case ZSTD -> ZstdDecompressor.create();
      case LZ4, LZ4_RAW -> Lz4Decompressor.create();
      default -> throw QueryException.createUnsupported("Parquet compression codec " + codec);
    };
  }

  /**
   * Decompresses LZ4 blocks in Hadoop's framing and returns the output size, or -1 if the input is
   * not framed that way: some writers store one raw block under the same codec. A block has its
   * output size and one or more chunks, each of which begins with its compressed size.
   */
  private static int decompressHadoopBlocks(ByteBuffer input, byte[] output) {
    Decompressor decompressor = Lz4Decompressor.create();
    int outputBytes = 0;
    while (input.remaining() >= HADOOP_BLOCK_HEADER_BYTES) {
      int blockBytes = input.getInt();
      if (Integer.compareUnsigned(blockBytes, output.length - outputBytes) > 0) {
        return -1;
      }
      int blockEnd = outputBytes + blockBytes;
      do {
        int compressedBytes = input.remaining() < Integer.BYTES ? -1 : input.getInt();
        if (Integer.compareUnsigned(compressedBytes, input.remaining()) > 0) {
          return -1;
        }
        try {
          outputBytes +=
              decompressor.decompress(
                  input.array(),
                  input.arrayOffset() + input.position(),
                  compressedBytes,
                  output,
                  outputBytes,
                  blockEnd - outputBytes);
        } catch (MalformedInputException | IllegalArgumentException _) {
          return -1;
        }
        input.position(input.position() + compressedBytes);
      } while (outputBytes < blockEnd);
    }
    return input.hasRemaining() ? -1 : outputBytes;
  }
}
