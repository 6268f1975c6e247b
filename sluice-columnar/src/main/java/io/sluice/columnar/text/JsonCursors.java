package io.sluice.columnar.text;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Positions in a chunk of JSON documents that advance together through a {@link JsonTemplate}. Each
 * step is one loop over the documents, whose iterations are independent and have no inner loop.
 *
 * <p>A document is <i>pending</i> until it has matched a template or is removed. During a match,
 * those that still agree with the template are <i>active</i>.
 */
final class JsonCursors {
  /** Most keys and values fit in 32 bytes, so wider vectors gain nothing. */
  private static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_PREFERRED.length() >= 32
          ? ByteVector.SPECIES_256
          : ByteVector.SPECIES_PREFERRED;

  /** The most bytes that one call of {@link #matchText} compares. */
  static final int MAX_TEXT_LENGTH = BYTES.length();

  private final JsonScanner scanner = new JsonScanner();
  private final int[] starts;
  private final int[] ends;
  private final int[] pendingDocuments;
  private final int[] activeDocuments;

  /** The position and the end of each active document. */
  private final int[] positions;

  private final int[] limits;
  private byte[] data = {};
  private int pendingCount;
  private int activeCount;

  JsonCursors(int capacity) {
    this.starts = new int[capacity];
    this.ends = new int[capacity];
    this.pendingDocuments = new int[capacity];
    this.activeDocuments = new int[capacity];
    this.positions = new int[capacity];
    this.limits = new int[capacity];
  }

  /**
   * Returns whether a vector and two more bytes can be read at every position of a document that
   * ends at {@code end}.
   */
  static boolean isReadable(byte[] data, int end) {
    return end <= data.length - BYTES.length() - 2;
  }

  /** Makes the documents of {@code count} rows pending, except those whose start is negative. */
  void startChunk(byte[] text, int[] rowStarts, int[] rowEnds, int firstRow, int count) {
    data = text;
    System.arraycopy(rowStarts, firstRow, starts, 0, count);
    System.arraycopy(rowEnds, firstRow, ends, 0, count);
    int listedCount = 0;
    for (int document = 0; document < count; document++) {
      pendingDocuments[listedCount] = document;
      listedCount += ~starts[document] >>> 31;
    }
    pendingCount = listedCount;
  }

  int getStart(int document) {
    return starts[document];
  }

  int getEnd(int document) {
    return ends[document];
  }

  int getPendingCount() {
    return pendingCount;
  }

  /** Returns a document that is then no longer pending. */
  int removePending() {
    return pendingDocuments[--pendingCount];
  }

  /** Makes the pending documents active, at their starts. */
  void startMatch() {
    int count = pendingCount;
    pendingCount = 0;
    int readableCount = 0;
    for (int index = 0; index < count; index++) {
      int document = pendingDocuments[index];
      if (isReadable(data, ends[document])) {
        activeDocuments[readableCount] = document;
        positions[readableCount] = starts[document];
        limits[readableCount++] = ends[document];
      } else {
        pendingDocuments[pendingCount++] = document;
      }
    }
    activeCount = readableCount;
  }

  boolean isMatching() {
    return activeCount > 0;
  }

  /** Sets the element of each active document to its position plus {@code offset}. */
  void storePositions(int offset, int[] target) {
    for (int index = 0; index < activeCount; index++) {
      target[activeDocuments[index]] = positions[index] + offset;
    }
  }

  /**
   * Passes the first {@code length} of {@link #MAX_TEXT_LENGTH} bytes, and deactivates the
   * documents that lack it.
   */
  void matchText(byte[] text, int length) {
    ByteVector expected = ByteVector.fromArray(BYTES, text, 0);
    byte[] bytes = data;
    int[] cursors = positions;
    int[] cursorLimits = limits;
    int signs = 0;
    for (int index = 0, count = activeCount; index < count; index++) {
      int position = cursors[index];
      int equalCount =
          ByteVector.fromArray(BYTES, bytes, position)
              .compare(VectorOperators.NE, expected)
              .firstTrue();
      int failed = (Math.min(equalCount, cursorLimits[index] - position) - length) >> 31;
      cursors[index] = (position + length) | failed;
      signs |= failed;
    }
    if (signs < 0) {
      deactivateFailed();
    }
  }

  /** Passes a value inside {@code depth} containers. Throws 22P02 if it is invalid. */
  void skipValues(int depth) {
    byte[] bytes = data;
    int[] cursors = positions;
    int[] cursorLimits = limits;
    int signs = 0;
    for (int index = 0, count = activeCount; index < count; index++) {
      int end = skipShortValue(bytes, cursors[index]);
      cursors[index] = end < 0 || end > cursorLimits[index] ? ~cursors[index] : end;
      signs |= cursors[index];
    }
    if (signs >= 0) {
      return;
    }
    for (int index = 0; index < activeCount; index++) {
      int start = ~cursors[index];
      // A document with whitespace where the template has none keeps its negative position.
      if (start >= 0 && bytes[start] > ' ') {
        cursors[index] = scanner.skipValue(bytes, start, cursorLimits[index], depth);
      }
    }
    deactivateFailed();
  }

  /** Ends a match, and sets the elements of the documents that remain pending to -1. */
  void finishMatch(int[] results) {
    for (int index = 0; index < activeCount; index++) {
      if (positions[index] != limits[index]) {
        pendingDocuments[pendingCount++] = activeDocuments[index];
      }
    }
    for (int index = 0; index < pendingCount; index++) {
      results[pendingDocuments[index]] = -1;
    }
  }

  /** Returns the end of a short string without escapes or of a short natural number, or else -1. */
  private static int skipShortValue(byte[] bytes, int start) {
    if (bytes[start] == '"') {
      ByteVector text = ByteVector.fromArray(BYTES, bytes, start + 1);
      // Flipping one bit turns a quote into a space, and keeps control characters below that.
      VectorMask<Byte> special =
          text.lanewise(VectorOperators.XOR, (byte) ('"' ^ ' '))
              .compare(VectorOperators.ULE, (byte) ' ')
              .or(text.eq((byte) '\\'));
      int index = start + 1 + special.firstTrue();
      return bytes[index] == '"' ? index + 1 : -1;
    }
    int digitCount =
        ByteVector.fromArray(BYTES, bytes, start)
            .sub((byte) '0')
            .compare(VectorOperators.UGT, (byte) 9)
            .firstTrue();
    int next = bytes[start + digitCount];
    return digitCount > 0
            && (bytes[start] != '0' || digitCount == 1)
            && (next == ',' || next == '}')
        ? start + digitCount
        : -1;
  }

  /** Returns the active documents with a negative position to the pending ones. */
  private void deactivateFailed() {
    int retainedCount = 0;
    for (int index = 0; index < activeCount; index++) {
      int document = activeDocuments[index];
      int failed = positions[index] >>> 31;
      pendingDocuments[pendingCount] = document;
      pendingCount += failed;
      activeDocuments[retainedCount] = document;
      positions[retainedCount] = positions[index];
      limits[retainedCount] = limits[index];
      retainedCount += 1 - failed;
    }
    activeCount = retainedCount;
  }
}
