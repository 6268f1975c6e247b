package io.sluice.execution;

import io.sluice.execution.aggregate.MergingAggregation;
import io.sluice.execution.aggregate.TopGroupFilter;
import io.sluice.execution.candidate.CandidateFilter;
import io.sluice.execution.candidate.CandidateSearch;
import io.sluice.execution.candidate.CandidateSelection;
import io.sluice.execution.candidate.KeyFingerprints;
import io.sluice.execution.candidate.RepeatedKeys;
import io.sluice.execution.candidate.UniqueStates;
import io.sluice.execution.exchange.ExchangePlan;
import io.sluice.execution.join.JoinFactory;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.execution.operator.UnionOperator;
import io.sluice.execution.operator.VirtualTableRows;
import io.sluice.execution.projection.ExpressionOperators;
import io.sluice.execution.recursion.RecursionFactory;
import io.sluice.execution.reuse.Fragment;
import io.sluice.execution.reuse.OuterAggregation;
import io.sluice.execution.scan.ScanOperatorFactory;
import io.sluice.execution.sort.LimitOperator;
import io.sluice.execution.sort.RankFilterOperator;
import io.sluice.execution.sort.SortFactory;
import io.sluice.execution.spool.SpoolReader;
import io.sluice.execution.spool.SpoolWriter;
import io.sluice.execution.window.WindowFactory;
import io.sluice.plan.PlanNode;
import io.sluice.plan.Stage;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Compiles the plan nodes of a stage into operator factories. */
public final class StageCompiler {
  /** The nodes whose rows an aggregation or a sort consumes in any order. */
  private final Set<PlanNode> unorderedNodes = Collections.newSetFromMap(new IdentityHashMap<>());

  /** A node is compiled before its inputs, so a top-N has assigned the id of its aggregation. */
  private final IdentityHashMap<PlanNode, Integer> groupFilterIds = new IdentityHashMap<>();

  /** By its input, the keys of an aggregation that receives all rows of its groups. */
  private final IdentityHashMap<PlanNode, List<Integer>> groupIndexes = new IdentityHashMap<>();

  /** By their inner aggregation, which is compiled later. */
  private final IdentityHashMap<PlanNode, OuterAggregation> outerAggregations =
      new IdentityHashMap<>();

  private StageCompiler(PlanNode root) {
    collectUnorderedNodes(root, false);
  }

  /** Compiles {@code stage}, whose output goes to the operators that {@code sink} creates. */
  public static OperatorTree compileStage(Stage stage, OperatorFactory sink) {
    return new OperatorTree(sink, stage.root(), new StageCompiler(stage.root())::createFactory);
  }

  public static OperatorFactory compileNode(PlanNode node) {
    return new StageCompiler(node).createFactory(node);
  }

  private void collectUnorderedNodes(PlanNode node, boolean isUnordered) {
    if (isUnordered) {
      unorderedNodes.add(node);
    }
    boolean hasUnorderedInputs =
        switch (node) {
          case PlanNode.Aggregate _, PlanNode.Sort _ -> true;
          case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ -> isUnordered;
          default -> false;
        };
    for (PlanNode input : node.getInputs()) {
      collectUnorderedNodes(input, hasUnorderedInputs);
    }
  }

  private int assignGroupFilterId(PlanNode.Aggregate node) {
    return groupFilterIds.computeIfAbsent(
        node, _ -> ScanFilter.getTopGroupsId(groupFilterIds.size()));
  }

  private OperatorFactory compileAggregate(PlanNode.Aggregate node) {
    OuterAggregation outer = OuterAggregation.tryCompile(node, this::createFactory);
    if (outer != null) {
      outerAggregations.put(outer.getInnerNode(), outer);
    }
    MergingAggregation.Factory factory =
        outer != null
            ? outer
            : Fragment.compileAggregate(node, outerAggregations.remove(node), this::createFactory);
    // States that are reused may replace some of the input's rows.
    if (node.step() == PlanNode.AggregateStep.SINGLE && !(factory instanceof Fragment)) {
      groupIndexes.put(node.input(), node.keyIndexes());
    }
    Integer filterId = groupFilterIds.get(node);
    if (filterId == null) {
      return factory;
    }
    return context -> {
      MergingAggregation aggregation = factory.createOperator(context);
      if (context.getScanFilter(filterId) instanceof ScanFilter filter) {
        aggregation.setTopGroupFilter(new TopGroupFilter(filter));
      }
      return aggregation;
    };
  }

  private OperatorFactory createFactory(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> new ScanOperatorFactory(scan);

      case PlanNode.VirtualScan scan ->
          context ->
              new BatchListSource(
                  context
                      .getQuery()
                      .getService(VirtualTableRows.class)
                      .getBatches(scan.tableName()));

      case PlanNode.ExchangeSource source -> ExchangePlan.compileSource(source);

      case PlanNode.Union union -> _ -> new UnionOperator(union.inputs().size());

      case PlanNode.SpoolWrite write -> SpoolWriter.createFactory(write);
      case PlanNode.Recursion recursion -> new RecursionFactory(recursion, this::createFactory);
      case PlanNode.RecursionRead _ ->
          throw new IllegalStateException("RecursionRead outside the step of a recursion");
      case PlanNode.SpoolRead read -> context -> new SpoolReader(context, read);
      case PlanNode.CandidateSearch search -> CandidateSearch.createFactory(search);
      case PlanNode.CandidateSelection selection -> CandidateSelection.createFactory(selection);
      case PlanNode.KeyFingerprints spool -> context -> new KeyFingerprints(spool, context);
      case PlanNode.RepeatedKeys _ -> RepeatedKeys::new;
      case PlanNode.CandidateFilter filter -> context -> new CandidateFilter(filter, context);
      case PlanNode.UniqueStates states -> context -> new UniqueStates(states, context);
      case PlanNode.Aggregate aggregate -> compileAggregate(aggregate);

      case PlanNode.Join join ->
          new JoinFactory(
              join, unorderedNodes.contains(join), groupIndexes.getOrDefault(join, List.of()));
      case PlanNode.Sort sort -> new SortFactory(sort, this::assignGroupFilterId);
      case PlanNode.RankFilter filter -> RankFilterOperator.createFactory(filter);
      case PlanNode.Limit limit -> LimitOperator.createFactory(limit);
      case PlanNode.Window window -> new WindowFactory(window);

      case PlanNode.Filter filter -> ExpressionOperators.compileFilter(filter);
      case PlanNode.Project project -> ExpressionOperators.compileProject(project);
      case PlanNode.Expand expand -> ExpressionOperators.compileExpand(expand);
      case PlanNode.ValuesList values -> ExpressionOperators.compileValues(values);
      case PlanNode.TableFunction function -> ExpressionOperators.compileTableFunction(function);
    };
  }
}
