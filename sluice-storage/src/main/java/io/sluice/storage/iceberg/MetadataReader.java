package io.sluice.storage.iceberg;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.storage.iceberg.MetadataPruner.RereadException;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ObjectStream;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.TransientMemory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.UnsynchronizedBufferedInputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * Parses the metadata of one table within reserved memory. A document that needs more than the
 * previous one is read again with a larger reservation. Thread-safe.
 */
final class MetadataReader {
  private static final long MIN_KEPT_BYTES = 32 * 1024;

  /** A tree of the text, one more element of it and the parsed metadata exist at the same time. */
  private static final int PARSED_BYTES_PER_BYTE = 24;

  private static final int RETAINED_BYTES_PER_BYTE = 6;
  private static final int MAX_WINDOW_BYTES = 1 << 20;

  private final ObjectStore store;
  private final TransientMemory memory;

  /** The length of the kept text for which the next read first reserves memory. */
  private volatile long expectedKeptBytes = MIN_KEPT_BYTES;

  record ParsedMetadata(TableMetadata metadata, long retainedBytes) {}

  /** One read of a document. */
  final class Attempt {
    private final String location;
    private final long limitBytes;
    private final Map<String, Long> earlierIds;

    private Attempt(String location, long limitBytes, Map<String, Long> earlierIds) {
      this.location = location;
      this.limitBytes = limitBytes;
      this.earlierIds = earlierIds;
    }

    /** Runs {@code step}, which reads a reply, with memory for {@link #parseMetadata}. */
    <T> T runRemoteStep(Supplier<T> step) {
      return memory.runRemoteStep(getParseBytes(), location, step);
    }

    private long getParseBytes() {
      return PARSED_BYTES_PER_BYTE * limitBytes;
    }

    /** Parses the object at the current token of {@code parser}. */
    ParsedMetadata parseMetadata(JsonParser parser) {
      try {
        MetadataPruner pruner = new MetadataPruner(parser, limitBytes, earlierIds);
        JsonNode tree = pruner.readTree();
        expectedKeptBytes = MIN_KEPT_BYTES + pruner.getKeptBytes();
        return new ParsedMetadata(
            TableMetadataParser.fromJson(location, tree),
            RETAINED_BYTES_PER_BYTE * pruner.getKeptBytes());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  MetadataReader(ObjectStore store, TransientMemory memory) {
    this.store = store;
    this.memory = memory;
  }

  /** Reads a metadata file. Blocks, and fails with 53200 if what is kept does not fit. */
  ParsedMetadata readMetadata(StoredObject object) {
    return new StoreFileIo(store)
        .readMetadata(
            object.location(),
            () ->
                runAttempts(
                    object.location(),
                    attempt ->
                        memory.runStep(
                            getWindowBytes(object) + attempt.getParseBytes(),
                            object.location(),
                            () -> parseFile(object, attempt))));
  }

  /** Calls {@code reader}, which reads its document from the start, until an attempt suffices. */
  <T> T runAttempts(String location, Function<Attempt, T> reader) {
    Attempt attempt = new Attempt(location, expectedKeptBytes, Map.of());
    // After a refusal, the next document may be smaller.
    expectedKeptBytes = MIN_KEPT_BYTES;
    while (true) {
      try {
        return reader.apply(attempt);
      } catch (RereadException reread) {
        attempt = new Attempt(location, reread.limitBytes, reread.currentIds);
      }
    }
  }

  private ParsedMetadata parseFile(StoredObject object, Attempt attempt) {
    try (ReadableObject input = store.openObject(object);
        JsonParser parser = JsonUtil.factory().createParser(openStream(object, input))) {
      parser.nextToken();
      return attempt.parseMetadata(parser);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static int getWindowBytes(StoredObject object) {
    return Math.clamp(object.size(), 1, MAX_WINDOW_BYTES);
  }

  private static InputStream openStream(StoredObject object, ReadableObject input)
      throws IOException {
    InputStream stream =
        new UnsynchronizedBufferedInputStream.Builder()
            .setInputStream(
                BoundedInputStream.builder()
                    .setInputStream(new ObjectStream(input, 0))
                    .setMaxCount(object.size())
                    .get())
            .setBufferSize(getWindowBytes(object))
            .get();
    return TableMetadataParser.Codec.fromFileName(object.location())
            == TableMetadataParser.Codec.GZIP
        ? new GZIPInputStream(stream)
        : stream;
  }
}
