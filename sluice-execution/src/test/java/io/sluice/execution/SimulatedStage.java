package io.sluice.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.spill.SpillContext;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiFunction;

/**
 * Runs the instances of one stage on a simulated node, and checks that they leak nothing. The
 * instances share one queue of batches for each exchange source.
 */
public final class SimulatedStage {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final MemoryPool pool;
  private final SpillSpace spillSpace;
  private final SpillContext spillContext;
  private final QueryContext query;
  private final Map<Integer, Queue<Batch>> inputs = new HashMap<>();
  private final List<List<Value>> rows = new ArrayList<>();
  private final List<Driver> drivers = new ArrayList<>();
  private BiFunction<OperatorContext, Batch, Batch> inputTransform = (_, batch) -> batch;
  private long cancellationNanos = -1;
  private int endedCount;
  private QueryException failure;

  public SimulatedStage(long seed, long memoryBytes) {
    this(seed, memoryBytes, Long.MAX_VALUE);
  }

  public SimulatedStage(long seed, long memoryBytes, long queryLimitBytes) {
    simulation = new Simulation(seed);
    node = simulation.startNode(new NodeAddress("worker", 0), 3);
    pool = new MemoryPool(memoryBytes);
    QueryMemory memory = Objects.requireNonNull(pool.tryAdmitQuery(0, queryLimitBytes));
    TaskGroup group = node.getScheduler().createGroup("tenant");
    spillSpace = new SpillSpace(node.getDisk(), node.getIoExecutor(), Long.MAX_VALUE);
    spillContext = spillSpace.createContext(memory, group, Long.MAX_VALUE);
    query =
        new QueryContext(List.of(), FormatSettings.DEFAULT, memory, group, node.getIoExecutor());
    query.registerService(SpillContext.class, spillContext);
  }

  public SimulatedStage setInput(int producerStageId, List<Batch> batches) {
    inputs.put(producerStageId, new ArrayDeque<>(batches));
    return this;
  }

  /** Applies {@code transform} to each batch of source 0; a result of null drops the batch. */
  public SimulatedStage setInputTransform(BiFunction<OperatorContext, Batch, Batch> transform) {
    inputTransform = transform;
    return this;
  }

  public SimulatedStage cancelAfter(long nanos) {
    cancellationNanos = nanos;
    return this;
  }

  /** Returns the rows of all instances, in the order of their emission. */
  public List<List<Value>> runPlan(PlanNode root, int instanceCount) {
    OperatorTree tree = new OperatorTree(_ -> new Sink(), root, this::compileNode);
    for (int index = 0; index < instanceCount; index++) {
      InstanceId id = new InstanceId(0, index, instanceCount, index, instanceCount, false);
      drivers.add(new Driver(tree, query, id, this::recordEnd, null));
    }
    drivers.forEach(Driver::start);
    if (cancellationNanos >= 0) {
      simulation.scheduleAction(cancellationNanos, () -> drivers.forEach(Driver::cancel));
    }
    assertThat(simulation.runUntil(() -> endedCount == instanceCount, Duration.ofHours(1)))
        .as("all instances end")
        .isTrue();
    simulation.runFor(Duration.ofSeconds(10));
    query.getMemory().close();
    assertThat(pool.getQueryBytes()).as("reserved bytes").isZero();
    assertThat(spillSpace.getUsedBytes()).as("spill bytes").isZero();
    if (failure != null) {
      throw failure;
    }
    return rows;
  }

  public long getSpilledBytes() {
    return spillContext.getWrittenBytes();
  }

  private void recordEnd(Driver driver, QueryException instanceFailure) {
    endedCount++;
    if (instanceFailure != null && failure == null) {
      failure = instanceFailure;
      drivers.forEach(Driver::cancel);
    }
  }

  private OperatorFactory compileNode(PlanNode planNode) {
    return planNode instanceof PlanNode.ExchangeSource source
        ? context -> new Source(source.producerStageId(), context)
        : StageCompiler.compileNode(planNode);
  }

  private final class Source implements Operator {
    private final int inputId;
    private final OperatorContext context;
    private Batch batch;

    Source(int inputId, OperatorContext context) {
      this.inputId = inputId;
      this.context = context;
    }

    @Override
    public OperatorStatus advance() {
      batch = inputs.get(inputId).poll();
      if (batch == null) {
        return OperatorStatus.FINISHED;
      }
      batch = inputId == 0 ? inputTransform.apply(context, batch) : batch;
      return batch == null ? OperatorStatus.IN_PROGRESS : OperatorStatus.HAS_OUTPUT;
    }

    @Override
    public Batch getOutput() {
      return batch;
    }
  }

  private final class Sink implements Operator {
    private boolean finished;

    @Override
    public OperatorStatus advance() {
      return finished ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
    }

    @Override
    public void addInput(Batch input) {
      assertThat(input.getRowCount()).isBetween(1, Batch.MAX_ROW_COUNT);
      rows.addAll(RandomRows.listRows(input));
    }

    @Override
    public void finishInput() {
      finished = true;
    }
  }
}
