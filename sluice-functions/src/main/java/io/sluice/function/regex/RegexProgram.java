package io.sluice.function.regex;

import io.sluice.function.regex.RegexNode.Assertion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** A regular expression as a graph of instructions. */
final class RegexProgram {
  /** The most nodes that counted repetitions may add to those that the pattern writes out. */
  private static final int MAX_REPEATED_NODE_COUNT = 20_000;

  private static final int MAX_NODE_COUNT = 500_000;

  enum Operation {
    /** Consumes one character of a set. */
    CHARACTER,
    /** Continues at {@code next} and, with lower priority, at {@code alternative}. */
    SPLIT,
    /** Stores the position as a bound of a group. */
    SAVE,
    ASSERT,
    MATCH
  }

  /** One step. Its links are set while the program is built, and never change afterwards. */
  static final class Instruction {
    final Operation operation;
    final int index;
    Instruction next = this;
    Instruction alternative = this;

    /** The slot of SAVE, or the position of SPLIT among all of them. */
    int number;

    Assertion assertion = Assertion.TEXT_START;
    private IntPredicate members = _ -> false;
    private long lowAsciiMembers;
    private long highAsciiMembers;

    private Instruction(Operation operation, int index) {
      this.operation = operation;
      this.index = index;
    }

    boolean accepts(int character) {
      return character < 128
          ? ((character < Long.SIZE ? lowAsciiMembers : highAsciiMembers) >>> character & 1) != 0
          : members.test(character);
    }
  }

  private final List<Instruction> instructions = new ArrayList<>();
  private final Instruction start;
  private int splitCount;
  private final int maxNodeCount;
  private int nodeCount;

  RegexProgram(RegexNode root, int patternLength) {
    maxNodeCount = Math.min(MAX_NODE_COUNT, MAX_REPEATED_NODE_COUNT + 2 * patternLength);
    start = compileNode(root, addInstruction(Operation.MATCH));
  }

  Instruction getStart() {
    return start;
  }

  Instruction getInstruction(int index) {
    return instructions.get(index);
  }

  int getInstructionCount() {
    return instructions.size();
  }

  int getSplitCount() {
    return splitCount;
  }

  /** Returns whether a match can begin only at the start of the text. */
  boolean isAnchored() {
    return start.operation == Operation.ASSERT && start.assertion == Assertion.TEXT_START;
  }

  /** Returns the first instruction of {@code node}, which continues at {@code next}. */
  private Instruction compileNode(RegexNode node, Instruction next) {
    if (++nodeCount > maxNodeCount) {
      throw RegexParser.createSyntaxError("its expansion exceeds max_size=" + maxNodeCount);
    }
    return switch (node) {
      case RegexNode.Characters characters -> addCharacters(characters.members(), next);
      case RegexNode.Sequence sequence -> {
        Instruction first = next;
        for (RegexNode item : sequence.items().reversed()) {
          first = compileNode(item, first);
        }
        yield first;
      }
      case RegexNode.Alternatives(List<RegexNode> branches) -> {
        Instruction first = compileNode(branches.getLast(), next);
        for (int index = branches.size() - 2; index >= 0; index--) {
          first =
              linkSplit(
                  addInstruction(Operation.SPLIT),
                  compileNode(branches.get(index), next),
                  first,
                  true);
        }
        yield first;
      }
      case RegexNode.Repetition repetition -> compileRepetition(repetition, next);
      case RegexNode.Group(int number, RegexNode content) ->
          addSave(2 * number, compileNode(content, addSave(2 * number + 1, next)));
      case Assertion assertion -> {
        Instruction instruction = addInstruction(Operation.ASSERT);
        instruction.assertion = assertion;
        instruction.next = next;
        yield instruction;
      }
    };
  }

  private Instruction compileRepetition(RegexNode.Repetition repetition, Instruction next) {
    Instruction first = next;
    if (repetition.maximum() < 0) {
      first = addInstruction(Operation.SPLIT);
      linkSplit(first, compileNode(repetition.operand(), first), next, repetition.greedy());
    }
    for (int count = repetition.minimum(); count < repetition.maximum(); count++) {
      first =
          linkSplit(
              addInstruction(Operation.SPLIT),
              compileNode(repetition.operand(), first),
              next,
              repetition.greedy());
    }
    for (int count = 0; count < repetition.minimum(); count++) {
      first = compileNode(repetition.operand(), first);
    }
    return first;
  }

  private Instruction linkSplit(
      Instruction split, Instruction body, Instruction exit, boolean prefersBody) {
    split.next = prefersBody ? body : exit;
    split.alternative = prefersBody ? exit : body;
    split.number = splitCount++;
    return split;
  }

  private Instruction addCharacters(IntPredicate members, Instruction next) {
    Instruction instruction = addInstruction(Operation.CHARACTER);
    instruction.members = members;
    instruction.next = next;
    for (int character = 0; character < Long.SIZE; character++) {
      instruction.lowAsciiMembers |= members.test(character) ? 1L << character : 0;
      instruction.highAsciiMembers |= members.test(character + Long.SIZE) ? 1L << character : 0;
    }
    return instruction;
  }

  private Instruction addSave(int slot, Instruction next) {
    Instruction instruction = addInstruction(Operation.SAVE);
    instruction.number = slot;
    instruction.next = next;
    return instruction;
  }

  private Instruction addInstruction(Operation operation) {
    Instruction instruction = new Instruction(operation, instructions.size());
    instructions.add(instruction);
    return instruction;
  }
}
