package io.sluice.function.regex;

import io.sluice.columnar.text.Utf8;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression, with the state of its last search. Not thread-safe. */
public final class Regex {
  private static final int INSTRUCTION_BYTES = 64;

  /** The syntax tree of one character of a pattern. */
  private static final int NODE_BYTES = 64;

  private final @Nullable RequiredLiteral literal;
  private final LazyDfa dfa;
  private final Backtracker backtracker;
  private final @Nullable GroupResolver groupResolver;
  private final boolean hasRepeatedGroup;
  private final int groupCount;
  private final boolean global;
  private boolean groupsResolved;

  private byte[] data = {};
  private int start;
  private int end;

  /**
   * Compiles {@code pattern} with PostgreSQL's single-letter {@code flags}.
   *
   * @param workMeter receives the work done, in steps of about 10 ns, and may throw to end it
   * @param growthMeter receives the bytes by which the automaton or workspace is about to grow
   */
  public Regex(String pattern, String flags, LongConsumer workMeter, LongConsumer growthMeter) {
    workMeter.accept(200L * pattern.length());
    growthMeter.accept((long) NODE_BYTES * pattern.length());
    RegexParser parser = new RegexParser(pattern, flags);
    RegexNode root = parser.parsePattern();
    RegexProgram program = new RegexProgram(root, pattern.length());
    workMeter.accept(50L * program.getInstructionCount());
    groupCount = parser.getGroupCount();
    hasRepeatedGroup = GroupResolver.hasRepeatedGroup(root);
    global = flags.contains("g");

    growthMeter.accept((long) INSTRUCTION_BYTES * program.getInstructionCount());
    literal = program.isAnchored() ? null : RequiredLiteral.findLiteral(root);
    dfa = new LazyDfa(program, workMeter, growthMeter);
    backtracker = new Backtracker(program, groupCount, root.isGreedy(), workMeter, growthMeter);
    groupResolver =
        GroupAmbiguity.needsResolver(root) ? new GroupResolver(root, groupCount, workMeter) : null;
  }

  /** Returns the regular expression that is equivalent to a SIMILAR TO pattern. */
  public static String convertSimilarPattern(String pattern, int escapeCharacter) {
    StringBuilder regex = new StringBuilder("^(?:");
    boolean escaped = false;
    int separatorCount = 0;
    int bracketDepth = 0;
    int classStart = 0;
    for (int character : pattern.codePoints().toArray()) {
      String text = Character.toString(character);
      if (escaped && character == '"' && bracketDepth == 0) {
        if (++separatorCount > 2) {
          throw new QueryException(
              SqlState.INVALID_ESCAPE_SEQUENCE,
              "a SIMILAR pattern has more than two escape-double-quote separators");
        }
        // The first part matches as little as possible, and the second, which is group 1, as much.
        regex.append(separatorCount == 1 ? "){1,1}?(" : "){1,1}(?:");
        escaped = false;
      } else if (escaped || character == escapeCharacter) {
        regex.append(escaped ? "\\" + text : "");
        escaped = !escaped;
      } else if (bracketDepth > 0 || character == '[') {
        // A bracket that is the first member does not end the class.
        boolean isFirstMember =
            regex.length() == classStart
                || (regex.length() == classStart + 1 && regex.charAt(classStart) == '^');
        regex.append(character == '\\' ? "\\\\" : text);
        classStart = bracketDepth == 0 ? regex.length() : classStart;
        bracketDepth += character == '[' ? 1 : character == ']' && !isFirstMember ? -1 : 0;
      } else {
        regex.append(
            switch (character) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + text;
              default -> text;
            });
      }
    }
    return regex.append(")$").toString();
  }

  /** Returns whether the flags ask for all matches. */
  public boolean isGlobal() {
    return global;
  }

  public int getGroupCount() {
    return groupCount;
  }

  /** Returns whether there is a match within the UTF-8 text {@code data[start, end)}. */
  public boolean matches(byte[] data, int start, int end) {
    int offset = findEarliestStart(data, start, end);
    return offset >= 0 && dfa.matches(data, offset, end);
  }

  /** Like {@link #matches}, and makes the bounds of the first match available. */
  public boolean findFirst(byte[] data, int start, int end) {
    return findFrom(data, start, end, start);
  }

  /** Like {@link #findFirst}, for matches that start at or after the offset {@code from}. */
  public boolean findFrom(byte[] data, int start, int end, int from) {
    this.data = data;
    this.start = start;
    this.end = end;
    return matches(data, start, end) && findMatch(from);
  }

  /** After a match, finds the next one that does not overlap it. */
  public boolean findNext() {
    int from = getEnd(0);
    if (from == getStart(0)) {
      if (from == end) {
        return false;
      }
      from = Utf8.skipCharacters(data, from, end, 1);
    }
    return findMatch(from);
  }

  /** Returns the offset of a group, or -1 if it took no part. Group 0 is the whole match. */
  public int getStart(int group) {
    return getBound(2 * group);
  }

  public int getEnd(int group) {
    return getBound(2 * group + 1);
  }

  private boolean findMatch(int from) {
    groupsResolved = false;
    int offset = findEarliestStart(data, from, end);
    return offset >= 0 && backtracker.findMatch(data, start, end, offset);
  }

  private int findEarliestStart(byte[] data, int start, int end) {
    return literal == null ? start : literal.findEarliestStart(data, start, end);
  }

  private int getBound(int slot) {
    if (groupResolver == null
        || slot < 2
        || (!hasRepeatedGroup && backtracker.isMatchUnambiguous())) {
      return backtracker.getBound(slot);
    }
    if (!groupsResolved) {
      groupResolver.resolveMatch(
          data, start, end, backtracker.getBound(0), backtracker.getBound(1));
      groupsResolved = true;
    }
    return groupResolver.getBound(slot);
  }
}
