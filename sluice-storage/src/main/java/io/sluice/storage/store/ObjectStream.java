package io.sluice.storage.store;

import java.io.InputStream;

/** The bytes of an object from a position onwards. The caller bounds the reads. */
public final class ObjectStream extends InputStream {
  private final ReadableObject object;
  private long position;

  public ObjectStream(ReadableObject object, long position) {
    this.object = object;
    this.position = position;
  }

  @Override
  public int read() {
    byte[] next = new byte[1];
    return read(next, 0, 1) == 1 ? next[0] & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    object.readFully(position, target, offset, length);
    position += length;
    return length;
  }

  @Override
  public long skip(long length) {
    position += length;
    return length;
  }
}
