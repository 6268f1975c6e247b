package io.sluice.function.regex;

import io.sluice.columnar.text.Utf8;
import io.sluice.function.regex.RegexNode.Assertion;
import io.sluice.function.regex.RegexProgram.Instruction;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Decides whether a program matches anywhere in a text. States are built when first reached. */
final class LazyDfa {
  /**
   * The cache starts again at this size, plus {@link #CACHE_BYTES_PER_INSTRUCTION}: a list of
   * alternative names has up to one state for each of its characters.
   */
  private static final int BASE_CACHE_BYTES = 640 << 10;

  private static final int CACHE_BYTES_PER_INSTRUCTION = 1 << 10;
  private static final int MAX_CACHE_BYTES = 32 << 20;

  /** A state's row and map entries, without its threads. */
  private static final int STATE_BYTES = 640;

  private static final int THREAD_ARRAY_BYTES = 64;

  /** A row of the table has a transition for each ASCII character, and one for the end. */
  private static final int END_COLUMN = 128;

  private static final int ROW_LENGTH = END_COLUMN + 1;

  /** A transition is one of these, or the positive offset of a state's row. */
  private static final int UNKNOWN = 0;

  private static final int MATCHED = -1;
  private static final int FAILED = -2;
  private static final int START_ROW = ROW_LENGTH;
  private static final int NON_ASCII_SLOT_BITS = 12;
  private static final int CODE_POINT_BITS = 21;

  /** Leaves 16 bits of an entry for the number of a state, which the cache's size bounds. */
  private static final int TARGET_BITS = 27;

  /** The threads after a match. */
  private static final int[] MATCHED_THREADS = {};

  /** The sorted instructions that follow the last character, and a character of the same kind. */
  private record State(IntBuffer threads, int previous) {}

  private final RegexProgram program;
  private final LongConsumer workMeter;
  private final LongConsumer growthMeter;
  private final List<State> states = new ArrayList<>();
  private final Map<State, Integer> rowsByState = new HashMap<>();

  /** A direct-mapped cache. An entry has a state and a character above their target. */
  private long[] nonAsciiTransitions = {};

  private int[] table = new int[0];

  /**
   * The threads that begin at an ASCII character, by that character and the kind of the previous
   * one.
   */
  private final Map<Integer, int[]> startThreads = new HashMap<>();

  private final BitSet visited = new BitSet();
  private final BitSet followers = new BitSet();
  private final long maxCacheBytes;
  private long threadBytes;
  private long reservedThreadBytes;

  LazyDfa(RegexProgram program, LongConsumer workMeter, LongConsumer growthMeter) {
    this.growthMeter = growthMeter;
    this.program = program;
    this.workMeter = workMeter;
    this.maxCacheBytes =
        Math.min(
            MAX_CACHE_BYTES,
            BASE_CACHE_BYTES + (long) CACHE_BYTES_PER_INSTRUCTION * program.getInstructionCount());
    clearCache();
  }

  boolean matches(byte[] data, int start, int end) {
    int row = START_ROW;
    int position = start;
    while (position < end) {
      int character = data[position];
      int target = character >= 0 ? table[row + character] : UNKNOWN;
      if (target > 0) {
        position++;
      } else {
        target =
            target == UNKNOWN
                ? findTransition(row, Utf8.decodeCharacter(data, position, end))
                : target;
        if (target < 0) {
          return target == MATCHED;
        }
        position = Utf8.skipCharacters(data, position, end, 1);
      }
      row = target;
    }
    int outcome = table[row + END_COLUMN];
    return (outcome != UNKNOWN ? outcome : findTransition(row, Assertion.NO_CHARACTER)) == MATCHED;
  }

  private int findTransition(int row, int character) {
    long key = (long) (row / ROW_LENGTH) << CODE_POINT_BITS | character;
    int slot = (Long.hashCode(key) * 0x9E37_79B9) >>> (Integer.SIZE - NON_ASCII_SLOT_BITS);
    if (character >= END_COLUMN) {
      if (nonAsciiTransitions.length == 0) {
        growthMeter.accept(Long.BYTES << NON_ASCII_SLOT_BITS);
        nonAsciiTransitions = new long[1 << NON_ASCII_SLOT_BITS];
      }
      if (nonAsciiTransitions[slot] >>> TARGET_BITS == key) {
        return (int)
            (nonAsciiTransitions[slot] << (Long.SIZE - TARGET_BITS) >> (Long.SIZE - TARGET_BITS));
      }
    }
    State state = states.get(row / ROW_LENGTH - 1);
    if ((long) STATE_BYTES * states.size() + threadBytes >= maxCacheBytes) {
      clearCache();
      return findTransition(findRow(state), character);
    }
    int target = computeTransition(state, character);
    if (character >= END_COLUMN) {
      nonAsciiTransitions[slot] = key << TARGET_BITS | (target & ((1 << TARGET_BITS) - 1));
    } else {
      table[row + (character < 0 ? END_COLUMN : character)] = target;
    }
    return target;
  }

  private int computeTransition(State state, int character) {
    int[] started = findStartThreads(state.previous(), character);
    int[] threads =
        started == MATCHED_THREADS
            ? started
            : advanceThreads(state.threads().array(), state.previous(), character, started);
    if (threads == MATCHED_THREADS) {
      return MATCHED;
    }
    if (character < 0 || (threads.length == 0 && program.isAnchored())) {
      return FAILED;
    }
    return findRow(
        new State(
            IntBuffer.wrap(threads),
            character == '\n' ? '\n' : Assertion.isWordCharacter(character) ? '_' : ' '));
  }

  /** Every transition starts a match, which would visit all alternatives of the pattern again. */
  private int[] findStartThreads(int previous, int character) {
    int key = previous << Byte.SIZE | (character & 0xFF);
    int[] threads = character < END_COLUMN ? startThreads.get(key) : null;
    if (threads == null) {
      threads =
          advanceThreads(new int[] {program.getStart().index}, previous, character, new int[0]);
      if (character < END_COLUMN) {
        retainThreads(threads);
        startThreads.put(key, threads);
      }
    }
    return threads;
  }

  /**
   * Returns the instructions that follow {@code threads} after {@code character}, merged with
   * {@code added}. Assertions need the next character, so the closure is computed here and not in
   * the state.
   */
  private int[] advanceThreads(int[] threads, int previous, int character, int[] added) {
    Deque<Instruction> pending = new ArrayDeque<>();
    for (int index : threads) {
      pending.push(program.getInstruction(index));
    }
    visited.clear();
    followers.clear();
    for (int index : added) {
      followers.set(index);
    }
    long stepCount = 50L + added.length + program.getInstructionCount() / 512;
    for (; !pending.isEmpty(); stepCount += 2) {
      Instruction instruction = pending.pop();
      if (visited.get(instruction.index)) {
        continue;
      }
      visited.set(instruction.index);
      switch (instruction.operation) {
        case MATCH -> {
          return MATCHED_THREADS;
        }
        case CHARACTER -> {
          if (character >= 0 && instruction.accepts(character)) {
            followers.set(instruction.next.index);
          }
        }
        case SPLIT -> {
          pending.push(instruction.next);
          pending.push(instruction.alternative);
        }
        case SAVE, ASSERT -> {
          if (instruction.operation == RegexProgram.Operation.SAVE
              || instruction.assertion.holdsBetween(previous, character)) {
            pending.push(instruction.next);
          }
        }
      }
    }
    workMeter.accept(stepCount);
    return followers.stream().toArray();
  }

  private void retainThreads(int[] threads) {
    threadBytes += THREAD_ARRAY_BYTES + (long) Integer.BYTES * threads.length;
    if (threadBytes > reservedThreadBytes) {
      growthMeter.accept(threadBytes - reservedThreadBytes);
      reservedThreadBytes = threadBytes;
    }
  }

  private int findRow(State state) {
    return rowsByState.computeIfAbsent(
        state,
        _ -> {
          retainThreads(state.threads().array());
          states.add(state);
          int row = states.size() * ROW_LENGTH;
          if (row + ROW_LENGTH > table.length) {
            int length = 2 * (row + ROW_LENGTH);
            // A state and its map entries take at most as much as its row.
            growthMeter.accept(2L * Integer.BYTES * (length - table.length));
            table = Arrays.copyOf(table, length);
          }
          return row;
        });
  }

  private void clearCache() {
    states.clear();
    rowsByState.clear();
    startThreads.clear();
    threadBytes = 0;
    Arrays.fill(nonAsciiTransitions, 0);
    Arrays.fill(table, UNKNOWN);
    findRow(new State(IntBuffer.allocate(0), Assertion.NO_CHARACTER));
  }
}
