package io.sluice.sql.explain;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expression.Parameter;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One-line descriptions of plan nodes and expressions. */
final class NodeDescriptions {
  private NodeDescriptions() {}

  static String describeNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> describeScan(scan);
      case PlanNode.VirtualScan scan -> "Scan " + scan.tableName();
      case PlanNode.ValuesList values -> "Values rows=" + values.rows().size();
      case PlanNode.ExchangeSource source -> "Exchange from stage " + source.producerStageId();
      case PlanNode.Filter filter -> "Filter " + describeExpression(filter.predicate());
      case PlanNode.Project project -> "Project " + describeExpressions(project.expressions());
      case PlanNode.Expand expand -> "Expand projections=" + expand.projections().size();
      case PlanNode.TableFunction function ->
          "TableFunction " + describeExpressions(function.calls());
      case PlanNode.Aggregate aggregate ->
          "Aggregate %s keys=%s calls=%s"
              .formatted(
                  describeConstant(aggregate.step()),
                  describeIndexes(aggregate.keyIndexes()),
                  describeList(aggregate.calls(), NodeDescriptions::describeAggregate));
      case PlanNode.Join join -> describeJoin(join);
      case PlanNode.Sort sort ->
          "Sort " + describeOrder(sort.keys()) + describeOptional("limit", sort.limit());
      case PlanNode.RankFilter filter ->
          "RankFilter partition=%s order=%s%s"
              .formatted(
                  describeIndexes(filter.partitionIndexes()),
                  describeOrder(List.of(filter.firstKey())),
                  describeOptional("limit", filter.limit()));
      case PlanNode.Limit limit ->
          "Limit"
              + describeOptional("offset", limit.offset())
              + describeOptional("limit", limit.limit());
      case PlanNode.Window window ->
          "Window partition=%s order=%s calls=%s"
              .formatted(
                  describeIndexes(window.partitionIndexes()),
                  describeOrder(window.orderKeys()),
                  describeList(
                      window.calls(), call -> describeCall(call.name(), call.arguments())));
      case PlanNode.SpoolWrite write -> "SpoolWrite spool=" + write.spoolId();
      case PlanNode.CandidateSearch search ->
          "CandidateSearch spool=%d %s=%s"
                  .formatted(
                      search.spoolId(),
                      search.ranking().kind().name().toLowerCase(Locale.ROOT),
                      describeIndexes(search.ranking().stateIndexes()))
              + describeOptional("offset", search.ranking().offset())
              + describeOptional("limit", search.ranking().limit());
      case PlanNode.CandidateSelection _ -> "CandidateSelection";
      case PlanNode.KeyFingerprints spool -> "KeyFingerprints spool=" + spool.spoolId();
      case PlanNode.RepeatedKeys _ -> "RepeatedKeys";
      case PlanNode.UniqueStates _ -> "UniqueStates";
      case PlanNode.CandidateFilter _ -> "CandidateFilter";
      case PlanNode.Recursion recursion -> "Recursion step=" + describeTree(recursion.step());
      case PlanNode.RecursionRead read -> "RecursionRead input=" + read.inputIndex();
      case PlanNode.SpoolRead read -> "SpoolRead spool=" + read.spoolId();
      case PlanNode.Union _ -> "Union";
    };
  }

  static String describeIndexes(List<Integer> indexes) {
    return describeList(indexes, index -> "#" + index);
  }

  static String describeOrder(List<SortKey> keys) {
    return describeList(
        keys,
        key ->
            describeExpression(key.column())
                + (key.descending() ? " desc" : "")
                + (key.nullsFirst() == key.descending()
                    ? ""
                    : key.nullsFirst() ? " nulls first" : " nulls last"));
  }

  private static String describeScan(PlanNode.Scan scan) {
    IntFunction<String> names = index -> scan.columns().get(index).name();
    return "Scan %s %s".formatted(scan.tableName(), describeList(scan.columns(), Column::name))
        + describeNonEmpty(
            "predicates",
            scan.predicates(),
            predicate ->
                "%s %s %s"
                    .formatted(
                        names.apply(predicate.columnIndex()),
                        describeConstant(predicate.comparison()),
                        joinExpressions(predicate.operands(), ", "))
                    .strip())
        + describeOptional("filter", scan.filter())
        + describeNonEmpty(
            "runtime_filters", scan.runtimeFilters(), each -> names.apply(each.index()));
  }

  private static String describeJoin(PlanNode.Join join) {
    return "Join "
        + describeConstant(join.type())
        + switch (join.scope()) {
          case INSTANCE -> "";
          case BROADCAST -> " broadcast";
          case STAGE -> " shared";
        }
        + describeNonEmpty(
            "keys", join.keys(), key -> "#%d = #%d".formatted(key.leftIndex(), key.rightIndex()))
        + describeOptional("condition", join.condition());
  }

  private static String describeAggregate(AggregateCall call) {
    return describeCall(call.name() + (call.distinct() ? " distinct" : ""), call.arguments())
        + describeOptional("filter", call.filter());
  }

  private static String describeExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference column -> "#" + column.index();
      case Parameter parameter -> "$" + (parameter.index() + 1);
      case Constant(Value value, DataType type) ->
          value.isNull()
              ? "NULL"
              : "'" + TextFormatter.formatValue(type, value, ZoneOffset.UTC) + "'";
      case Call call when call.name().equals(FunctionNames.CAST) ->
          describeExpression(call.getArgument(0)) + "::" + call.type();
      case Call call when isInfix(call) ->
          "(" + joinExpressions(call.arguments(), " " + call.name() + " ") + ")";
      case Call call -> describeCall(call.name(), call.arguments());
    };
  }

  private static boolean isInfix(Call call) {
    return call.name().equals(FunctionNames.AND)
        || call.name().equals(FunctionNames.OR)
        || (call.arguments().size() == 2 && !Character.isLetter(call.name().charAt(0)));
  }

  private static String describeCall(String name, List<Expression> arguments) {
    return name + "(" + joinExpressions(arguments, ", ") + ")";
  }

  private static String describeExpressions(List<? extends Expression> expressions) {
    return describeList(expressions, NodeDescriptions::describeExpression);
  }

  private static String joinExpressions(List<Expression> expressions, String separator) {
    return expressions.stream()
        .map(NodeDescriptions::describeExpression)
        .collect(Collectors.joining(separator));
  }

  private static String describeOptional(String label, @Nullable Expression expression) {
    return expression == null ? "" : " " + label + "=" + describeExpression(expression);
  }

  private static <T> String describeNonEmpty(
      String label, List<T> elements, Function<T, String> describer) {
    return elements.isEmpty() ? "" : " " + label + "=" + describeList(elements, describer);
  }

  private static <T> String describeList(List<T> elements, Function<T, String> describer) {
    return elements.stream().map(describer).collect(Collectors.joining(", ", "[", "]"));
  }

  private static String describeConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String describeTree(PlanNode node) {
    return node.getInputs().stream()
        .map(input -> " " + describeTree(input))
        .collect(Collectors.joining("", "(" + describeNode(node), ")"));
  }
}
