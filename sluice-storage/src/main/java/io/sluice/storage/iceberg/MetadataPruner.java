package io.sluice.storage.iceberg;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.util.JsonUtil;

/**
 * Reads the JSON of a table's metadata without its history, which grows with each commit. Only the
 * current snapshot and schema, and the last few, stay. For one document.
 */
final class MetadataPruner {
  /** {@link CompactionDelay} looks at the snapshots since the previous refresh. */
  private static final Map<String, VersionList> VERSION_LISTS_BY_NAME =
      Map.of(
          "snapshots", new VersionList("snapshot-id", "current-snapshot-id", 32),
          "schemas", new VersionList("schema-id", "current-schema-id", 1));

  private static final Set<String> HISTORY_FIELDS =
      Set.of("snapshot-log", "metadata-log", "statistics", "partition-statistics");
  private static final long NO_ID = -1;

  /** The quotes and separators of a token, on average. */
  private static final int PUNCTUATION_BYTES = 2;

  private final JsonParser parser;
  private final long limitBytes;
  private final Map<String, Long> earlierIds;
  private final ObjectNode root = JsonUtil.mapper().createObjectNode();
  private long keptBytes;

  /** An array of which the last {@code recentCount} elements and the current one are kept. */
  private record VersionList(String idName, String currentIdName, int recentCount) {}

  private record Element(JsonNode node, long byteCount) {}

  /** The document must be read again, with {@code limitBytes} and {@code currentIds}. */
  static final class RereadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long limitBytes;
    final transient Map<String, Long> currentIds;

    RereadException(long limitBytes, Map<String, Long> currentIds) {
      this.limitBytes = limitBytes;
      this.currentIds = currentIds;
    }
  }

  /**
   * Creates the reader of the object at the current token of {@code parser}.
   *
   * @param limitBytes bounds the length of the text that is kept
   * @param earlierIds the current ids that an earlier read has found, by their field names
   */
  MetadataPruner(JsonParser parser, long limitBytes, Map<String, Long> earlierIds) {
    this.parser = parser;
    this.limitBytes = limitBytes;
    this.earlierIds = earlierIds;
  }

  /** Throws {@link RereadException} if the limit is too low, or a current version was dropped. */
  ObjectNode readTree() throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new IOException("the metadata is not a JSON object");
    }
    while (parser.nextFieldName() instanceof String name) {
      JsonToken token = parser.nextToken();
      if (HISTORY_FIELDS.contains(name)) {
        parser.skipChildren();
      } else if (VERSION_LISTS_BY_NAME.get(name) instanceof VersionList versions
          && token == JsonToken.START_ARRAY) {
        readVersions(versions, root.putArray(name));
      } else if (name.equals("refs") && token == JsonToken.START_OBJECT) {
        readMainBranch(root.putObject(name));
      } else {
        root.set(name, readElement().node());
      }
      checkLimit(keptBytes);
    }
    checkCurrentVersions();
    return root;
  }

  /** Returns the approximate length of the text that {@link #readTree} has kept. */
  long getKeptBytes() {
    return keptBytes;
  }

  private void readVersions(VersionList versions, ArrayNode target) throws IOException {
    long currentId =
        root.path(versions.currentIdName())
            .asLong(earlierIds.getOrDefault(versions.currentIdName(), NO_ID));
    Deque<Element> recent = new ArrayDeque<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      recent.add(readElement());
      if (recent.size() > versions.recentCount()) {
        Element oldest = recent.remove();
        if (hasId(oldest.node(), versions, currentId)) {
          target.add(oldest.node());
        } else {
          keptBytes -= oldest.byteCount();
        }
      }
      checkLimit(keptBytes);
    }
    recent.forEach(element -> target.add(element.node()));
  }

  private void readMainBranch(ObjectNode target) throws IOException {
    while (parser.nextFieldName() instanceof String name) {
      parser.nextToken();
      if (name.equals(SnapshotRef.MAIN_BRANCH)) {
        target.set(name, readElement().node());
      } else {
        parser.skipChildren();
      }
    }
  }

  private Element readElement() throws IOException {
    long startBytes = keptBytes;
    keptBytes += parser.getTextLength() + PUNCTUATION_BYTES;
    JsonNode node =
        JsonUtil.mapper()
            .readTree(
                new JsonParserDelegate(parser) {
                  @Override
                  public JsonToken nextToken() throws IOException {
                    JsonToken token = super.nextToken();
                    keptBytes += getTextLength() + PUNCTUATION_BYTES;
                    checkLimit(keptBytes - startBytes);
                    return token;
                  }
                });
    return new Element(node, keptBytes - startBytes);
  }

  private void checkLimit(long byteCount) {
    if (byteCount > limitBytes) {
      throw new RereadException(Math.max(2 * limitBytes, byteCount), earlierIds);
    }
  }

  /** An id may follow its list, and name an old element after a rollback. */
  private void checkCurrentVersions() {
    Map<String, Long> currentIds = new HashMap<>();
    boolean lacksCurrent = false;
    for (Map.Entry<String, VersionList> entry : VERSION_LISTS_BY_NAME.entrySet()) {
      VersionList versions = entry.getValue();
      long id = root.path(versions.currentIdName()).asLong(NO_ID);
      currentIds.put(versions.currentIdName(), id);
      lacksCurrent |=
          id != NO_ID
              && root.path(entry.getKey())
                  .valueStream()
                  .noneMatch(each -> hasId(each, versions, id));
    }
    if (lacksCurrent && !currentIds.equals(earlierIds)) {
      throw new RereadException(limitBytes, currentIds);
    }
  }

  private static boolean hasId(JsonNode element, VersionList versions, long id) {
    return id != NO_ID && element.path(versions.idName()).asLong(NO_ID) == id;
  }
}
