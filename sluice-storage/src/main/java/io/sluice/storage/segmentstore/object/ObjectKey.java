package io.sluice.storage.segmentstore.object;

import java.util.HexFormat;

/**
 * The name of an object, relative to its store. A key is never reused for other content, except in
 * a log, which detects that.
 *
 * @param path elements of ASCII letters, digits, {@code .}, {@code _} and {@code -}, separated by
 *     slashes; none starts with a dot
 */
public record ObjectKey(String path) implements Comparable<ObjectKey> {
  /** The prefix of all keys of {@link #createDataKey}. */
  public static final String DATA_PREFIX = "data/";

  public ObjectKey {
    if (!isValidPath(path)) {
      throw new IllegalArgumentException("invalid object key: path=\"" + path + "\"");
    }
  }

  /**
   * Returns the key of an object that a manifest refers to. Random ids spread evenly over 256
   * prefixes, of which S3 limits the request rates separately.
   */
  public static ObjectKey createDataKey(long objectId) {
    String name = HexFormat.of().toHexDigits(objectId);
    return new ObjectKey(DATA_PREFIX + name.substring(0, 2) + "/" + name.substring(2));
  }

  public static boolean isValidPath(String path) {
    char previous = '/';
    for (int index = 0; index < path.length(); index++) {
      char character = path.charAt(index);
      boolean isValid =
          (character == '/' || character == '.')
              ? previous != '/'
              : character == '_'
                  || character == '-'
                  || (character < 128 && Character.isLetterOrDigit(character));
      if (!isValid) {
        return false;
      }
      previous = character;
    }
    return previous != '/';
  }

  @Override
  public int compareTo(ObjectKey other) {
    return path.compareTo(other.path);
  }

  @Override
  public String toString() {
    return path;
  }
}
