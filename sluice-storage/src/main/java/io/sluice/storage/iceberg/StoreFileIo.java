package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.ByteBufferInputStream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/** Lets iceberg-core read metadata files from an {@link ObjectStore}. It cannot write. */
final class StoreFileIo implements FileIO {
  private static final long serialVersionUID = 1;

  /** The element type of {@code equality_ids} in the Avro schema of a manifest. */
  private static final Pattern EQUALITY_ID_TYPE =
      Pattern.compile("\\{[^{}]{0,100}\"element-id\"\\s*:\\s*136\\b[^{}]{0,100}}");

  private final transient ObjectStore store;
  private final @Nullable String credentialScope;
  private final boolean readsDeleteManifests;
  private final boolean readsFixedPartitions;

  static {
    AvroCodecs.registerCodecs();
  }

  StoreFileIo(ObjectStore store) {
    this(store, null, false);
  }

  StoreFileIo(ObjectStore store, @Nullable String credentialScope, boolean readsDeleteManifests) {
    this(store, credentialScope, readsDeleteManifests, false);
  }

  private StoreFileIo(
      ObjectStore store,
      @Nullable String credentialScope,
      boolean readsDeleteManifests,
      boolean readsFixedPartitions) {
    this.credentialScope = credentialScope;
    this.store = store;
    this.readsDeleteManifests = readsDeleteManifests;
    this.readsFixedPartitions = readsFixedPartitions;
  }

  /** Returns an instance for the manifests of {@code spec}. */
  StoreFileIo withPartitionSpec(PartitionSpec spec) {
    return new StoreFileIo(
        store, credentialScope, readsDeleteManifests, FixedPartitions.mayHaveFixedField(spec));
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    InputFile file = FileIO.super.newInputFile(manifest);
    if (!readsFixedPartitions) {
      return file;
    }
    byte[] content = readAvroFile(StoredObject.createImmutable(file.location(), file.getLength()));
    return new InMemoryInputFile(
        file.location(), FixedPartitions.convertManifest(manifest, content));
  }

  @Override
  public InputFile newInputFile(String location) {
    return newInputFile(location, store.readSize(location, credentialScope));
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    return createInputFile(StoredObject.createImmutable(location, length));
  }

  private InputFile createInputFile(StoredObject object) {
    return new InputFile() {
      @Override
      public long getLength() {
        return object.size();
      }

      @Override
      public SeekableInputStream newStream() {
        return ByteBufferInputStream.wrap(ByteBuffer.wrap(readAvroFile(object)));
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

  /** Manifests are a few megabytes and are read to their end, so one request fetches each. */
  byte[] readContent(StoredObject object) {
    byte[] content = new byte[Math.toIntExact(object.size())];
    try (ReadableObject input = store.openObject(object.withCredentialScope(credentialScope))) {
      input.readFully(0, content, 0, content.length);
    }
    return content;
  }

  private byte[] readAvroFile(StoredObject object) {
    byte[] content = readContent(object);
    if (!hasCompleteBlocks(content)) {
      throw createDamageError(
          object.location(),
          new IOException(
              "a block of the Avro file of size=%d does not end with its sync marker, or has entries and follows an empty block"
                  .formatted(content.length)));
    }
    return readsDeleteManifests ? narrowEqualityIds(content) : content;
  }

  /**
   * Avro's reader takes an incomplete or empty block for the end of the file, and allocates any
   * size that a block declares.
   */
  private static boolean hasCompleteBlocks(byte[] content) {
    BinaryDecoder input = DecoderFactory.get().binaryDecoder(content, null);
    byte[] marker = new byte[DataFileConstants.SYNC_SIZE];
    byte[] blockMarker = new byte[DataFileConstants.SYNC_SIZE];
    try {
      input.skipFixed(DataFileConstants.MAGIC.length);
      for (long count = input.skipMap(); count > 0; count = input.skipMap()) {
        for (long index = 0; index < count; index++) {
          input.skipString();
          input.skipBytes();
        }
      }
      input.readFixed(marker);
      boolean hasEmptyBlock = false;
      while (!input.isEnd()) {
        long entryCount = input.readLong();
        long blockBytes = input.readLong();
        if (entryCount < 0 || blockBytes < 0 || blockBytes > content.length) {
          return false;
        }
        if (hasEmptyBlock && entryCount > 0) {
          return false;
        }
        hasEmptyBlock = entryCount == 0;
        input.skipFixed((int) blockBytes);
        input.readFixed(blockMarker);
        if (!Arrays.equals(marker, blockMarker)) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * PyIceberg declares the ids as {@code long}, which iceberg-core cannot read. Avro encodes an
   * {@code int} in the same way, so only the schema changes, and keeps its length.
   */
  private static byte[] narrowEqualityIds(byte[] manifest) {
    Matcher matcher = EQUALITY_ID_TYPE.matcher(new String(manifest, StandardCharsets.ISO_8859_1));
    while (matcher.find()) {
      if (matcher.group().contains("\"items\"")) {
        byte[] type =
            matcher.group().replace("\"long\"", "\"int\" ").getBytes(StandardCharsets.ISO_8859_1);
        System.arraycopy(type, 0, manifest, matcher.start(), type.length);
        break;
      }
    }
    return manifest;
  }

  /** Returns the error for a {@code failure} of iceberg-core to read from {@code location}. */
  static QueryException describeFailure(String location, RuntimeException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (String.valueOf(cause.getMessage()).startsWith("Cannot create expression literal")) {
        return QueryException.createUnsupported(
            "an Iceberg default value that is a struct, a list, a map or an explicit null, in \"%s\","
                .formatted(location));
      }
    }
    return ObjectStore.createIoError(location, failure);
  }

  /** Creates the error for a file that the store has delivered with unusable content. */
  static QueryException createDamageError(String location, IOException cause) {
    return UnreadableCommitException.markFailure(ObjectStore.createIoError(location, cause), false);
  }

  /**
   * Runs {@code reader}. Its failures count as transient: the file may still be being written.
   * Those that are no outage of the store have an {@link UnreadableCommitException} as their cause.
   */
  <T> T readMetadata(String location, Supplier<T> reader) {
    try {
      return reader.get();
    } catch (RuntimeException failure) {
      QueryException described =
          failure instanceof QueryException known ? known : describeFailure(location, failure);
      throw isUnreadableFile(location, failure)
          ? UnreadableCommitException.markFailure(described, false)
          : described;
    }
  }

  /** The store throws only query exceptions, which iceberg-core may wrap. */
  private boolean isUnreadableFile(String location, RuntimeException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof QueryException known) {
        return ObjectStore.isDenial(known)
            || (known.getSqlState() == SqlState.UNDEFINED_FILE && hasParentDirectory(location));
      }
    }
    return true;
  }

  /** An absent mount reports each file as missing. S3 has no directories. */
  private boolean hasParentDirectory(String location) {
    try {
      if (RoutingObjectStore.isLocal(location)) {
        var _ = store.readSize(location.substring(0, location.lastIndexOf('/') + 1));
      }
      return true;
    } catch (QueryException _) {
      return false;
    }
  }
}
