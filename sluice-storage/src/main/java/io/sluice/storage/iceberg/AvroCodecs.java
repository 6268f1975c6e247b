package io.sluice.storage.iceberg;

import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import io.airlift.compress.v3.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.Inflater;
import java.util.zip.InflaterOutputStream;
import org.apache.avro.file.Codec;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.iceberg.util.ByteBuffers;

/**
 * Decompresses the blocks of manifests in Java, within the {@link AvroBlockBudget}. Avro's own
 * codecs unpack native libraries into the temporary directory, and stay unusable if that fails
 * once.
 */
final class AvroCodecs {
  /** The densest element is a copy of 64 bytes, which takes three. */
  private static final int MAX_SNAPPY_RATIO = 22;

  private interface BlockDecompressor {
    byte[] decompressBlock(byte[] block) throws IOException;
  }

  private AvroCodecs() {}

  /** Replaces the codecs with which this process reads Avro files. */
  static void registerCodecs() {
    registerCodec(DataFileConstants.ZSTANDARD_CODEC, AvroCodecs::decompressZstd);
    registerCodec(DataFileConstants.DEFLATE_CODEC, AvroCodecs::decompressDeflate);
    registerCodec(DataFileConstants.SNAPPY_CODEC, AvroCodecs::decompressSnappy);
  }

  /** Holds a block up to the size that the budget permits, and only counts the rest. */
  private static final class BlockOutput extends OutputStream {
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private long byteCount;

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      byteCount += length;
      if (byteCount <= AvroBlockBudget.getMaxBlockBytes()) {
        content.write(bytes, offset, length);
      } else if (byteCount > Integer.MAX_VALUE) {
        AvroBlockBudget.checkBlockSize(byteCount);
      }
    }

    byte[] copyBlock() throws IOException {
      AvroBlockBudget.checkBlockSize(byteCount);
      return content.toByteArray();
    }
  }

  private static byte[] decompressZstd(byte[] block) throws IOException {
    BlockOutput output = new BlockOutput();
    try (InputStream input = new ZstdInputStream(new ByteArrayInputStream(block))) {
      input.transferTo(output);
    }
    return output.copyBlock();
  }

  private static byte[] decompressDeflate(byte[] block) throws IOException {
    BlockOutput output = new BlockOutput();
    try (Inflater inflater = new Inflater(true);
        OutputStream compressed = new InflaterOutputStream(output, inflater)) {
      compressed.write(block);
    }
    return output.copyBlock();
  }

  /** A block ends with the CRC-32 of its uncompressed bytes. */
  private static byte[] decompressSnappy(byte[] block) throws IOException {
    SnappyJavaDecompressor decompressor = new SnappyJavaDecompressor();
    int compressedBytes = block.length - Integer.BYTES;
    int outputBytes = decompressor.getUncompressedLength(block, 0);
    if (outputBytes > (long) MAX_SNAPPY_RATIO * compressedBytes) {
      throw new IOException(
          "a Snappy block of size=%d declares uncompressed_size=%d"
              .formatted(compressedBytes, outputBytes));
    }
    AvroBlockBudget.checkBlockSize(outputBytes);
    byte[] output = new byte[outputBytes];
    decompressor.decompress(block, 0, compressedBytes, output, 0, output.length);
    CRC32 checksum = new CRC32();
    checksum.update(output);
    if ((int) checksum.getValue() != ByteBuffer.wrap(block).getInt(compressedBytes)) {
      throw new IOException("the CRC of a Snappy block does not match");
    }
    return output;
  }

  private static void registerCodec(String name, BlockDecompressor decompressor) {
    Codec codec =
        new Codec() {
          @Override
          public String getName() {
            return name;
          }

          @Override
          public ByteBuffer compress(ByteBuffer block) {
            throw new UnsupportedOperationException("Sluice never writes Avro files");
          }

          @Override
          public ByteBuffer decompress(ByteBuffer block) throws IOException {
            return ByteBuffer.wrap(decompressor.decompressBlock(ByteBuffers.toByteArray(block)));
          }

          @Override
          public boolean equals(Object other) {
            return this == other;
          }

          @Override
          public int hashCode() {
            return name.hashCode();
          }
        };
    CodecFactory.addCodec(
        name,
        new CodecFactory() {
          @Override
          protected Codec createInstance() {
            return codec;
          }
        });
  }
}
