package io.sluice.execution.sort;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.Value;
import io.sluice.execution.hash.KeyTable;
import io.sluice.execution.operator.BatchSelection;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Drops rows whose rank in their partition is certain to exceed a limit. Each partition has a heap
 * of its least key prefixes so far, and a row with a greater prefix than all of them goes. Since
 * dropping is optional, the operator stops when its state grows large, memory is short, or nearly
 * every row starts a partition.
 */
public final class RankFilterOperator implements Operator {
  /** The heap of one partition lies within one page. */
  private static final int MAX_LIMIT = 1024;

  private static final int MAX_HEAP_ENTRY_COUNT = 1 << 21;

  private static final int MIN_SAMPLE_ROW_COUNT = 1 << 15;

  private final Definition definition;
  private final OperatorContext context;
  private final int limit;
  private boolean stopped;
  private boolean inputFinished;
  private @Nullable Heaps heaps;
  private @Nullable Batch input;
  private @Nullable Batch output;

  /** Follows the heap of the only partition, if a scan can apply it. */
  private @Nullable PrefixBound scanBound;

  private record Definition(SortOrder order, int[] partitionIndexes, Layout[] partitionLayouts) {}

  private RankFilterOperator(Definition definition, Value limit, OperatorContext context) {
    this.definition = definition;
    this.context = context;
    this.stopped = limit.isNull() || limit.toLong() > MAX_LIMIT;
    this.limit = stopped ? 1 : (int) Math.max(1, limit.toLong());
  }

  public static OperatorFactory createFactory(PlanNode.RankFilter node) {
    List<DataType> types = node.getOutputTypes();
    Definition definition =
        new Definition(
            new SortOrder(types, List.of(node.firstKey())),
            node.partitionIndexes().stream().mapToInt(Integer::intValue).toArray(),
            node.partitionIndexes().stream()
                .map(index -> types.get(index).getLayout())
                .toArray(Layout[]::new));
    CompiledExpression limit = ExpressionCompiler.compile(node.limit());
    SourceColumn keySource =
        SourceColumn.findSource(node.input(), node.firstKey().column().index());
    return context -> {
      RankFilterOperator operator =
          new RankFilterOperator(definition, limit.evaluateConstant(context.getQuery()), context);
      boolean hasBound =
          node.partitionIndexes().isEmpty() && TopRowsFilter.canBoundScan(node.firstKey());
      if ((hasBound || node.firstKey().descending())
          && keySource.node() instanceof PlanNode.Scan scan) {
        context.publishScanFilter(
            ScanFilter.getTopRowsId(scan.scanId()),
            hasBound
                ? operator.createScanBound(node.firstKey(), keySource.columnIndex())
                : new PrefixBound(node.firstKey(), keySource.columnIndex()));
      }
      return operator;
    };
  }

  private PrefixBound createScanBound(SortKey key, int sourceColumnIndex) {
    scanBound = new PrefixBound(key, sourceColumnIndex);
    return scanBound;
  }

  @Override
  public OperatorStatus advance() {
    if (heaps != null && heaps.mustStop()) {
      close();
      stopped = true;
    }
    if (input != null) {
      if (heaps == null && !stopped) {
        heaps = new Heaps();
      }
      if (heaps != null && !heaps.findPartitions(input)) {
        return OperatorStatus.IN_PROGRESS;
      }
      output = heaps == null ? input : heaps.filterBatch(input);
      input = null;
      if (output != null) {
        return OperatorStatus.HAS_OUTPUT;
      }
    }
    return inputFinished ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
  }

  @Override
  public void addInput(Batch batch) {
    input = batch;
  }

  @Override
  public void finishInput() {
    inputFinished = true;
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    if (heaps != null) {
      heaps.arena.releaseAll();
      heaps.memory.releaseAll();
      heaps = null;
    }
  }

  private final class Heaps {
    final MemoryAccount memory = context.createMemoryAccount();
    final StateArena arena =
        new StateArena(memory, context.getQuery().getMemory().getPool().getPagePool());
    final KeyTable partitions = new KeyTable(definition.partitionLayouts(), arena);
    final ColumnVector[] keys = new ColumnVector[definition.partitionIndexes().length];
    final PagedLongs entries = new PagedLongs(arena, Long.MAX_VALUE);
    final int strideShift = Integer.SIZE - Integer.numberOfLeadingZeros(limit - 1);
    final BatchSelection selection = new BatchSelection(definition.order().getTypes().size());
    int[] partitionIds = {};
    int[] rows = {};
    long[] prefixes = {};
    long seenRowCount;

    Heaps() {
      memory.markSpillable(context.getWaker());
    }

    boolean mustStop() {
      return arena.isExhausted()
          || (seenRowCount >= MIN_SAMPLE_ROW_COUNT
              && partitions.getKeyCount() > seenRowCount * 0.95)
          || (long) partitions.getKeyCount() << strideShift > MAX_HEAP_ENTRY_COUNT;
    }

    /** Returns false after a bounded amount of preparatory work. */
    boolean findPartitions(Batch batch) {
      partitionIds = arena.ensureBuffer(partitionIds, batch.getRowCount());
      for (int key = 0; key < keys.length; key++) {
        keys[key] = batch.getColumn(definition.partitionIndexes()[key]);
      }
      return keys.length == 0 || partitions.insertKeys(keys, batch.getRowCount(), partitionIds);
    }

    @Nullable Batch filterBatch(Batch batch) {
      seenRowCount += batch.getRowCount();
      if (mustStop()) {
        return batch;
      }
      int rowCount = batch.getRowCount();
      prefixes = arena.ensureBuffer(prefixes, rowCount);
      rows = arena.ensureBuffer(rows, rowCount);
      entries.ensureLength(Math.max(1, partitions.getKeyCount()) << strideShift);
      definition.order().computePrefixes(batch, prefixes);
      int candidateCount = listCandidates(rowCount);
      // From the batch's better end, so that few rows replace an entry.
      boolean reversed = prefixes[0] > prefixes[rowCount - 1];
      for (int index = 0; index < candidateCount; index++) {
        offerRow(rows[reversed ? candidateCount - 1 - index : index]);
      }
      if (scanBound != null) {
        scanBound.threshold = entries.getLong(0);
      }
      int count = 0;
      for (int index = 0; index < candidateCount; index++) {
        int row = rows[index];
        if (prefixes[row] <= entries.getLong(partitionIds[row] << strideShift)) {
          rows[count++] = row;
        }
      }
      if (count == 0) {
        return null;
      }
      long previousBytes = selection.getRetainedBytes();
      Batch selected = selection.selectRows(batch, rows, count);
      arena.reserveBytes(selection.getRetainedBytes() - previousBytes);
      return selected;
    }

    private int listCandidates(int rowCount) {
      for (int row = 0; row < rowCount; row++) {
        rows[row] = prefixes[row] <= entries.getLong(partitionIds[row] << strideShift) ? 0 : -1;
      }
      return RowKernels.listNonNegativeRows(rows, rowCount, rows);
    }

    private void offerRow(int row) {
      int root = partitionIds[row] << strideShift;
      long[] page = entries.getPages()[root >>> PagedLongs.PAGE_SHIFT];
      if (prefixes[row] < page[root & PagedLongs.PAGE_MASK]) {
        PrefixHeaps.replaceGreatest(page, root & PagedLongs.PAGE_MASK, limit, prefixes[row]);
      }
    }
  }
}
