package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the symbols for some strings. Each round compresses a sample, and keeps those symbols and
 * concatenations of adjacent symbols that cover most of its bytes.
 */
final class SymbolTrainer {
  /** Fewer bytes repay neither the table's size nor the time to choose it. */
  private static final int MIN_DATA_BYTES = 8 * 1024;

  private static final int ROUND_COUNT = 5;
  private static final int MIN_SAMPLE_BYTES = 1024;
  private static final int MAX_SAMPLE_BYTES = 32 * 1024;
  private static final int DATA_BYTES_PER_SAMPLE_BYTE = 32;
  private static final int MAX_SAMPLED_STRING_BYTES = 256;

  /** Strings stay uncompressed unless they shrink to this share, since copying them is faster. */
  private static final double MAX_SIZE_SHARE = 0.75;

  private final BytesVector strings;
  private final int[] rows;
  private final Interval indexes;
  private final SplittableRandom random;
  private final SymbolMatcher matcher = new SymbolMatcher();

  // A hash table of the candidates of a round. A slot is free if its count is 0.
  private final long[] words;
  private final byte[] lengths;
  private final int[] counts;

  /** The used slots. Each gets its gain above it for sorting. */
  private final long[] candidates;

  private int candidateCount;

  private SymbolTrainer(BytesVector strings, int[] rows, Interval indexes, int sampleBytes) {
    this.strings = strings;
    this.rows = rows;
    this.indexes = indexes;
    this.random = new SplittableRandom(indexes.getLength());
    this.words = new long[2 * Integer.highestOneBit(Math.min(sampleBytes, MAX_SAMPLE_BYTES / 4))];
    this.lengths = new byte[words.length];
    this.counts = new int[words.length];
    this.candidates = new long[words.length * 3 / 4];
  }

  /**
   * Returns the symbols for the {@code rows} of {@code strings} at {@code indexes}, which have
   * {@code dataBytes} in all, or null if they should stay uncompressed.
   */
  static @Nullable SymbolMatcher chooseSymbols(
      BytesVector strings, int[] rows, Interval indexes, long dataBytes) {
    if (dataBytes < MIN_DATA_BYTES) {
      return null;
    }
    int sampleBytes =
        Math.clamp(dataBytes / DATA_BYTES_PER_SAMPLE_BYTE, MIN_SAMPLE_BYTES, MAX_SAMPLE_BYTES);
    SymbolTrainer trainer = new SymbolTrainer(strings, rows, indexes, sampleBytes);
    double sizeShare = 1;
    for (int round = 1; round <= ROUND_COUNT; round++) {
      sizeShare =
          trainer.countSample(sampleBytes * (round + 1) / (ROUND_COUNT + 1), round < ROUND_COUNT);
      trainer.replaceSymbols();
    }
    return sizeShare <= MAX_SIZE_SHARE ? trainer.matcher : null;
  }

  /** Counts the candidates in a new sample, and returns its compressed size as a share. */
  private double countSample(int sampleBytes, boolean concatenates) {
    int byteCount = 0;
    int codeCount = 0;
    while (byteCount < sampleBytes) {
      int row = rows[random.nextInt(indexes.start(), indexes.end())];
      int length = Math.min(strings.getLength(row), MAX_SAMPLED_STRING_BYTES);
      int start = strings.getOffset(row) + random.nextInt(strings.getLength(row) - length + 1);
      codeCount += countString(start, start + length, concatenates);
      byteCount += length;
    }
    return (double) codeCount / byteCount;
  }

  private int countString(int start, int end, boolean concatenates) {
    int codeCount = 0;
    long previousWord = 0;
    int previousLength = Long.BYTES;
    for (int position = start; position < end; position += previousLength) {
      long word = SymbolTable.readWord(strings.getData(), position);
      int match = matcher.findMatch(word, end - position);
      int length = SymbolMatcher.getLength(match);
      countCandidate(word, length);
      if (length > 1) {
        countCandidate(word, 1);
      }
      if (concatenates && previousLength < Long.BYTES) {
        countCandidate(previousWord, Math.min(Long.BYTES, previousLength + length));
      }
      codeCount += SymbolMatcher.isEscape(match) ? 2 : 1;
      previousWord = word;
      previousLength = length;
    }
    return codeCount;
  }

  /**
   * Counts the first {@code length} of {@code bytes}, unless they are new and the table is full.
   */
  private void countCandidate(long bytes, int length) {
    long word = SymbolTable.truncateWord(bytes, length);
    int mask = words.length - 1;
    int slot = (int) ((word * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(mask));
    while (counts[slot] > 0 && (words[slot] != word || lengths[slot] != length)) {
      slot = (slot + 1) & mask;
    }
    if (counts[slot] == 0) {
      if (candidateCount == candidates.length) {
        return;
      }
      words[slot] = word;
      lengths[slot] = (byte) length;
      candidates[candidateCount++] = slot;
    }
    counts[slot]++;
  }

  private void replaceSymbols() {
    int keptCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int slot = (int) candidates[index];
      // A single byte also saves an escape, and with it a branch misprediction in each scan.
      long gain = lengths[slot] == 1 ? 8L * counts[slot] : (counts[slot] - 1L) * lengths[slot];
      counts[slot] = 0;
      if (gain > 0) {
        candidates[keptCount++] = (gain << Integer.SIZE) | slot;
      }
    }
    candidateCount = 0;
    Arrays.sort(candidates, 0, keptCount);
    matcher.clear();
    for (int index = keptCount - 1; index >= 0 && !matcher.isFull(); index--) {
      int slot = (int) candidates[index];
      matcher.offerSymbol(words[slot], lengths[slot]);
    }
    matcher.indexShortSymbols();
  }
}
