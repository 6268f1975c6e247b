package io.sluice.execution.window;

import io.sluice.columnar.DataType;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;

/** A compiled window node. */
public final class WindowFactory implements OperatorFactory {
  final List<DataType> inputTypes;
  final List<DataType> blockTypes;
  final List<DataType> resultTypes;
  final int[] partitionIndexes;
  final int[] orderIndexes;
  final List<BiFunction<WindowBuffer, QueryContext, WindowFunction>> functionFactories;
  private final List<SortKey> orderKeys;

  public WindowFactory(PlanNode.Window node) {
    inputTypes = node.input().getOutputTypes();
    blockTypes = new ArrayList<>(inputTypes);
    blockTypes.addAll(Collections.nCopies(WindowBlock.POSITION_COUNT, DataType.BIGINT));
    resultTypes = node.calls().stream().map(WindowCall::type).toList();
    partitionIndexes = node.partitionIndexes().stream().mapToInt(Integer::intValue).toArray();
    orderKeys = node.orderKeys();
    orderIndexes = orderKeys.stream().mapToInt(key -> key.column().index()).toArray();
    functionFactories = node.calls().stream().map(this::compileCall).toList();
  }

  @Override
  public Operator createOperator(OperatorContext context) {
    return new WindowOperator(this, context);
  }

  private BiFunction<WindowBuffer, QueryContext, WindowFunction> compileCall(WindowCall call) {
    return switch (call.name()) {
      case "row_number" -> (_, _) -> new RankingFunction(Position.ROW);
      case "rank" -> (_, _) -> new RankingFunction(Position.PEER_START);
      case "dense_rank" -> (_, _) -> new RankingFunction(Position.PEER_GROUP);
      case "percent_rank", "cume_dist", "ntile" ->
          (buffer, query) -> new DistributionFunction(call, buffer, query);
      case WindowCall.LAST_MARKED -> (buffer, query) -> new LastMarkedFunction(call, buffer, query);
      case "lag", "lead" -> (buffer, query) -> new OffsetFunction(call, buffer, query);
      case "first_value", "last_value", "nth_value" ->
          (buffer, query) ->
              new FrameValueFunction(
                  call,
                  FrameFinder.createParts(call.frame(), orderKeys, buffer, query),
                  buffer,
                  query);
      default -> compileAggregate(call);
    };
  }

  private BiFunction<WindowBuffer, QueryContext, WindowFunction> compileAggregate(WindowCall call) {
    WindowAggregate aggregate = WindowAggregate.compile(call, blockTypes);

    return (buffer, query) -> {
      List<FrameFinder> parts = FrameFinder.createParts(call.frame(), orderKeys, buffer, query);
      if (parts.size() > 1) {
        return aggregate.stateTypes().isEmpty()
            ? new ExcludingCollection(aggregate, parts, buffer, query)
            : new ExcludingAggregate(aggregate, parts, buffer, query);
      }
      FrameFinder frames = parts.getFirst();
      WindowFunction incremental = IncrementalAggregate.tryCreate(call, frames, buffer, query);
      if (incremental != null) {
        return incremental;
      }
      return frames.keepsStart() || aggregate.stateTypes().isEmpty()
          ? new GrowingAggregate(new RangeAggregator(aggregate, buffer, query), frames, buffer)
          : new SlidingAggregate(aggregate, frames, buffer, query);
    };
  }
}
