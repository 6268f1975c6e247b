package io.sluice.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.StageCompiler;
import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.InstanceListener;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.spill.SpillContext;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * One execution of a {@link PlanBuilder} plan on simulated workers. Nothing cancels its instances
 * unless it fails, so every one of them must end by itself.
 */
final class SimulatedAttempt {
  private final long attemptId;
  private final PlanBuilder tables;
  private final QueryPlan plan;
  private final int batchRowCount;
  private final List<Driver> liveDrivers = new ArrayList<>();
  private final List<TestRow> resultRows = new ArrayList<>();
  private int pendingWorkerCount;
  private long scannedRowCount;
  private boolean resultComplete;
  private boolean cancelled;
  private boolean clientReading = true;
  private Waker resultWaker = () -> {};
  private QueryException failure;

  SimulatedAttempt(long attemptId, PlanBuilder tables, QueryPlan plan, int batchRowCount) {
    this.attemptId = attemptId;
    this.tables = tables;
    this.plan = plan;
    this.batchRowCount = batchRowCount;
  }

  /** Starts the attempt on each worker after a random delay. */
  void start(RandomGenerator random, List<SimulatedWorker> workers, int partitionCount) {
    PartitionPlacement placement =
        new PartitionPlacement(
            workers.stream().map(SimulatedWorker::getAddress).toList(),
            partitionCount,
            partitionCount,
            random.nextInt(workers.size()),
            List.of(),
            HashShares.createForSlowdowns(
                random.doubles(workers.size(), 0, random.nextBoolean() ? 1 : 6).toArray()));
    pendingWorkerCount = workers.size();
    for (SimulatedWorker worker : workers) {
      long delayNanos = random.nextLong(random.nextBoolean() ? 100_000 : 50_000_000);
      worker.node().scheduleAction(delayNanos, () -> startInstances(worker, placement));
    }
  }

  void cancel() {
    cancelled = true;
    liveDrivers.forEach(Driver::cancel);
  }

  void setClientReading(boolean clientReading) {
    this.clientReading = clientReading;
    resultWaker.wake();
  }

  boolean hasEnded() {
    return pendingWorkerCount == 0 && liveDrivers.isEmpty();
  }

  boolean isResultComplete() {
    return resultComplete;
  }

  QueryException getFailure() {
    return failure;
  }

  List<TestRow> getResultRows() {
    return resultRows;
  }

  long getScannedRowCount() {
    return scannedRowCount;
  }

  String describeWaits() {
    return liveDrivers.stream()
        .map(driver -> driver.getInstanceId() + " waits for " + driver.getWaitReason())
        .collect(Collectors.joining("\n"));
  }

  private void startInstances(SimulatedWorker worker, PartitionPlacement placement) {
    pendingWorkerCount--;
    QueryMemory memory = worker.pool().createQueryMemory();
    TaskGroup group = worker.node().getScheduler().createGroup("tenant");
    QueryContext query =
        new QueryContext(
            List.of(), FormatSettings.DEFAULT, memory, group, worker.node().getIoExecutor());
    query.registerService(
        SpillContext.class, worker.spillSpace().createContext(memory, group, Long.MAX_VALUE));
    QueryExchanges exchanges =
        worker
            .exchanges()
            .openExchanges(attemptId, new ExchangePlan(plan), placement, query, this::fail);
    InstanceListener listener =
        (driver, instanceFailure) -> {
          liveDrivers.remove(driver);
          if (instanceFailure != null) {
            fail(instanceFailure);
          }
          if (liveDrivers.stream().noneMatch(live -> live.getQuery() == query)) {
            exchanges.close();
            memory.close();
          }
        };
    List<OperatorTree> trees = new ArrayList<>();
    for (Stage stage : plan.stages()) {
      OperatorFactory sink =
          stage == plan.getFinalStage() ? ResultSink::new : ExchangePlan.SINK_FACTORY;
      trees.add(new OperatorTree(sink, stage.root(), this::compileNode));
    }
    for (InstanceId instance : exchanges.getInstances()) {
      Driver driver = new Driver(trees.get(instance.stageId()), query, instance, listener, null);
      liveDrivers.add(driver);
      exchanges.startInstance(driver);
    }
    if (cancelled) {
      cancel();
    }
  }

  private void fail(QueryException exception) {
    failure = failure != null ? failure : exception;
    cancel();
  }

  private OperatorFactory compileNode(PlanNode node) {
    return node instanceof PlanNode.VirtualScan scan
        ? context -> new TableSource(tables.getTable(scan.tableName()), context.getInstanceId())
        : StageCompiler.compileNode(node);
  }

  /** Returns every n-th batch of a table. */
  private final class TableSource implements Operator {
    private final List<TestRow> rows;
    private final int partitionCount;
    private int batchIndex;
    private Batch output;

    TableSource(List<TestRow> rows, InstanceId instance) {
      this.rows = rows;
      this.partitionCount = instance.partitionCount();
      this.batchIndex = instance.partitionIndex();
    }

    @Override
    public OperatorStatus advance() {
      int startRow = batchIndex * batchRowCount;
      if (startRow >= rows.size()) {
        return OperatorStatus.FINISHED;
      }
      output =
          TestRow.createBatch(
              rows.subList(startRow, Math.min(rows.size(), startRow + batchRowCount)));
      batchIndex += partitionCount;
      scannedRowCount += output.getRowCount();
      return OperatorStatus.HAS_OUTPUT;
    }

    @Override
    public Batch getOutput() {
      return output;
    }
  }

  private final class ResultSink implements Operator {
    private final OperatorContext context;

    ResultSink(OperatorContext context) {
      this.context = context;
      resultWaker = context.getWaker();
    }

    @Override
    public OperatorStatus advance() {
      if (resultComplete) {
        return OperatorStatus.FINISHED;
      }
      return clientReading ? OperatorStatus.NEEDS_INPUT : context.blockOn(WaitReason.RESULT_CREDIT);
    }

    @Override
    public void addInput(Batch input) {
      assertThat(input.getRowCount()).isBetween(1, Batch.MAX_ROW_COUNT);
      for (int row = 0; row < input.getRowCount(); row++) {
        resultRows.add(TestRow.readRow(input, row));
      }
    }

    @Override
    public void finishInput() {
      resultComplete = true;
    }
  }
}
