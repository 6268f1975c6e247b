package io.sluice.ingest.file;

import io.sluice.storage.store.RoutingObjectStore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses the store by a location's scheme. */
public final class RoutingFileStore implements FileStore {
  private final FileStore local = new LocalFileStore();
  private final FileStore s3;

  /** Creates a store that shares the S3 client of {@code objects}. */
  public RoutingFileStore(RoutingObjectStore objects) {
    this.s3 = new S3FileStore(objects);
  }

  @Override
  public byte @Nullable [] readFile(String location) {
    return chooseStore(location).readFile(location);
  }

  @Override
  public byte @Nullable [] readRange(String location, long position, int length) {
    return chooseStore(location).readRange(location, position, length);
  }

  @Override
  public boolean hasFile(String location) {
    return chooseStore(location).hasFile(location);
  }

  @Override
  public void visitFiles(String directory, Consumer<FileEntry> visitor) {
    chooseStore(directory).visitFiles(directory, visitor);
  }

  @Override
  public void writeFile(String location, byte[] content) {
    chooseStore(location).writeFile(location, content);
  }

  @Override
  public boolean createFileIfAbsent(String location, byte[] content) {
    return chooseStore(location).createFileIfAbsent(location, content);
  }

  @Override
  public void replaceFile(String location, byte[] content) {
    chooseStore(location).replaceFile(location, content);
  }

  @Override
  public void syncDirectory(String directory) {
    chooseStore(directory).syncDirectory(directory);
  }

  @Override
  public void deleteFile(String location) {
    chooseStore(location).deleteFile(location);
  }

  private FileStore chooseStore(String location) {
    return RoutingObjectStore.isLocal(location) ? local : s3;
  }
}
