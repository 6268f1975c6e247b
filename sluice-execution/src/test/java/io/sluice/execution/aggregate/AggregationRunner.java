package io.sluice.execution.aggregate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.StreamingOperator;
import io.sluice.execution.spill.SpillContext;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Runs aggregation steps on a simulated node, and checks that they release what they held. */
final class AggregationRunner {
  private final List<DataType> inputTypes;
  private final List<Integer> keyIndexes;
  private final List<AggregateCall> calls;
  private long memoryBytes = 1L << 30;
  private long queryLimitBytes = Long.MAX_VALUE;
  private int maxReaderCount = Integer.MAX_VALUE;
  private long peakBytes;
  private long spilledBytes;
  private DisturbedAggregation.Disturbance disturbance = DisturbedAggregation.Disturbance.NONE;

  AggregationRunner(
      List<DataType> inputTypes, List<Integer> keyIndexes, List<AggregateCall> calls) {
    this.inputTypes = inputTypes;
    this.keyIndexes = keyIndexes;
    this.calls = calls;
  }

  AggregationRunner limitMemory(long bytes) {
    memoryBytes = bytes;
    return this;
  }

  AggregationRunner limitQueryMemory(long bytes) {
    queryLimitBytes = bytes;
    return this;
  }

  /** Gives the input of a stage only to its first {@code count} instances. */
  AggregationRunner limitReaders(int count) {
    maxReaderCount = count;
    return this;
  }

  AggregationRunner setDisturbance(DisturbedAggregation.Disturbance newDisturbance) {
    disturbance = newDisturbance;
    return this;
  }

  static void assertSameRows(List<List<Value>> actual, List<List<Value>> expected) {
    Set<List<Value>> expectedRows = new HashSet<>(expected);
    assertThat(actual.stream().filter(row -> !expectedRows.remove(row)).limit(3))
        .as("unexpected rows")
        .isEmpty();
    assertThat(expectedRows.stream().limit(3)).as("missing rows").isEmpty();
  }

  /** Returns copies of {@code batches} that have only their rows. */
  static List<Batch> dropHints(List<Batch> batches) {
    List<Batch> copies = batches.stream().map(Batch::copyBatch).toList();
    copies.forEach(copy -> copy.setUniqueKeys(false));
    return copies;
  }

  /** Returns the peak reservation of the last step. */
  long getPeakBytes() {
    return peakBytes;
  }

  long getSpilledBytes() {
    return spilledBytes;
  }

  List<List<Value>> runSingle(List<Batch> input) {
    return listRows(runStep(AggregateStep.SINGLE, input));
  }

  /** Deals the batches to {@code partitionCount} PARTIAL steps, and merges their states. */
  List<List<Value>> runInTwoSteps(List<Batch> input, int partitionCount) {
    List<Batch> states = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      states.addAll(runStep(AggregateStep.PARTIAL, selectShare(input, partition, partitionCount)));
    }
    return runFinal(states);
  }

  List<List<Value>> runFinal(List<Batch> states) {
    return listRows(runStep(AggregateStep.FINAL, states));
  }

  /** Deals the batches to the instances of a PARTIAL step on the only producer node. */
  List<Batch> runPartialStage(List<Batch> input, int instanceCount) {
    return runInstances(
        AggregateStep.PARTIAL,
        input,
        IntStream.range(0, instanceCount)
            .mapToObj(index -> new InstanceId(0, index, instanceCount, index, instanceCount, true))
            .toList());
  }

  List<Batch> runStep(AggregateStep step, List<Batch> input) {
    return runInstances(step, input, List.of(InstanceId.createSingle(0)));
  }

  private static List<Batch> selectShare(List<Batch> input, int shareIndex, int shareCount) {
    return IntStream.range(0, input.size())
        .filter(index -> index % shareCount == shareIndex)
        .mapToObj(input::get)
        .toList();
  }

  private List<Batch> runInstances(
      AggregateStep step, List<Batch> input, List<InstanceId> instances) {
    List<DataType> types = new ArrayList<>(keyIndexes.stream().map(inputTypes::get).toList());
    for (AggregateCall call : calls) {
      types.addAll(
          step == AggregateStep.PARTIAL
              ? AggregateCatalog.getStateTypes(call)
              : List.of(call.type()));
    }
    PlanNode source = new PlanNode.ExchangeSource(0, inputTypes);
    PlanNode.Aggregate aggregate = new PlanNode.Aggregate(source, step, keyIndexes, calls, types);
    AggregationPlan plan = AggregationPlan.compileAggregate(aggregate);
    List<Batch> output = new ArrayList<>();
    runTree(
        new OperatorTree(
            _ -> new Collector(types, output),
            aggregate,
            node ->
                node == source
                    ? context ->
                        createSource(
                            selectShare(
                                input,
                                context.getInstanceId().localIndex(),
                                Math.min(maxReaderCount, instances.size())),
                            context)
                    : context -> new DisturbedAggregation(plan, context, disturbance)),
        instances);
    return output;
  }

  static List<List<Value>> listRows(List<Batch> batches) {
    List<List<Value>> rows = new ArrayList<>();
    for (Batch batch : batches) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        int position = row;
        rows.add(
            IntStream.range(0, batch.getColumnCount())
                .mapToObj(column -> batch.getColumn(column).getValue(position))
                .toList());
      }
    }
    return rows;
  }

  /** Overestimates the rows, so that small inputs use dense tables too. */
  private static BatchListSource createSource(List<Batch> input, OperatorContext context) {
    context.setExpectedRowCount(1 << 24);
    return new BatchListSource(input);
  }

  private void runTree(OperatorTree tree, List<InstanceId> instances) {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.startNode(new NodeAddress("worker", 0), 1);
    MemoryPool pool = new MemoryPool(memoryBytes);
    QueryMemory memory = requireNonNull(pool.tryAdmitQuery(0, queryLimitBytes));
    TaskGroup group = node.getScheduler().createGroup("tenant");
    SpillSpace space = new SpillSpace(node.getDisk(), node.getIoExecutor(), Long.MAX_VALUE);
    SpillContext spill = space.createContext(memory, group, Long.MAX_VALUE);
    QueryContext query =
        new QueryContext(List.of(), FormatSettings.DEFAULT, memory, group, node.getIoExecutor());
    query.registerService(SpillContext.class, spill);
    List<Optional<QueryException>> outcomes = new ArrayList<>();
    for (InstanceId instance : instances) {
      new Driver(
              tree,
              query,
              instance,
              (_, failure) -> outcomes.add(Optional.ofNullable(failure)),
              null)
          .start();
    }
    assertThat(simulation.runUntil(() -> outcomes.size() == instances.size(), Duration.ofHours(1)))
        .isTrue();
    simulation.runFor(Duration.ofSeconds(10));
    memory.close();
    peakBytes = memory.getPeakBytes();
    spilledBytes += spill.getWrittenBytes();
    assertThat(pool.getQueryBytes()).as("reserved bytes after the run").isZero();
    assertThat(space.getUsedBytes()).as("spill bytes after the run").isZero();
    for (Optional<QueryException> outcome : outcomes) {
      if (outcome.isPresent()) {
        throw outcome.get();
      }
    }
  }

  private static final class Collector extends StreamingOperator {
    private final BatchBuilder builder;
    private final List<Batch> output;

    Collector(List<DataType> types, List<Batch> output) {
      this.builder = new BatchBuilder(types);
      this.output = output;
    }

    @Override
    protected Batch transformBatch(Batch input) {
      assertThat(input.getRowCount()).isBetween(1, Batch.MAX_ROW_COUNT);
      builder.appendBatch(input);
      output.add(builder.takeBatch());
      output.getLast().setUniqueKeys(input.hasUniqueKeys());
      return null;
    }
  }
}
