package io.sluice.function.regex;

import io.sluice.columnar.text.Utf8;
import io.sluice.function.regex.RegexNode.Assertion;
import io.sluice.function.regex.RegexProgram.Instruction;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Finds the leftmost match and its groups. Of the matches that start there it returns the longest
 * or the shortest, and of the ways to obtain that one, the way that the quantifiers prefer.
 *
 * <p>A bit for each pair of SPLIT and position stops a second visit, which could only repeat the
 * first one with lower priority. A search therefore takes time linear in the text.
 */
final class Backtracker {
  private static final int MAX_WORKSPACE_BYTES = 16 << 20;

  /** The loop runs about this many times in one step of the work meter. */
  private static final int ITERATIONS_PER_STEP = 3;

  private final RegexProgram program;
  private final boolean prefersLongest;
  private final LongConsumer workMeter;
  private final LongConsumer growthMeter;
  private final int[] bounds;
  private final int[] matchBounds;
  private long[] visited = {};
  private int dirtyWordCount;

  /**
   * Pairs: an instruction and a position to try, or a complemented slot and its value to restore.
   */
  private int[] stack = new int[64];

  private int stackSize;
  private byte[] data = {};
  private int textStart;
  private int textEnd;
  private int searchStart;

  /** Whether two paths from the current start have met, or have ended at the same position. */
  private boolean pathsHaveMet;

  Backtracker(
      RegexProgram program,
      int groupCount,
      boolean prefersLongest,
      LongConsumer workMeter,
      LongConsumer growthMeter) {
    this.growthMeter = growthMeter;
    this.program = program;
    this.prefersLongest = prefersLongest;
    this.workMeter = workMeter;
    this.bounds = new int[2 * (groupCount + 1)];
    this.matchBounds = new int[bounds.length];
  }

  /** Returns the start ({@code 2 * group}) or end of a group of the last match, or -1. */
  int getBound(int slot) {
    return matchBounds[slot];
  }

  /**
   * Searches the text {@code data[start, end)} for a match that begins at {@code from} or later.
   */
  boolean findMatch(byte[] data, int start, int end, int from) {
    this.data = data;
    textStart = start;
    textEnd = end;
    searchStart = from;
    prepareVisited();
    Arrays.fill(bounds, -1);
    matchBounds[1] = -1;
    Instruction first = program.getStart();
    for (int position = from; ; position = Utf8.skipCharacters(data, position, end, 1)) {
      boolean excluded =
          first.operation == RegexProgram.Operation.CHARACTER
              && position < end
              && data[position] >= 0
              && !first.accepts(data[position]);
      if (!excluded) {
        bounds[0] = position;
        explorePaths(position);
      }
      if (matchBounds[1] >= 0 || position == end || program.isAnchored()) {
        return matchBounds[1] >= 0;
      }
    }
  }

  /** Follows the remaining paths, and returns true only if just one gives the last match. */
  boolean isMatchUnambiguous() {
    while (stackSize > 0 && !pathsHaveMet) {
      resumePath();
    }
    return !pathsHaveMet;
  }

  private void prepareVisited() {
    long wordCount = (textEnd - searchStart + 1L) * program.getSplitCount() / Long.SIZE + 1;
    if (wordCount > visited.length) {
      checkWorkspace(wordCount * Long.BYTES);
      growthMeter.accept((wordCount - visited.length) * Long.BYTES);
      visited = new long[(int) wordCount];
    } else {
      Arrays.fill(visited, 0, dirtyWordCount, 0);
    }
    dirtyWordCount = 0;
  }

  private void explorePaths(int start) {
    stackSize = 0;
    pathsHaveMet = false;
    followPath(program.getStart(), start);
    while (stackSize > 0 && matchBounds[1] != (prefersLongest ? textEnd : start)) {
      resumePath();
    }
  }

  private void resumePath() {
    int value = stack[--stackSize];
    int target = stack[--stackSize];
    if (target < 0) {
      bounds[~target] = value;
    } else {
      followPath(program.getInstruction(target), value);
    }
  }

  /** Follows preferred links until the path fails or matches, and pushes the other links. */
  private void followPath(Instruction first, int start) {
    int position = start;
    long iterationCount = ITERATIONS_PER_STEP;
    Instruction instruction = first;
    for (boolean alive = true; alive; instruction = instruction.next, iterationCount++) {
      switch (instruction.operation) {
        case CHARACTER -> {
          int character =
              position < textEnd
                  ? Utf8.decodeCharacter(data, position, textEnd)
                  : Assertion.NO_CHARACTER;
          alive = character >= 0 && instruction.accepts(character);
          position =
              character < 128 ? position + 1 : Utf8.skipCharacters(data, position, textEnd, 1);
        }
        case SPLIT -> {
          if (instruction.next.next == instruction
              && instruction.next.operation == RegexProgram.Operation.CHARACTER) {
            int loopStart = position;
            position = repeatAsciiCharacter(instruction, position);
            iterationCount += position - loopStart;
          }
          alive = markVisited(instruction.number, position);
          pathsHaveMet |= !alive;
          if (alive) {
            pushPair(instruction.alternative.index, position);
          }
        }
        case SAVE -> {
          pushPair(~instruction.number, bounds[instruction.number]);
          bounds[instruction.number] = position;
        }
        case ASSERT -> alive = instruction.assertion.holdsAt(data, textStart, textEnd, position);
        case MATCH -> {
          recordMatch(position);
          alive = false;
        }
      }
    }
    workMeter.accept(iterationCount / ITERATIONS_PER_STEP);
  }

  /**
   * Runs the greedy loop at {@code split} over ASCII characters, and returns the position after
   * them. It pushes no exit that would fail at its first character.
   */
  private int repeatAsciiCharacter(Instruction split, int start) {
    Instruction exit = split.alternative;
    while (exit.operation == RegexProgram.Operation.SAVE) {
      exit = exit.next;
    }
    boolean exitReadsCharacter = exit.operation == RegexProgram.Operation.CHARACTER;
    boolean exitNeedsEnd =
        exit.operation == RegexProgram.Operation.ASSERT && exit.assertion == Assertion.TEXT_END;
    int position = start;
    for (;
        position < textEnd
            && data[position] >= 0
            && split.next.accepts(data[position])
            && markVisited(split.number, position);
        position++) {
      if (exitReadsCharacter ? exit.accepts(data[position]) : !exitNeedsEnd) {
        pushPair(split.alternative.index, position);
      }
    }
    return position;
  }

  /** Returns false if the pair was visited, or if a shorter match than any from here is known. */
  private boolean markVisited(int splitNumber, int position) {
    int bit = (position - searchStart) * program.getSplitCount() + splitNumber;
    int word = bit >>> 6;
    if ((visited[word] >>> bit & 1) != 0
        || (!prefersLongest && matchBounds[1] >= 0 && position >= matchBounds[1])) {
      return false;
    }
    visited[word] |= 1L << bit;
    dirtyWordCount = Math.max(dirtyWordCount, word + 1);
    return true;
  }

  private void recordMatch(int end) {
    pathsHaveMet |= end == matchBounds[1];
    if (matchBounds[1] < 0 || (prefersLongest ? end > matchBounds[1] : end < matchBounds[1])) {
      System.arraycopy(bounds, 0, matchBounds, 0, bounds.length);
      matchBounds[1] = end;
    }
  }

  private void pushPair(int target, int value) {
    if (stackSize == stack.length) {
      checkWorkspace(2L * Integer.BYTES * stackSize);
      growthMeter.accept((long) Integer.BYTES * stackSize);
      stack = Arrays.copyOf(stack, 2 * stackSize);
    }
    stack[stackSize++] = target;
    stack[stackSize++] = value;
  }

  private static void checkWorkspace(long byteCount) {
    if (byteCount > MAX_WORKSPACE_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a regular expression needs byte_count=%d for one text, above the limit of %d"
              .formatted(byteCount, MAX_WORKSPACE_BYTES));
    }
  }
}
