package io.sluice.execution;

import com.sun.management.ThreadMXBean;
import io.sluice.columnar.Batch;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.StreamingOperator;
import io.sluice.execution.spill.SpillContext;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.TaskStatus;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs the first steps of a plan, and compares what each one allocates with what the query has
 * reserved. A run ends where the plan would wait for a spill.
 */
public final class StepMeter {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** No bounded step comes near this on any machine, and a quadratic one takes minutes. */
  private static final long MAX_STEP_CPU_NANOS = 10_000_000_000L;

  private QueryException failure;

  private StepMeter() {}

  /**
   * The conditions of a run.
   *
   * @param unreservedBytes what a step may allocate without a reservation
   * @param garbageFactor what it may allocate for each reserved byte, short-lived objects included
   */
  public record Limits(long poolBytes, long unreservedBytes, int garbageFactor, int stepCount) {}

  /** Describes the first violation by {@code plan}, whose sources each return {@code input}. */
  public static Optional<String> findViolation(PlanNode plan, List<Batch> input, Limits limits) {
    // The first run may also load classes and link call sites, which allocates.
    return new StepMeter()
        .runSteps(plan, input, limits)
        .flatMap(_ -> new StepMeter().runSteps(plan, input, limits));
  }

  private Optional<String> runSteps(PlanNode plan, List<Batch> input, Limits limits) {
    QueryMemory memory = new MemoryPool(limits.poolBytes).createQueryMemory();
    Driver driver =
        new Driver(
            compileTree(plan, input),
            createQuery(memory),
            InstanceId.createSingle(0),
            (_, instanceFailure) -> failure = instanceFailure,
            null);
    TaskStatus status = TaskStatus.YIELDED;
    // A violation does not end the run, so that the first run loads the classes of all steps.
    List<String> violations = new ArrayList<>();
    for (int step = 0; step < limits.stepCount && status == TaskStatus.YIELDED; step++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      status = driver.run(() -> true);
      long cpuNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
      long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      if (cpuNanos > MAX_STEP_CPU_NANOS
          || allocatedBytes
              > limits.unreservedBytes + limits.garbageFactor * memory.getPeakBytes()) {
        violations.add(
            "step=%d, cpu_millis=%d, allocated_bytes=%d, reserved_bytes=%d, pool_bytes=%d"
                .formatted(
                    step,
                    cpuNanos / 1_000_000,
                    allocatedBytes,
                    memory.getPeakBytes(),
                    limits.poolBytes));
      }
    }
    return failure != null && failure.getSqlState() == SqlState.INTERNAL_ERROR
        ? Optional.of(failure.getMessage())
        : violations.stream().findFirst();
  }

  private static OperatorTree compileTree(PlanNode plan, List<Batch> input) {
    return new OperatorTree(
        _ -> new DiscardingSink(),
        plan,
        node ->
            node instanceof PlanNode.ExchangeSource
                ? _ -> new BatchListSource(input)
                : StageCompiler.compileNode(node));
  }

  private static QueryContext createQuery(QueryMemory memory) {
    SimulatedNode node = new Simulation(1).startNode(new NodeAddress("worker", 0), 1);
    TaskGroup group = node.getScheduler().createGroup("tenant");
    QueryContext query =
        new QueryContext(List.of(), FormatSettings.DEFAULT, memory, group, node.getIoExecutor());
    SpillSpace space = new SpillSpace(node.getDisk(), node.getIoExecutor(), Long.MAX_VALUE);
    query.registerService(SpillContext.class, space.createContext(memory, group, Long.MAX_VALUE));
    return query;
  }

  private static final class DiscardingSink extends StreamingOperator {
    @Override
    protected Batch transformBatch(Batch input) {
      return null;
    }
  }
}
