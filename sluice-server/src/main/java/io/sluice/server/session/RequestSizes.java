package io.sluice.server.session;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.JsonTree;
import io.sluice.runtime.memory.HeapRegions;
import java.util.List;
import java.util.Map;

/** Estimates the heap that the parts of a client's request take. */
public final class RequestSizes {
  private static final int OBJECT_BYTES = 64;
  private static final int JSON_NODE_BYTES = 100;

  /** The body, the parser's buffer of characters, and the strings. */
  private static final int BYTES_PER_JSON_BYTE = 4;

  private RequestSizes() {}

  /** A string takes one byte for each character if all are in Latin-1, and otherwise two. */
  public static long estimateTextBytes(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xFF) {
        return HeapRegions.measureArray(2L * text.length());
      }
    }
    return HeapRegions.measureArray(text.length());
  }

  /** Covers {@code sql} and the statements into which it is split. */
  public static long estimateStatementBytes(String sql) {
    long byteCount = 2 * estimateTextBytes(sql);
    for (int index = sql.indexOf(';'); index >= 0; index = sql.indexOf(';', index + 1)) {
      byteCount += OBJECT_BYTES;
    }
    return byteCount;
  }

  public static long estimateValueBytes(List<ParameterValue> parameters) {
    long byteCount = 0;
    for (ParameterValue parameter : parameters) {
      byteCount +=
          OBJECT_BYTES
              + (parameter.value() instanceof Value.Bytes(byte[] bytes)
                  ? HeapRegions.measureArray(bytes.length)
                  : 0);
    }
    return byteCount;
  }

  /** Covers a JSON document and its tree. */
  public static long estimateJsonBytes(byte[] content) {
    return (long) BYTES_PER_JSON_BYTE * content.length
        + JSON_NODE_BYTES * JsonTree.countNodes(content, 0, content.length);
  }

  public static long estimateSettingsBytes(Map<String, String> settings) {
    long byteCount = 0;
    for (Map.Entry<String, String> entry : settings.entrySet()) {
      byteCount += estimateSettingBytes(entry.getKey(), entry.getValue());
    }
    return byteCount;
  }

  static long estimateSettingBytes(String key, String value) {
    return OBJECT_BYTES + estimateTextBytes(key) + estimateTextBytes(value);
  }
}
