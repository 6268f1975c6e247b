package io.sluice.sql.binder;

import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Between;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.DistinctTest;
import io.sluice.sql.ast.ExpressionNode.InList;
import io.sluice.sql.ast.ExpressionNode.NullTest;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.ExpressionNode.Placeholder;
import io.sluice.sql.ast.ExpressionNode.QuantifiedArray;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the repeated placeholders of which one use could observe {@code character} padding. */
final class PlaceholderUses {
  private static final Set<String> COMPARISON_SYMBOLS =
      Set.of("=", "<>", "!=", "<", "<=", ">", ">=");

  private final Map<Integer, Set<Placeholder>> usesByNumber = new HashMap<>();
  private final Set<Placeholder> paddingInsensitiveUses = new HashSet<>();

  /** Records {@code node}; the binder passes each node of the statement at least once. */
  void recordNode(ExpressionNode node) {
    switch (node) {
      case Placeholder placeholder ->
          usesByNumber.computeIfAbsent(placeholder.number(), _ -> new HashSet<>()).add(placeholder);
      case OperatorCall call when COMPARISON_SYMBOLS.contains(call.symbol()) ->
          call.operands().forEach(this::recordInsensitiveUse);
      case DistinctTest test ->
          Stream.of(test.left(), test.right()).forEach(this::recordInsensitiveUse);
      case Between between ->
          Stream.of(between.operand(), between.lower(), between.upper())
              .forEach(this::recordInsensitiveUse);
      case InList in -> {
        recordInsensitiveUse(in.operand());
        in.values().forEach(this::recordInsensitiveUse);
      }
      case QuantifiedArray quantified -> recordInsensitiveUse(quantified.array());
      case NullTest test -> recordInsensitiveUse(test.operand());
      case Cast cast when cast.type().name().equals("text") -> recordInsensitiveUse(cast.operand());
      default -> {}
    }
  }

  private void recordInsensitiveUse(ExpressionNode operand) {
    if (operand instanceof Placeholder placeholder) {
      paddingInsensitiveUses.add(placeholder);
    }
  }

  /** {@link PaddedText} guards a placeholder with a single use, so that is false here. */
  boolean canObservePadding(int number) {
    Set<Placeholder> uses = usesByNumber.getOrDefault(number, Set.of());
    return uses.size() > 1 && !paddingInsensitiveUses.containsAll(uses);
  }
}
