package io.sluice.bench.fleet;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** The content of a request in S3's {@code aws-chunked} encoding, without its signatures. */
final class ChunkedPayload extends InputStream {
  private final InputStream input;
  private long remainingChunkBytes;

  ChunkedPayload(InputStream input) {
    this.input = input;
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (remainingChunkBytes == 0) {
      String header = readLine();
      // An empty line ends the previous chunk.
      header = header.isEmpty() ? readLine() : header;
      remainingChunkBytes = Long.parseLong(header.split(";")[0], 16);
      if (remainingChunkBytes == 0) {
        return -1;
      }
    }
    int count = input.read(target, offset, (int) Math.min(length, remainingChunkBytes));
    remainingChunkBytes -= Math.max(0, count);
    return count;
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int character = input.read(); character != '\n'; character = input.read()) {
      if (character < 0) {
        throw new EOFException("the request ended within a chunk header");
      }
      line.append((char) character);
    }
    return line.toString().strip();
  }
}
