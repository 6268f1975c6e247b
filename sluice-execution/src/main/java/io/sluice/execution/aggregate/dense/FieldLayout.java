package io.sluice.execution.aggregate.dense;

import java.util.BitSet;
import java.util.List;

/**
 * Assigns the measures of a slot to 64-bit words. Each extremum has a word, and those come first.
 * Counts and sums are signed bit fields that share words, so that one addition updates several of
 * them. The weight is the lowest field of its word. Immutable.
 */
final class FieldLayout {
  /** A new field can hold this multiple of its bound, so that layouts change rarely. */
  private static final int HEADROOM = 4;

  /** The word is the wrapping sum of {@code value << shift} over its fields. */
  record Field(int wordIndex, int shift, int bitCount) {
    boolean canHold(double magnitude) {
      return countBits(magnitude) <= bitCount;
    }

    /** Returns this field's value. Rounding undoes what negative lower fields have borrowed. */
    long extractValue(long word) {
      return (word + ((1L << shift) >>> 1))
          << (Long.SIZE - shift - bitCount)
          >> (Long.SIZE - bitCount);
    }
  }

  private final Field[] fields;
  private final BitSet aliases;
  private final int wordCount;

  /**
   * @param bounds the greatest magnitude of each count and sum
   * @param aliases the counts that use the field of the weight, because they have equaled it so far
   */
  FieldLayout(List<Measure> measures, double[] bounds, BitSet aliases) {
    this.fields = new Field[bounds.length];
    this.aliases = (BitSet) aliases.clone();
    int extremumCount = 0;
    for (int index = 0; index < fields.length; index++) {
      if (measures.get(index).isExtremum()) {
        fields[index] = new Field(extremumCount++, 0, Long.SIZE);
      }
    }
    int wordIndex = extremumCount;
    while (fillWord(wordIndex, bounds)) {
      wordIndex++;
    }
    this.wordCount = wordIndex;
    for (int index = aliases.nextSetBit(0); index >= 0; index = aliases.nextSetBit(index + 1)) {
      fields[index] = fields[DensePlan.WEIGHT];
    }
  }

  Field getField(int measureIndex) {
    return fields[measureIndex];
  }

  boolean isAlias(int measureIndex) {
    return aliases.get(measureIndex);
  }

  /** Returns whether the measure has a field of its own in that word. */
  boolean isStoredIn(int measureIndex, int wordIndex) {
    return fields[measureIndex].wordIndex() == wordIndex && !aliases.get(measureIndex);
  }

  /** Returns the index of the first word with counts and sums, which has the weight. */
  int getWeightWordIndex() {
    return fields[DensePlan.WEIGHT].wordIndex();
  }

  int getWordCount() {
    return wordCount;
  }

  /** Assigns the unassigned measures that fit, and returns whether there was any. */
  private boolean fillWord(int wordIndex, double[] bounds) {
    int[] bitCounts = new int[fields.length];
    int freeBitCount = Long.SIZE;
    int fieldCount = 0;
    for (int index = 0; index < fields.length; index++) {
      int bitCount = Math.min(Long.SIZE, countBits(HEADROOM * bounds[index]));
      if (fields[index] == null && !aliases.get(index) && bitCount <= freeBitCount) {
        bitCounts[index] = bitCount;
        freeBitCount -= bitCount;
        fieldCount++;
      }
    }
    for (int index = 0, shift = 0; index < fields.length; index++) {
      if (bitCounts[index] > 0) {
        fields[index] = new Field(wordIndex, shift, bitCounts[index] + freeBitCount / fieldCount);
        shift += fields[index].bitCount();
      }
    }
    return fieldCount > 0;
  }

  /** Returns the bits of a signed field. The factor covers the rounding errors of the bound. */
  private static int countBits(double magnitude) {
    return Math.getExponent(1.001 * magnitude + 1) + 2;
  }
}
