package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.Supplier;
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
    return createInputFile(StoredObject.createImmutable(location, length));
  }

  InputFile createInputFile(StoredObject object) {
    return new InputFile() {
      @Override
      public long getLength() {
        return object.size();
      }

      @Override
      public SeekableInputStream newStream() {
        return ByteBufferInputStream.wrap(ByteBuffer.wrap(readContent(object)));
      }

      @Override
      public String location() {
        return object.location();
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
  byte[] readContent(StoredObject object) {
    byte[] content = new byte[Math.toIntExact(object.size())];
    try (ReadableObject input = store.openObject(object)) {
      input.readFully(0, content, 0, content.length);
    }
    return content;
  }

  /** Runs {@code reader}. Its failures count as transient: the file may still be being written. */
  static <T> T readMetadata(String location, Supplier<T> reader) {
    try {
      return reader.get();
    } catch (QueryException failure) {
      throw failure;
    } catch (RuntimeException failure) {
      throw ObjectStore.createIoError(location, failure);
    }
  }
}
