package io.sluice.execution.join;

import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** The definition of each join type, over lists of values. */
final class ReferenceJoin {
  private ReferenceJoin() {}

  /** Returns the result of {@code join}, or null if it is a SINGLE join that fails. */
  static List<List<Value>> joinRows(
      PlanNode.Join join,
      List<List<Value>> leftRows,
      List<List<Value>> rightRows,
      BiPredicate<List<Value>, List<Value>> condition) {
    JoinType type = join.type();
    List<Value> leftNulls = Collections.nCopies(join.left().getOutputTypes().size(), Values.NULL);
    List<Value> rightNulls = Collections.nCopies(join.right().getOutputTypes().size(), Values.NULL);
    Map<List<Value>, List<Integer>> rightRowsByKey = new HashMap<>();
    for (int index = 0; index < rightRows.size(); index++) {
      List<Value> row = rightRows.get(index);
      if (join.keys().stream()
          .allMatch(key -> key.nullsMatch() || !row.get(key.rightIndex()).isNull())) {
        List<Value> key = join.keys().stream().map(JoinKey::rightIndex).map(row::get).toList();
        rightRowsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(index);
      }
    }
    List<List<Value>> result = new ArrayList<>();
    BitSet matchedRight = new BitSet();
    for (List<Value> left : leftRows) {
      List<Value> key = join.keys().stream().map(JoinKey::leftIndex).map(left::get).toList();
      int matchCount = 0;
      for (int index : rightRowsByKey.getOrDefault(key, List.of())) {
        if (condition.test(left, rightRows.get(index))) {
          matchCount++;
          matchedRight.set(index);
          if (type.outputsLeftColumns() && type.outputsRightColumns()) {
            result.add(selectOutputs(join, left, rightRows.get(index)));
          }
        }
      }
      if (type == JoinType.SINGLE && matchCount > 1) {
        return null;
      } else if (type == JoinType.MARK) {
        result.add(selectOutputs(join, left, List.of(Value.fromBoolean(matchCount > 0))));
      } else if (matchCount > 0 ? type == JoinType.SEMI : type.keepsUnmatchedLeftRows()) {
        result.add(selectOutputs(join, left, rightNulls));
      }
    }
    for (int index = 0; index < rightRows.size(); index++) {
      if (matchedRight.get(index) ? type == JoinType.RIGHT_SEMI : type.keepsUnmatchedRightRows()) {
        result.add(selectOutputs(join, leftNulls, rightRows.get(index)));
      }
    }
    return result;
  }

  private static List<Value> selectOutputs(
      PlanNode.Join join, List<Value> left, List<Value> right) {
    return join.outputIndexes().stream()
        .map(index -> index < left.size() ? left.get(index) : right.get(index - left.size()))
        .toList();
  }
}
