package io.sluice.execution.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import io.sluice.storage.Storage;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.scan.CacheReader;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanOperatorTest {
  private static final List<Column> COLUMNS = List.of(new Column("id", DataType.BIGINT));

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.startNode(new NodeAddress("worker", 0), 1);
  private final MemoryPool pool = new MemoryPool(64 << 20);
  private final SegmentCache cache =
      new Storage(
              StorageConfig.forDirectory("simulated"), pool, simulation, IoExecutor.DIRECT, node)
          .getSegmentCache();
  private final ScanOperatorFactory factory =
      new ScanOperatorFactory(new PlanNode.Scan(0, "t", COLUMNS, 1, List.of(), null, List.of()));

  @Test
  void retainsNoReleasedRunWhileItWaitsForStorage() {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable("t", COLUMNS, Collections.nCopies(400, List.of(Value.fromLong(1))), 100);
    List<Split> splits = catalog.getSnapshot().findTable("t").selectSplits(List.of());
    Operator loader =
        factory.createOperator(createContext(splits.subList(0, 1), IoExecutor.DIRECT));
    advanceUntil(loader, OperatorStatus.FINISHED);

    OperatorContext context = createContext(splits, (_, _) -> {});
    WeakReference<Object> columns =
        observeCachedRun(factory.getTableScan(context.getQuery(), false));
    Operator operator = factory.createOperator(context);
    advanceUntil(operator, OperatorStatus.HAS_OUTPUT);
    advanceUntil(operator, OperatorStatus.BLOCKED);
    System.gc();

    assertThat(columns.get()).isNull();
    operator.close();
  }

  private static WeakReference<Object> observeCachedRun(TableScan scan) {
    RowRun run = scan.takeCachedRuns().getFirst();
    scan.returnRows(run, run.getStartRow(), run.getEndRow());
    scan.releaseTakenRuns();
    return new WeakReference<>(run.getColumns());
  }

  private static void advanceUntil(Operator operator, OperatorStatus expected) {
    assertThat(Stream.generate(operator::advance).limit(100).anyMatch(expected::equals)).isTrue();
  }

  private OperatorContext createContext(List<Split> splits, IoExecutor ioExecutor) {
    QueryContext query =
        new QueryContext(
            List.of(),
            FormatSettings.DEFAULT,
            pool.createQueryMemory(),
            node.getScheduler().createGroup("tenant"),
            ioExecutor);
    query.registerService(
        ScanInputs.class, new ScanInputs(new CacheReader(cache), List.of(splits), 1));
    return new PolledContext(query);
  }

  private record PolledContext(QueryContext getQuery) implements OperatorContext {
    @Override
    public InstanceId getInstanceId() {
      return InstanceId.createSingle(0);
    }

    @Override
    public Waker getWaker() {
      return () -> {};
    }

    @Override
    public OperatorStatus blockOn(WaitReason reason) {
      return OperatorStatus.BLOCKED;
    }

    @Override
    public void publishScanFilter(int filterId, ScanFilter filter) {}

    @Override
    public ScanFilter getScanFilter(int filterId) {
      return null;
    }
  }
}
