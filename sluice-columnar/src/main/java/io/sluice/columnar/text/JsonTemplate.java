package io.sluice.columnar.text;

import io.sluice.columnar.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The text of a valid JSON object without its values: a sequence of literals, with one value
 * between each two. Nested objects are part of the literals. A document that has the same literals
 * and valid values is valid and has the same keys, so matching it needs neither tokens nor key
 * comparisons. Not thread-safe.
 */
final class JsonTemplate {
  private static final int MAX_DEPTH = 4;
  private static final int MAX_LITERAL_COUNT = 256;
  private static final int MAX_LITERAL_BYTES = 4096;

  /** For each literal, its start in the last document that was matched. */
  private int[] starts = new int[8];

  private int[] lengths = new int[8];

  /** For each literal, the nesting depth of the value that follows it. */
  private int[] depths = new int[8];

  private int literalCount;

  /** The bytes of all literals, each padded with zeros to whole words. */
  private long[] words = {};

  /** A position in a document, as an offset from the start of a literal. */
  record Anchor(int literalIndex, int offset) {}

  private JsonTemplate() {}

  /**
   * Returns the template of the valid object {@code data[start, end)}, unless that is too large.
   */
  static @Nullable JsonTemplate tryCreate(byte[] data, int start, int end) {
    JsonTemplate template = new JsonTemplate();
    template.starts[0] = start;
    if (!template.addMembers(data, start, end, 1)) {
      return null;
    }
    template.endLiteral(end, 0);
    return template.copyLiterals(data) ? template : null;
  }

  /** Returns whether {@code data[start, end)} matches. Throws 22P02 if a value is invalid. */
  boolean matchDocument(JsonScanner scanner, byte[] data, int start, int end) {
    if (!isReadable(data, end)) {
      return false;
    }
    scanner.setText(data, end);
    long[] expectedWords = words;
    int wordIndex = 0;
    int position = start;
    for (int literal = 0; ; literal++) {
      starts[literal] = position;
      int remainingBytes = lengths[literal];
      if (remainingBytes > end - position) {
        return false;
      }
      long difference = 0;
      for (; remainingBytes > Long.BYTES; remainingBytes -= Long.BYTES, position += Long.BYTES) {
        difference |= LittleEndian.readLong(data, position) ^ expectedWords[wordIndex++];
      }
      difference |=
          (LittleEndian.readLong(data, position) ^ expectedWords[wordIndex++])
              << (-Byte.SIZE * remainingBytes);
      position += remainingBytes;
      if (literal == literalCount - 1) {
        return difference == 0 && position == end;
      }
      if (difference != 0 || data[position] <= ' ') {
        return false;
      }
      position = scanner.skipValue(position, depths[literal]);
    }
  }

  /**
   * Returns whether a word can be read at every position of a document that ends at {@code end}.
   */
  static boolean isReadable(byte[] data, int end) {
    return end <= data.length - Long.BYTES;
  }

  /** Returns the anchor of a position of the last document that is not inside one of its values. */
  Anchor findAnchor(int position) {
    int literal = literalCount - 1;
    while (starts[literal] > position) {
      literal--;
    }
    return new Anchor(literal, position - starts[literal]);
  }

  /** Returns the position of {@code anchor} in the last document that was matched. */
  int getPosition(Anchor anchor) {
    return starts[anchor.literalIndex()] + anchor.offset();
  }

  private boolean addMembers(byte[] data, int start, int end, int depth) {
    JsonScanner members = new JsonScanner();
    members.openDocument(data, start, end);
    while (literalCount < MAX_LITERAL_COUNT && members.advanceItem()) {
      if (data[members.getValueStart()] == '{' && depth < MAX_DEPTH) {
        addMembers(data, members.getValueStart(), members.getValueEnd(), depth + 1);
      } else {
        endLiteral(members.getValueStart(), depth);
        starts[literalCount] = members.getValueEnd();
      }
    }
    return literalCount < MAX_LITERAL_COUNT;
  }

  private void endLiteral(int end, int valueDepth) {
    lengths[literalCount] = end - starts[literalCount];
    depths[literalCount] = valueDepth;
    if (++literalCount == starts.length) {
      starts = Arrays.copyOf(starts, 2 * literalCount);
      lengths = Arrays.copyOf(lengths, 2 * literalCount);
      depths = Arrays.copyOf(depths, 2 * literalCount);
    }
  }

  private boolean copyLiterals(byte[] data) {
    int wordCount = 0;
    for (int literal = 0; literal < literalCount; literal++) {
      wordCount += Math.ceilDiv(lengths[literal], Long.BYTES);
    }
    if (wordCount > MAX_LITERAL_BYTES / Long.BYTES) {
      return false;
    }
    words = new long[wordCount];
    int firstWord = 0;
    for (int literal = 0; literal < literalCount; literal++) {
      for (int offset = 0; offset < lengths[literal]; offset++) {
        words[firstWord + offset / Long.BYTES] |=
            (data[starts[literal] + offset] & 0xFFL) << (Byte.SIZE * offset);
      }
      firstWord += Math.ceilDiv(lengths[literal], Long.BYTES);
    }
    return true;
  }
}
