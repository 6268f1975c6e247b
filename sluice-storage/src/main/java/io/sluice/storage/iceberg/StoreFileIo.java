package io.sluice.storage.iceberg;

import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.iceberg.io.ByteBufferInputStream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Lets iceberg-core read metadata files from an {@link ObjectStore}. It cannot write. */
final class StoreFileIo implements FileIO {
  private static final long serialVersionUID = 1;

  private final transient ObjectStore store;

  StoreFileIo(ObjectStore store) {
    this.store = store;
  }

  @Override
  public InputFile newInputFile(String location) {
    return newInputFile(location, store.readSize(location));
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    return new InputFile() {
      @Override
      public long getLength() {
        return length;
      }

      @Override
      public SeekableInputStream newStream() {
        return readContent(StoredObject.createImmutable(location, length));
      }

      @Override
      public String location() {
        return location;
      }

      @Override
      public boolean exists() {
        return true;
      }
    };
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw new UnsupportedOperationException("Sluice never writes to tables: " + location);
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("Sluice never deletes from tables: " + location);
  }

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  /** Metadata files are a few megabytes and are read to their end, so one request fetches each. */
  private SeekableInputStream readContent(StoredObject object) {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(object.size()));
    try (ReadableObject input = store.openObject(object)) {
      input.readFully(0, content.array(), content.arrayOffset(), content.capacity());
    }
    return ByteBufferInputStream.wrap(content);
  }
}
