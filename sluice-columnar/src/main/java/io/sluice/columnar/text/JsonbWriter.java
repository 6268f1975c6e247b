package io.sluice.columnar.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the canonical form of a short JSON document by copying its tokens, which is several times
 * faster than building a {@link JsonTree}. Each level of nesting reads its text again.
 */
public final class JsonbWriter {
  private static final int MAX_DOCUMENT_BYTES = 4096;

  private JsonbWriter() {}

  private record Member(int keyStart, int keyEnd, int valueStart, int valueEnd) {}

  /** Returns whether {@link #appendDocument} accepts {@code data[start, end)}. */
  public static boolean canWrite(byte[] data, int start, int end) {
    return end - start <= MAX_DOCUMENT_BYTES && !JsonScanner.hasEscape(data, start, end);
  }

  /** Appends the canonical form of {@code data[start, end)}, or throws 22P02. */
  public static void appendDocument(byte[] data, int start, int end, TextBuffer target) {
    JsonScanner scanner = new JsonScanner();
    switch (scanner.openDocument(data, start, end)) {
      case '{' -> appendObject(data, scanner, target);
      case '[' -> appendArray(data, scanner, target);
      default -> appendValue(data, scanner.getValueStart(), scanner.getValueEnd(), target);
    }
  }

  private static void appendValue(byte[] data, int start, int end, TextBuffer target) {
    if (data[start] == '{' || data[start] == '[') {
      appendDocument(data, start, end, target);
    } else if (data[start] == '"' || data[start] > '9' || isCanonicalNumber(data, start, end)) {
      target.appendBytes(data, start, end - start);
    } else {
      JsonTree.appendJsonb(JsonTree.parseJson(data, start, end - start), target);
    }
  }

  /** A number changes only if it has an exponent or may be a negative zero. */
  private static boolean isCanonicalNumber(byte[] data, int start, int end) {
    boolean canonical = data[start] != '-' || data[start + 1] != '0';
    for (int index = start; index < end; index++) {
      canonical &= data[index] <= '9';
    }
    return canonical;
  }

  private static void appendArray(byte[] data, JsonScanner scanner, TextBuffer target) {
    target.appendByte('[');
    int emptyLength = target.getLength();
    while (scanner.advanceItem()) {
      appendSeparator(emptyLength, target);
      appendValue(data, scanner.getValueStart(), scanner.getValueEnd(), target);
    }
    target.appendByte(']');
  }

  private static void appendObject(byte[] data, JsonScanner scanner, TextBuffer target) {
    List<Member> members = new ArrayList<>();
    while (scanner.advanceItem()) {
      members.add(
          new Member(
              scanner.getKeyStart(),
              scanner.getKeyEnd(),
              scanner.getValueStart(),
              scanner.getValueEnd()));
    }
    members.sort((left, right) -> compareKeys(data, left, right));
    target.appendByte('{');
    int emptyLength = target.getLength();
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      // The sort is stable, and the last of equal keys counts.
      if (index + 1 == members.size() || compareKeys(data, member, members.get(index + 1)) != 0) {
        appendSeparator(emptyLength, target);
        target.appendBytes(data, member.keyStart, member.keyEnd - member.keyStart);
        target.appendByte(':');
        target.appendByte(' ');
        appendValue(data, member.valueStart, member.valueEnd, target);
      }
    }
    target.appendByte('}');
  }

  private static int compareKeys(byte[] data, Member left, Member right) {
    int order = Integer.compare(left.keyEnd - left.keyStart, right.keyEnd - right.keyStart);
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            data, left.keyStart, left.keyEnd, data, right.keyStart, right.keyEnd);
  }

  private static void appendSeparator(int emptyLength, TextBuffer target) {
    if (target.getLength() > emptyLength) {
      target.appendByte(',');
      target.appendByte(' ');
    }
  }
}
