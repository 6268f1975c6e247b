package io.sluice.function.string;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Skips the bytes of many consecutive strings in which a literal cannot start. It compares the
 * literal's first, middle and last byte at a vector of positions at once.
 */
final class LiteralScanner {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final byte ASCII_CASE_BIT = 0x20;

  private final int lastIndex;
  private final byte caseBit;
  private final byte firstByte;
  private final byte middleByte;
  private final byte lastByte;

  /** Lesser bytes are always candidates: a character beyond ASCII may have any lower case. */
  private final byte leastSkippedByte;

  /** If {@code ignoresCase}, the non-empty {@code literal} is in lower case. */
  LiteralScanner(byte[] literal, boolean ignoresCase) {
    this.lastIndex = literal.length - 1;
    this.caseBit = ignoresCase ? ASCII_CASE_BIT : 0;
    this.firstByte = (byte) (literal[0] | caseBit);
    this.middleByte = (byte) (literal[lastIndex / 2] | caseBit);
    this.lastByte = (byte) (literal[lastIndex] | caseBit);
    this.leastSkippedByte = ignoresCase ? 0 : Byte.MIN_VALUE;
  }

  /** Returns an offset such that no string within {@code data[start, offset)} has the literal. */
  int findCandidate(byte[] data, int start, int end) {
    int offset = start;
    for (; offset <= end - lastIndex - BYTES.length(); offset += BYTES.length()) {
      ByteVector firstBytes = ByteVector.fromArray(BYTES, data, offset);
      VectorMask<Byte> candidates =
          firstBytes
              .or(caseBit)
              .eq(firstByte)
              .and(
                  ByteVector.fromArray(BYTES, data, offset + lastIndex / 2)
                      .or(caseBit)
                      .eq(middleByte))
              .and(ByteVector.fromArray(BYTES, data, offset + lastIndex).or(caseBit).eq(lastByte))
              .or(firstBytes.lt(leastSkippedByte));
      if (candidates.anyTrue()) {
        return offset + candidates.firstTrue();
      }
    }
    return offset;
  }
}
