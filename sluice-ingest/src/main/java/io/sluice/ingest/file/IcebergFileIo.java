package io.sluice.ingest.file;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/**
 * Lets iceberg-core read and write immutable metadata files, each as a whole. It ignores the
 * library's deletions: after a lost reply, the library may take a commit's files for unused.
 */
public final class IcebergFileIo implements FileIO {
  /** The size of the cache, which spares a commit the reads of the previous one's files. */
  public static final int CACHE_BYTES = 1 << 20;

  private static final long serialVersionUID = 1;
  private static final int ENTRY_BYTES = 512;

  private final transient FileStore store;
  private final transient Cache<String, byte[]> cache;
  private final transient Consumer<String> writeListener;

  public IcebergFileIo(FileStore store) {
    this(
        store,
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES)
            .<String, byte[]>weigher((_, content) -> ENTRY_BYTES + content.length)
            .build(),
        _ -> {});
  }

  private IcebergFileIo(
      FileStore store, Cache<String, byte[]> cache, Consumer<String> writeListener) {
    this.store = store;
    this.cache = cache;
    this.writeListener = writeListener;
  }

  /** Returns a view that passes the location of each file to {@code listener} before its write. */
  public IcebergFileIo withWriteListener(Consumer<String> listener) {
    return new IcebergFileIo(store, cache, listener);
  }

  public FileStore getStore() {
    return store;
  }

  /** Returns the content, which the caller must not change, or throws if the file is missing. */
  public byte[] readFile(String location) {
    byte[] content = cache.getIfPresent(location);
    if (content == null) {
      content = store.readFile(location);
      if (content == null) {
        throw createMissingError(location);
      }
      cacheContent(location, content);
    }
    return content;
  }

  /** Returns exactly {@code length} bytes, or throws if the file is missing. */
  public byte[] readRange(String location, long position, int length) {
    byte[] content = store.readRange(location, position, length);
    if (content == null) {
      throw createMissingError(location);
    }
    return content;
  }

  public void writeFile(String location, byte[] content) {
    writeListener.accept(location);
    store.writeFile(location, content);
    cacheContent(location, content);
  }

  @Override
  public InputFile newInputFile(String location) {
    return new InMemoryInputFile(location, readFile(location));
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new OutputFile() {
      @Override
      public PositionOutputStream create() {
        return new FileOutput(location);
      }

      @Override
      public PositionOutputStream createOrOverwrite() {
        return create();
      }

      @Override
      public String location() {
        return location;
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(location);
      }
    };
  }

  @Override
  public void deleteFile(String location) {}

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  private void cacheContent(String location, byte[] content) {
    if (content.length <= CACHE_BYTES / 8) {
      cache.put(location, content);
    }
  }

  private static NotFoundException createMissingError(String location) {
    return new NotFoundException("file \"%s\" does not exist", location);
  }

  private final class FileOutput extends PositionOutputStream {
    private final String location;
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private boolean isWritten;

    FileOutput(String location) {
      this.location = location;
    }

    @Override
    public long getPos() {
      return content.size();
    }

    @Override
    public void write(int value) {
      content.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      content.write(bytes, offset, length);
    }

    /** After a failure, a further call must not report success without the file. */
    @Override
    public void close() {
      if (!isWritten) {
        writeFile(location, content.toByteArray());
        isWritten = true;
      }
    }
  }
}
