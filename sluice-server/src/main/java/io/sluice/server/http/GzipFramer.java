package io.sluice.server.http;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * Frames the pieces of one response as a gzip stream. Each piece is compressed by itself and ends
 * on a byte boundary, so a client can read it at once, and a stalled response holds no compressor.
 */
final class GzipFramer {
  static final int MAX_STORED_BLOCK_BYTES = 0xFFFF;

  /** The magic number, the method deflate, no flags, no time and an unknown operating system. */
  private static final byte[] HEADER = {0x1F, (byte) 0x8B, 8, 0, 0, 0, 0, 0, 0, (byte) 0xFF};

  private static final byte[] EMPTY_FINAL_BLOCK = {3, 0};
  private static final int OUTPUT_STEP_BYTES = 4 << 10;
  private static final ThreadLocal<Deflater> DEFLATERS =
      ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED, true));

  private final CRC32 checksum = new CRC32();
  private boolean isHeaderWritten;

  /** Modulo 2^32, as the format has it. */
  private int inputByteCount;

  /** Appends the readable bytes of {@code piece} to {@code output}, which has an array. */
  void writeCompressed(ByteBuf piece, ByteBuf output) {
    addInput(piece, output);
    Deflater deflater = DEFLATERS.get();
    deflater.reset();
    deflater.setInput(piece.nioBuffer());
    int length;
    do {
      output.ensureWritable(OUTPUT_STEP_BYTES);
      ByteBuffer space = output.nioBuffer(output.writerIndex(), OUTPUT_STEP_BYTES);
      length = deflater.deflate(space, Deflater.SYNC_FLUSH);
      output.writerIndex(output.writerIndex() + length);
    } while (length == OUTPUT_STEP_BYTES);
    deflater.reset();
  }

  /** Appends the header after which the caller sends {@code block} without compression. */
  void writeStoredHeader(ByteBuf block, ByteBuf output) {
    addInput(block, output);
    output.writeByte(0).writeShortLE(block.readableBytes()).writeShortLE(~block.readableBytes());
  }

  void writeTrailer(ByteBuf output) {
    output.writeBytes(EMPTY_FINAL_BLOCK);
    output.writeIntLE((int) checksum.getValue()).writeIntLE(inputByteCount);
  }

  private void addInput(ByteBuf piece, ByteBuf output) {
    if (!isHeaderWritten) {
      isHeaderWritten = true;
      output.writeBytes(HEADER);
    }
    checksum.update(piece.nioBuffer());
    inputByteCount += piece.readableBytes();
  }
}
