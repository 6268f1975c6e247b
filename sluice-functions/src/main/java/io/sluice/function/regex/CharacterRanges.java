package io.sluice.function.regex;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The ranges of a bracket expression, which are tested in logarithmic time. */
final class CharacterRanges implements IntPredicate {
  /** The ranges are disjoint. */
  private final NavigableMap<Integer, Integer> lastByFirst = new TreeMap<>();

  private final boolean[] asciiMembers = new boolean[128];

  /** Adds the code points from {@code first} to {@code last}, inclusive. */
  void addRange(int first, int last) {
    for (int character = first; character <= last && character < asciiMembers.length; character++) {
      asciiMembers[character] = true;
    }
    Map.Entry<Integer, Integer> before = lastByFirst.floorEntry(first);
    int mergedFirst = before != null && before.getValue() >= first ? before.getKey() : first;
    NavigableMap<Integer, Integer> covered = lastByFirst.subMap(mergedFirst, true, last, true);
    int mergedLast = covered.isEmpty() ? last : Math.max(last, covered.lastEntry().getValue());
    covered.clear();
    lastByFirst.put(mergedFirst, mergedLast);
  }

  @Override
  public boolean test(int character) {
    if (character < asciiMembers.length) {
      return asciiMembers[character];
    }
    Map.Entry<Integer, Integer> range = lastByFirst.floorEntry(character);
    return range != null && range.getValue() >= character;
  }
}
