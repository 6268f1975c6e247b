package io.sluice.function.regex;

import io.sluice.columnar.text.Utf8;
import io.sluice.function.regex.RegexNode.Assertion;
import io.sluice.function.regex.RegexProgram.Instruction;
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
  /** The cache starts again at this size, which bounds its memory to about a megabyte. */
  private static final int MAX_CACHE_UNITS = 1_000;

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

  /** The instructions that follow the last character, and a character of the same kind. */
  private record State(BitSet threads, int previous) {}

  private final RegexProgram program;
  private final LongConsumer workMeter;
  private final LongConsumer growthMeter;
  private final List<State> states = new ArrayList<>();
  private final Map<State, Integer> rowsByState = new HashMap<>();

  /** A direct-mapped cache. An entry has a state and a character above their target. */
  private long[] nonAsciiTransitions = {};

  private int[] table = new int[0];

  LazyDfa(RegexProgram program, LongConsumer workMeter, LongConsumer growthMeter) {
    this.growthMeter = growthMeter;
    this.program = program;
    this.workMeter = workMeter;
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
    int key = (row / ROW_LENGTH) << CODE_POINT_BITS | character;
    int slot = (key * 0x9E37_79B9) >>> (Integer.SIZE - NON_ASCII_SLOT_BITS);
    if (character >= END_COLUMN) {
      if (nonAsciiTransitions.length == 0) {
        growthMeter.accept(Long.BYTES << NON_ASCII_SLOT_BITS);
        nonAsciiTransitions = new long[1 << NON_ASCII_SLOT_BITS];
      }
      if (nonAsciiTransitions[slot] >> Integer.SIZE == key) {
        return (int) nonAsciiTransitions[slot];
      }
    }
    State state = states.get(row / ROW_LENGTH - 1);
    int stateUnits = 1 + program.getInstructionCount() / 4_096;
    if (states.size() * stateUnits >= MAX_CACHE_UNITS) {
      clearCache();
      return findTransition(findRow(state), character);
    }
    int target = computeTransition(state, character);
    if (character >= END_COLUMN) {
      nonAsciiTransitions[slot] = (long) key << Integer.SIZE | Integer.toUnsignedLong(target);
    } else {
      table[row + (character < 0 ? END_COLUMN : character)] = target;
    }
    return target;
  }

  /** Assertions need the next character, so the closure is computed here and not in the state. */
  private int computeTransition(State state, int character) {
    Deque<Instruction> pending = new ArrayDeque<>(List.of(program.getStart()));
    state.threads().stream().forEach(index -> pending.push(program.getInstruction(index)));
    BitSet visited = new BitSet();
    BitSet threads = new BitSet();
    while (!pending.isEmpty()) {
      Instruction instruction = pending.pop();
      if (visited.get(instruction.index)) {
        continue;
      }
      visited.set(instruction.index);
      switch (instruction.operation) {
        case MATCH -> {
          return MATCHED;
        }
        case CHARACTER -> {
          if (character >= 0 && instruction.accepts(character)) {
            threads.set(instruction.next.index);
          }
        }
        case SPLIT -> {
          pending.push(instruction.next);
          pending.push(instruction.alternative);
        }
        case SAVE, ASSERT -> {
          if (instruction.operation == RegexProgram.Operation.SAVE
              || instruction.assertion.holdsBetween(state.previous(), character)) {
            pending.push(instruction.next);
          }
        }
      }
    }
    workMeter.accept(50 + 2L * visited.cardinality());
    if (character < 0 || (threads.isEmpty() && program.isAnchored())) {
      return FAILED;
    }
    return findRow(
        new State(
            threads, character == '\n' ? '\n' : Assertion.isWordCharacter(character) ? '_' : ' '));
  }

  private int findRow(State state) {
    return rowsByState.computeIfAbsent(
        state,
        _ -> {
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
    Arrays.fill(nonAsciiTransitions, 0);
    Arrays.fill(table, UNKNOWN);
    findRow(new State(new BitSet(), Assertion.NO_CHARACTER));
  }
}
