package io.sluice.function.regex;

import io.sluice.columnar.text.Utf8;
import io.sluice.function.regex.RegexNode.Alternatives;
import io.sluice.function.regex.RegexNode.Assertion;
import io.sluice.function.regex.RegexNode.Characters;
import io.sluice.function.regex.RegexNode.Group;
import io.sluice.function.regex.RegexNode.Repetition;
import io.sluice.function.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Divides a match among the groups by PostgreSQL's rule: from left to right, each part is as long
 * or as short as the rest of the pattern allows. Backtracking would take the first alternative that
 * fits instead, so {@code (http|https).*} would never capture {@code https}.
 *
 * <p>Positions are byte offsets from the start of the match.
 */
final class GroupResolver {
  /** Sets the groups of a node that is known to match from {@code start} to {@code end}. */
  @FunctionalInterface
  private interface Step {
    void assignGroups(int start, int end);
  }

  private static final int STEPS_PER_SET = 4;

  private final Step root;
  private final int[] bounds;
  private final LongConsumer workMeter;
  private byte[] data = {};
  private int textStart;
  private int textEnd;
  private int origin;

  GroupResolver(RegexNode pattern, int groupCount, LongConsumer workMeter) {
    this.bounds = new int[2 * groupCount + 2];
    this.workMeter = workMeter;
    this.root = compileNode(new Group(0, pattern));
  }

  /** Returns whether a group can keep an earlier iteration's bounds in backtracking. */
  static boolean hasRepeatedGroup(RegexNode pattern) {
    return pattern.anyMatch(node ->
        node instanceof Repetition repetition && repetition.maximum() != 1 && hasGroup(node));
  }

  void resolveMatch(byte[] data, int textStart, int textEnd, int matchStart, int matchEnd) {
    this.data = data;
    this.textStart = textStart;
    this.textEnd = textEnd;
    this.origin = matchStart;
    Arrays.fill(bounds, -1);
    root.assignGroups(0, matchEnd - matchStart);
  }

  int getBound(int slot) {
    return bounds[slot];
  }

  static boolean hasGroup(RegexNode pattern) {
    return pattern.anyMatch(node -> node instanceof Group);
  }

  private static boolean hasPreference(RegexNode pattern, boolean greedy) {
    return pattern.anyMatch(node ->
        node instanceof Repetition repetition
            ? !repetition.fixed() && repetition.greedy() == greedy
            : greedy && node instanceof Alternatives);
  }

  static boolean hasMixedPreferences(RegexNode pattern) {
    return hasPreference(pattern, true) && hasPreference(pattern, false);
  }

  private Step compileNode(RegexNode node) {
    return switch (node) {
      case Group(int number, RegexNode content) -> {
        Step inner = compileNode(content);
        yield (start, end) -> {
          bounds[2 * number] = origin + start;
          bounds[2 * number + 1] = origin + end;
          inner.assignGroups(start, end);
        };
      }
      case Sequence(List<RegexNode> items) when hasGroup(node) -> compileParts(mergeItems(items));
      case Alternatives(List<RegexNode> branches) when hasGroup(node) -> {
        List<Step> steps = branches.stream().map(this::compileNode).toList();
        yield (start, end) -> {
          int index = 0;
          while (!matchesRange(branches.get(index), start, end)) {
            index++;
          }
          steps.get(index).assignGroups(start, end);
        };
      }
      case Repetition repetition when hasGroup(node) && repetition.maximum() != 0 ->
          compileRepetition(repetition);
      default -> (_, _) -> {};
    };
  }

  /** Adjacent items without groups form one part for as long as their preferences agree. */
  static List<RegexNode> mergeItems(List<RegexNode> items) {
    List<RegexNode> parts = new ArrayList<>();
    int partStart = 0;
    boolean greedy = false;
    boolean lazy = false;
    for (int index = 0; index < items.size(); index++) {
      RegexNode item = items.get(index);
      greedy |= hasPreference(item, true);
      lazy |= hasPreference(item, false);
      if (hasGroup(item) || (greedy && lazy)) {
        if (partStart < index) {
          parts.add(new Sequence(items.subList(partStart, index)));
        }
        parts.add(item);
        partStart = index + 1;
        greedy = false;
        lazy = false;
      }
    }
    if (partStart < items.size()) {
      parts.add(new Sequence(items.subList(partStart, items.size())));
    }
    return parts;
  }

  private Step compileParts(List<RegexNode> parts) {
    return compileParts(parts, parts.stream().map(this::compileNode).toList());
  }

  private Step compileParts(List<RegexNode> parts, List<Step> steps) {
    List<Boolean> greedy = parts.stream().map(RegexNode::isGreedy).toList();
    return (start, end) -> {
      BitSet[] allowedEnds = new BitSet[parts.size()];
      allowedEnds[parts.size() - 1] = createSet(end);
      for (int index = parts.size() - 1; index > 0; index--) {
        allowedEnds[index - 1] = advanceSet(parts.get(index), allowedEnds[index], start, false);
      }
      int position = start;
      for (int index = 0; index < parts.size(); index++) {
        int next =
            chooseEnd(
                advanceSet(parts.get(index), createSet(position), end, true),
                allowedEnds[index],
                greedy.get(index));
        steps.get(index).assignGroups(position, next);
        position = next;
      }
    };
  }

  /** Only the last iteration sets groups. */
  private Step compileRepetition(Repetition repetition) {
    RegexNode operand = repetition.operand();
    Step last = compileNode(operand);
    if (repetition.minimum() > 0) {
      RegexNode earlier =
          new Repetition(
              operand,
              repetition.minimum() - 1,
              Math.max(repetition.maximum() - 1, -1),
              repetition.isGreedy(),
              false);
      return compileParts(List.of(earlier, operand), List.of((_, _) -> {}, last));
    }
    boolean greedy = operand.isGreedy();
    return (start, end) -> {
      if (start < end) {
        last.assignGroups(findLastIteration(repetition, greedy, start, end), end);
      } else if (greedy && matchesRange(operand, start, end)) {
        last.assignGroups(start, end);
      }
    };
  }

  private int findLastIteration(Repetition repetition, boolean greedy, int start, int end) {
    BitSet allowedEnds = null;
    int position = start;
    for (int remaining = repetition.maximum() - 1; ; remaining--) {
      if (allowedEnds == null || remaining >= 0) {
        allowedEnds =
            advanceSet(
                new Repetition(repetition.operand(), 0, Math.max(remaining, -1), true, false),
                createSet(end),
                position,
                false);
      }
      allowedEnds.clear(position);
      int next =
          chooseEnd(
              advanceSet(repetition.operand(), createSet(position), end, true),
              allowedEnds,
              greedy);
      if (next == end) {
        return position;
      }
      position = next;
    }
  }

  private static int chooseEnd(BitSet ends, BitSet allowedEnds, boolean greedy) {
    ends.and(allowedEnds);
    return greedy ? ends.length() - 1 : ends.nextSetBit(0);
  }

  private boolean matchesRange(RegexNode node, int start, int end) {
    return advanceSet(node, createSet(start), end, true).get(end);
  }

  /**
   * Returns a new set of the positions up to {@code limit} that {@code node} reaches from {@code
   * positions}.
   */
  private BitSet advanceSet(RegexNode node, BitSet positions, int limit, boolean forward) {
    workMeter.accept(
        STEPS_PER_SET + positions.cardinality() + positions.length() / (4L * Long.SIZE));
    BitSet reached = new BitSet();
    switch (node) {
      case Group group -> reached = advanceSet(group.content(), positions, limit, forward);
      case Repetition repetition ->
          reached = advanceRepetition(repetition, positions, limit, forward);
      case Sequence(List<RegexNode> items) -> {
        reached.or(positions);
        for (RegexNode item : forward ? items : items.reversed()) {
          reached = advanceSet(item, reached, limit, forward);
        }
      }
      case Alternatives(List<RegexNode> branches) -> {
        for (RegexNode branch : branches) {
          reached.or(advanceSet(branch, positions, limit, forward));
        }
      }
      default -> {
        for (int position = positions.nextSetBit(0);
            position >= 0;
            position = positions.nextSetBit(position + 1)) {
          int next = advanceLeaf(node, position, limit, forward);
          if (next >= 0) {
            reached.set(next);
          }
        }
      }
    }
    return reached;
  }

  private BitSet advanceRepetition(
      Repetition repetition, BitSet positions, int limit, boolean forward) {
    BitSet frontier = positions;
    for (int count = 0; count < repetition.minimum(); count++) {
      frontier = advanceSet(repetition.operand(), frontier, limit, forward);
    }
    BitSet reached = (BitSet) frontier.clone();
    if (repetition.maximum() < 0 && repetition.operand() instanceof Characters characters) {
      for (int position = frontier.nextSetBit(0);
          position >= 0;
          position = frontier.nextSetBit(position + 1)) {
        for (int next = advanceLeaf(characters, position, limit, forward);
            next >= 0 && !reached.get(next);
            next = advanceLeaf(characters, next, limit, forward)) {
          reached.set(next);
        }
      }
      workMeter.accept(reached.cardinality());
      return reached;
    }
    for (int count = repetition.minimum();
        count != repetition.maximum() && !frontier.isEmpty();
        count++) {
      frontier = advanceSet(repetition.operand(), frontier, limit, forward);
      frontier.andNot(reached);
      reached.or(frontier);
    }
    return reached;
  }

  /** Returns the position beyond an assertion or one character, or -1 if it does not match. */
  private int advanceLeaf(RegexNode leaf, int position, int limit, boolean forward) {
    int offset = origin + position;
    if (leaf instanceof Assertion assertion) {
      return assertion.holdsAt(data, textStart, textEnd, offset) ? position : -1;
    }
    if (forward ? position >= limit : position <= limit) {
      return -1;
    }
    int next =
        forward
            ? Utf8.skipCharacters(data, offset, textEnd, 1)
            : Utf8.skipCharactersBackward(data, textStart, offset, 1);
    return ((Characters) leaf)
            .members()
            .test(Utf8.decodeCharacter(data, Math.min(offset, next), textEnd))
        ? next - origin
        : -1;
  }

  private static BitSet createSet(int position) {
    BitSet positions = new BitSet();
    positions.set(position);
    return positions;
  }
}
