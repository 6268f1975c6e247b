package io.sluice.storage.iceberg;

import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ObjectStream;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.TransientMemory;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Parses the metadata files of one table without their history, which grows with each commit and is
 * skipped as it is read. Only the current snapshot and schema, and the last few, stay. Thread-safe.
 */
final class MetadataReader {
  /** {@link CompactionDelay} looks at the snapshots since the previous refresh. */
  private static final Map<String, VersionList> VERSION_LISTS_BY_NAME =
      Map.of(
          "snapshots", new VersionList("snapshot-id", "current-snapshot-id", 32),
          "schemas", new VersionList("schema-id", "current-schema-id", 1));

  private static final Set<String> HISTORY_FIELDS =
      Set.of("snapshot-log", "metadata-log", "statistics", "partition-statistics");
  private static final long NO_ID = -1;
  private static final long MIN_KEPT_BYTES = 32 * 1024;

  /** The text, two trees of it and the parsed metadata exist at the same time. */
  private static final int PARSED_BYTES_PER_BYTE = 24;

  private static final int RETAINED_BYTES_PER_BYTE = 6;
  private static final int MAX_WINDOW_BYTES = 1 << 20;
  private static final int LIMIT_GROWTH_FACTOR = 2;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private final ObjectStore store;
  private final TransientMemory memory;

  /** The length of the kept text for which the next read first reserves memory. */
  private volatile long expectedKeptBytes = MIN_KEPT_BYTES;

  record ParsedMetadata(TableMetadata metadata, long retainedBytes) {}

  /** An array of which the last {@code recentCount} elements and the current one are kept. */
  private record VersionList(String idName, String currentIdName, int recentCount) {
    long getCurrentId(JsonNode root) {
      return root.path(currentIdName).longValue(NO_ID);
    }

    boolean lacksCurrent(JsonNode root, String name) {
      return getCurrentId(root) != NO_ID
          && root.path(name).valueStream().noneMatch(each -> isCurrent(each, root));
    }

    boolean isCurrent(JsonNode element, JsonNode root) {
      return getCurrentId(root) != NO_ID
          && element.path(idName).longValue(NO_ID) == getCurrentId(root);
    }

    void readElements(JsonParser parser, JsonNode root, ArrayNode target) {
      Deque<JsonNode> recent = new ArrayDeque<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        recent.add(parser.readValueAsTree());
        if (recent.size() > recentCount) {
          JsonNode oldest = recent.remove();
          if (isCurrent(oldest, root)) {
            target.add(oldest);
          }
        }
      }
      target.addAll(recent);
    }
  }

  MetadataReader(ObjectStore store, TransientMemory memory) {
    this.store = store;
    this.memory = memory;
  }

  /** Blocks, and fails with 53200 if what is kept does not fit. */
  ParsedMetadata readMetadata(StoredObject object) {
    long firstLimitBytes = expectedKeptBytes;
    // After a refusal, the next file may be smaller.
    expectedKeptBytes = MIN_KEPT_BYTES;
    for (long nextBytes = firstLimitBytes; ; nextBytes *= LIMIT_GROWTH_FACTOR) {
      long limitBytes = nextBytes;
      ParsedMetadata parsed =
          memory
              .runStep(
                  getWindowBytes(object) + PARSED_BYTES_PER_BYTE * limitBytes,
                  object.location(),
                  () ->
                      StoreFileIo.readMetadata(
                          object.location(),
                          () -> Optional.ofNullable(tryParse(object, limitBytes))))
              .orElse(null);
      if (parsed != null) {
        expectedKeptBytes = MIN_KEPT_BYTES + parsed.retainedBytes() / RETAINED_BYTES_PER_BYTE;
        return parsed;
      }
    }
  }

  /** Returns null if the kept text is longer than {@code limitBytes}. */
  private @Nullable ParsedMetadata tryParse(StoredObject object, long limitBytes) {
    ObjectNode root = readTree(object, null, limitBytes);
    if (root != null && lacksCurrentVersion(root)) {
      root = readTree(object, root, limitBytes);
    }
    if (root == null) {
      return null;
    }
    String text = root.toString();
    return new ParsedMetadata(
        TableMetadataParser.fromJson(object.location(), text),
        (long) RETAINED_BYTES_PER_BYTE * text.length());
  }

  /** An id may follow its list, and name an old element after a rollback. */
  private static boolean lacksCurrentVersion(ObjectNode root) {
    return VERSION_LISTS_BY_NAME.entrySet().stream()
        .anyMatch(entry -> entry.getValue().lacksCurrent(root, entry.getKey()));
  }

  /** Takes the current ids from the {@code previous} result for the same file, if there is one. */
  private @Nullable ObjectNode readTree(
      StoredObject object, @Nullable ObjectNode previous, long limitBytes) {
    try (ReadableObject input = store.openObject(object);
        JsonParser parser = MAPPER.createParser(openStream(object, input))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("the metadata is not a JSON object");
      }
      ObjectNode root = MAPPER.createObjectNode();
      long keptBytes = 0;
      while (parser.nextName() instanceof String name) {
        JsonToken token = parser.nextToken();
        if (HISTORY_FIELDS.contains(name)) {
          parser.skipChildren();
        } else if (VERSION_LISTS_BY_NAME.get(name) instanceof VersionList versions
            && token == JsonToken.START_ARRAY) {
          versions.readElements(parser, previous == null ? root : previous, root.putArray(name));
          keptBytes += root.get(name).toString().length();
        } else if (name.equals("refs") && token == JsonToken.START_OBJECT) {
          readMainBranch(parser, root.putObject(name));
        } else if (token == JsonToken.START_ARRAY) {
          ArrayNode elements = root.putArray(name);
          while (keptBytes <= limitBytes && parser.nextToken() != JsonToken.END_ARRAY) {
            JsonNode element = parser.readValueAsTree();
            keptBytes += element.toString().length();
            elements.add(element);
          }
        } else {
          root.set(name, parser.readValueAsTree());
          keptBytes += root.get(name).toString().length();
        }
        if (keptBytes > limitBytes) {
          return null;
        }
      }
      return root;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void readMainBranch(JsonParser parser, ObjectNode target) {
    while (parser.nextName() instanceof String name) {
      parser.nextToken();
      if (name.equals(SnapshotRef.MAIN_BRANCH)) {
        target.set(name, parser.readValueAsTree());
      } else {
        parser.skipChildren();
      }
    }
  }

  private static int getWindowBytes(StoredObject object) {
    return Math.clamp(object.size(), 1, MAX_WINDOW_BYTES);
  }

  private static InputStream openStream(StoredObject object, ReadableObject input)
      throws IOException {
    InputStream stream =
        new BufferedInputStream(
            BoundedInputStream.builder()
                .setInputStream(new ObjectStream(input, 0))
                .setMaxCount(object.size())
                .get(),
            getWindowBytes(object));
    return TableMetadataParser.Codec.fromFileName(object.location())
            == TableMetadataParser.Codec.GZIP
        ? new GZIPInputStream(stream)
        : stream;
  }
}
