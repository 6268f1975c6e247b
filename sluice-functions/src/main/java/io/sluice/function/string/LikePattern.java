package io.sluice.function.string;

import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.Utf8;
import io.sluice.function.kernel.ByteSearcher;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A compiled LIKE pattern: the segments between its percent signs. Each segment matches a fixed
 * number of characters, so taking its leftmost occurrence never needs backtracking.
 */
public final class LikePattern {
  /** The byte that stands for an underscore. It never occurs in UTF-8. */
  private static final byte ANY_CHARACTER = (byte) 0xFF;

  /** A segment, its searcher and their array, which a single percent sign can start. */
  private static final int SEGMENT_BYTES = 96;

  /**
   * The bytes of a segment, a searcher if it has no underscore, and else one for any bytes before
   * the first.
   */
  private record Segment(
      byte[] bytes, @Nullable ByteSearcher searcher, @Nullable ByteSearcher prefixSearcher) {
    /** Returns the end of the match that begins at {@code start}, or -1. */
    int matchAt(byte[] data, int start, int end) {
      if (searcher != null) {
        return end - start >= bytes.length && searcher.occursAt(data, start)
            ? start + bytes.length
            : -1;
      }
      int index = start;
      for (byte expected : bytes) {
        if (index == end || (expected != ANY_CHARACTER && expected != data[index])) {
          return -1;
        }
        index = expected == ANY_CHARACTER ? Utf8.skipCharacters(data, index, end, 1) : index + 1;
      }
      return index;
    }

    /** Returns the end of the leftmost match, or -1. */
    int findEnd(byte[] data, int start, int end) {
      if (searcher != null) {
        int index = searcher.findFirst(data, start, end);
        return index < 0 ? -1 : index + bytes.length;
      }
      for (int index = start; index < end; index = Utf8.skipCharacters(data, index, end, 1)) {
        index = prefixSearcher == null ? index : prefixSearcher.findFirst(data, index, end);
        if (index < 0) {
          break;
        }
        int matchEnd = matchAt(data, index, end);
        if (matchEnd >= 0) {
          return matchEnd;
        }
      }
      return -1;
    }

    boolean matchesEnd(byte[] data, int start, int end) {
      int index =
          searcher != null
              ? end - bytes.length
              : Utf8.skipCharactersBackward(
                  data, start, end, Utf8.countCharacters(bytes, 0, bytes.length));
      return index >= start && matchAt(data, index, end) == end;
    }
  }

  private final Segment[] segments;
  private final int patternLength;
  private final @Nullable LiteralScanner scanner;
  private final @Nullable TextBuffer lowercaseText;

  /** Compiles {@code pattern}; {@code escape} is one character, or empty for none. */
  public LikePattern(String pattern, String escape, boolean ignoresCase, Row row) {
    row.reserveObjects(
        SEGMENT_BYTES * (1 + pattern.chars().filter(character -> character == '%').count()));
    int escapeCharacter = parseEscape(escape);
    List<Segment> parsed = new ArrayList<>();
    TextBuffer segment = new TextBuffer();
    int[] characters = pattern.codePoints().toArray();
    for (int index = 0; index < characters.length; index++) {
      boolean escaped = characters[index] == escapeCharacter;
      if (escaped && ++index == characters.length) {
        throw new QueryException(
            SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
      }
      int character = characters[index];
      if (!escaped && character == '%') {
        parsed.add(takeSegment(segment));
      } else if (!escaped && character == '_') {
        segment.appendByte(ANY_CHARACTER);
      } else {
        Utf8.appendCharacter(ignoresCase ? Character.toLowerCase(character) : character, segment);
      }
    }
    parsed.add(takeSegment(segment));
    this.segments = parsed.toArray(Segment[]::new);
    byte[] literal = findLongestLiteral(segments);
    this.scanner = literal.length == 0 ? null : new LiteralScanner(literal, ignoresCase);
    this.patternLength = characters.length;
    this.lowercaseText = ignoresCase ? row.startBuffer() : null;
  }

  /** Returns the code point of an ESCAPE clause, or -1 if it is empty. */
  static int parseEscape(String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new QueryException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "escape string \"" + escape + "\" must be empty or one character");
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  /** Returns the worst-case steps of matching {@code byteCount} bytes. */
  public long estimateWork(long byteCount) {
    return byteCount * patternLength / 16;
  }

  /**
   * Returns a scanner for the longest literal that every match contains, or null if there is none.
   */
  @Nullable LiteralScanner findScanner() {
    return scanner;
  }

  public boolean matches(byte[] data, int start, int end) {
    if (lowercaseText == null) {
      return matchSegments(data, start, end);
    }
    lowercaseText.clear();
    Utf8.appendConverted(data, start, end, false, lowercaseText);
    return matchSegments(lowercaseText.getBytes(), 0, lowercaseText.getLength());
  }

  private boolean matchSegments(byte[] data, int start, int end) {
    int last = segments.length - 1;
    int position = segments[0].bytes().length == 0 ? start : segments[0].matchAt(data, start, end);
    if (last == 0) {
      return position == end;
    }
    for (int index = 1; index < last && position >= 0; index++) {
      position = segments[index].findEnd(data, position, end);
    }
    return position >= 0
        && (segments[last].bytes().length == 0 || segments[last].matchesEnd(data, position, end));
  }

  /** Ignores the first and the last segment, which are tested at a known position. */
  private static byte[] findLongestLiteral(Segment[] segments) {
    byte[] longest = {};
    for (int index = 1; index < segments.length - 1; index++) {
      byte[] bytes = segments[index].bytes();
      for (int start = 0, end = 0; end <= bytes.length; end++) {
        if (end == bytes.length || bytes[end] == ANY_CHARACTER) {
          longest = end - start > longest.length ? Arrays.copyOfRange(bytes, start, end) : longest;
          start = end + 1;
        }
      }
    }
    return longest;
  }

  private static Segment takeSegment(TextBuffer buffer) {
    byte[] bytes = Arrays.copyOf(buffer.getBytes(), buffer.getLength());
    buffer.clear();
    int prefixLength =
        (int)
            IntStream.range(0, bytes.length)
                .takeWhile(index -> bytes[index] != ANY_CHARACTER)
                .count();
    if (prefixLength == bytes.length) {
      return new Segment(bytes, new ByteSearcher(bytes), null);
    }
    return new Segment(
        bytes,
        null,
        prefixLength == 0 ? null : new ByteSearcher(Arrays.copyOf(bytes, prefixLength)));
  }
}
