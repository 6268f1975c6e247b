package io.sluice.execution.reuse;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names values in a way that is equal in all processes of one build, and that no tenant can make
 * collide.
 */
final class Digests {
  /**
   * Raised when the states of a release are wrong, so that they cannot serve even where the files
   * of two builds have equal sizes and times.
   */
  private static final int STATE_FORMAT_VERSION = 3;

  /**
   * Identifies the code and the JDK, with its time zone rules. Another build may compute other
   * states, so it uses none of this one's.
   */
  static final byte[] BUILD_DIGEST =
      computeDigest(
          List.of(
              STATE_FORMAT_VERSION,
              Runtime.version(),
              Arrays.stream(System.getProperty("java.class.path", "").split(File.pathSeparator))
                  .sorted()
                  .map(File::new)
                  .map(file -> List.of(file.getName(), file.length(), file.lastModified()))
                  .toList()));

  private Digests() {}

  /**
   * Returns the SHA-256 of a tree of records and lists, whose other values their texts identify.
   */
  static byte[] computeDigest(List<?> values) {
    StringBuilder text = new StringBuilder();
    appendValue(values, text);
    try {
      return MessageDigest.getInstance("SHA-256")
          .digest(text.toString().getBytes(StandardCharsets.UTF_8));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK lacks SHA-256", exception);
    }
  }

  private static void appendValue(@Nullable Object value, StringBuilder text) {
    switch (value) {
      case null -> text.append('n');
      case byte[] bytes ->
          appendValue(new String(bytes, StandardCharsets.ISO_8859_1), text.append('b'));
      case List<?> elements -> {
        text.append('[');
        elements.forEach(element -> appendValue(element, text));
        text.append(']');
      }
      case Record record ->
          appendValue(
              RecordComponents.listValues(record),
              text.append('r').append(record.getClass().getName()));
      default -> {
        String leaf = value.toString();
        text.append(leaf.length()).append(':').append(leaf);
      }
    }
  }
}
