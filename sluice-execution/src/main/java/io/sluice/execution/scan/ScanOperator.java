package io.sluice.execution.scan;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.plan.PlanNode;
import io.sluice.plan.RuntimeFilter;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.FilterWorkspace;
import io.sluice.storage.segment.RowFilter;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.source.ColumnConstraint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads morsels block by block. Filters narrow each block's selection, the survivors of several
 * blocks are collected, and only then are the output columns decoded.
 */
final class ScanOperator implements Operator {
  /** Fewer surviving rows wait for those of the morsel's next block. */
  private static final int MIN_BATCH_ROW_COUNT = Batch.MAX_ROW_COUNT / 2;

  /** One call filters at most this many blocks. */
  private static final int MAX_BLOCKS_PER_CALL = 8;

  private final ScanOperatorFactory factory;
  private final OperatorContext context;

  /**
   * Null if the stage's instances share the scan. An own scan may repeat rows, so its creator
   * counts those that the query scans.
   */
  private final @Nullable TableScan ownScan;

  private @Nullable Reader reader;

  ScanOperator(ScanOperatorFactory factory, OperatorContext context, @Nullable TableScan ownScan) {
    this.ownScan = ownScan;
    this.factory = factory;
    this.context = context;
  }

  @Override
  public OperatorStatus advance() {
    if (reader == null) {
      ScanInputs inputs = context.getQuery().getService(ScanInputs.class);
      ReaderGate.Decision decision =
          ownScan != null
              ? ReaderGate.Decision.READ
              : inputs.getGate(factory.getScan().scanId()).tryEnter(context.getWaker());
      if (decision != ReaderGate.Decision.READ) {
        return decision == ReaderGate.Decision.WAIT
            ? context.blockOn(WaitReason.IDLE_THREAD)
            : OperatorStatus.FINISHED;
      }
      reader = new Reader(factory, context, inputs, ownScan);
    }
    return reader.advance();
  }

  @Override
  public Batch getOutput() {
    return requireNonNull(reader).output;
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
  }

  /** The state of a started scan. It is created late, once filters have been published. */
  private static final class Reader {
    private final OperatorContext context;
    private final ScanInputs inputs;
    private final ReaderGate gate;
    private final ColumnDecoder decoder;
    private final List<PublishedFilter> publishedFilters = new ArrayList<>();
    private final List<ValueLookup> lookups = new ArrayList<>();
    private final List<SubstringFilter> substringFilters;
    private final @Nullable ResidualFilter residualFilter;
    private final boolean isDescending;
    private final boolean countsRows;
    private final TableScan scan;
    private final MorselCursor cursor;
    private final MemoryAccount memory;
    private final Batch output;
    private final List<RowFilter> filters = new ArrayList<>();
    private final FilterWorkspace filterWorkspace;
    private final RowSelection blockRows;
    private final RowSelection outputRows = new RowSelection();
    private @Nullable RowRun run;
    private int nextRow;
    private int endRow;

    Reader(
        ScanOperatorFactory factory,
        OperatorContext context,
        ScanInputs inputs,
        @Nullable TableScan ownScan) {
      PlanNode.Scan node = factory.getScan();
      QueryContext query = context.getQuery();
      this.context = context;
      this.inputs = inputs;
      this.countsRows = ownScan == null;
      this.gate = ownScan != null ? new ReaderGate(1, 1) : inputs.getGate(node.scanId());
      this.memory = context.createMemoryAccount();
      this.filterWorkspace = new FilterWorkspace(memory::reserve);
      this.blockRows = new RowSelection(filterWorkspace);
      this.decoder = new ColumnDecoder(node.columns(), inputs.getDictionaryVersions(), memory);

      for (RuntimeFilter link : node.runtimeFilters()) {
        addPublishedFilter(node, context.getScanFilter(link.filterId()), link.index());
      }
      ScanFilter topRows = context.getScanFilter(ScanFilter.getTopRowsId(node.scanId()));
      addPublishedFilter(node, topRows, topRows == null ? -1 : topRows.getColumnIndex());
      this.substringFilters = factory.createSubstringFilters(query, memory);
      this.residualFilter = factory.createResidualFilter(query, decoder, memory);
      this.scan =
          ownScan != null
              ? ownScan
              : factory.getTableScan(
                  query,
                  topRows != null
                      && topRows.getPreferredOrder() == ScanFilter.PreferredOrder.DESCENDING);
      this.isDescending = scan.isDescending();
      this.output = new Batch(node.outputColumnCount());
      BitSet decodedPositions = factory.listDecodedColumns();
      publishedFilters.forEach(filter -> decodedPositions.set(filter.getPosition()));
      scan.getHints().setDecodedColumns(decodedPositions);
      if (query.findService(BlockIndex.Cache.class) instanceof BlockIndex.Cache indexes) {
        addLookups(node, indexes);
      }
      this.cursor = scan.openCursor(context.getWaker());
    }

    OperatorStatus advance() {
      for (int blockCount = 0; blockCount < MAX_BLOCKS_PER_CALL; blockCount++) {
        if (blockRows.getRowCount() == 0 && nextRow == endRow) {
          TableScan.Status status = scan.advanceCursor(cursor);
          if (status == TableScan.Status.BLOCKED) {
            clearRun();
            return context.blockOn(WaitReason.STORAGE_READ);
          } else if (status != TableScan.Status.HAS_MORSEL) {
            gate.markExhausted();
            return OperatorStatus.FINISHED;
          } else if (context.getInstanceId().localCount() > 1 && gate.limitsReaders()) {
            TaskGroup group = context.getQuery().getTaskGroup();
            gate.admitReaders(group.countIdleThreads(), group.getCpuNanos());
          }
          startMorsel();
        }
        if (blockRows.getRowCount() == 0 && nextRow < endRow && skipIndexedBlocks()) {
          filterNextBlock();
        }
        if (collectRows()) {
          decodeOutput();
          return OperatorStatus.HAS_OUTPUT;
        }
        if (getFilterRowLimit() < Batch.MAX_ROW_COUNT) {
          // One block of a costly filter is enough work for a call.
          break;
        }
      }
      return OperatorStatus.IN_PROGRESS;
    }

    void close() {
      gate.admitAllReaders();
      context.setExpectedRowCount(0);
      scan.reportRequests(inputs.getCounters());
      scan.closeCursor(cursor);

      memory.releaseAll();
    }

    private void addPublishedFilter(PlanNode.Scan node, @Nullable ScanFilter filter, int position) {
      if (filter != null) {
        publishedFilters.add(
            new PublishedFilter(filter, position, node.columns().get(position).type(), decoder));
      }
    }

    private void addLookups(PlanNode.Scan node, BlockIndex.Cache indexes) {
      for (ColumnConstraint constraint : scan.getConditions().listEnumerations()) {
        if (constraint.countAcceptedValues() <= ScanFilter.MAX_LISTED_VALUE_COUNT) {
          int position = scan.getConditions().findPosition(constraint.getColumn());
          lookups.add(
              new ValueLookup(
                  indexes, constraint.getColumn(), position, constraint::getOperands, decoder));
        }
      }
      for (PublishedFilter filter : publishedFilters) {
        int position = filter.getPosition();
        lookups.add(
            new ValueLookup(
                indexes, node.columns().get(position), position, filter::listValues, decoder));
      }
    }

    /** The scan has released the run, so the pool no longer accounts for its columns. */
    private void clearRun() {
      run = null;
      clearFilters();
      decoder.releaseColumns();
    }

    private void clearFilters() {
      filters.clear();
      filterWorkspace.releaseFilters();
    }

    private void startMorsel() {
      nextRow = cursor.getStartRow();
      endRow = cursor.getEndRow();
      if (run != cursor.getRun()) {
        run = cursor.getRun();
        decoder.setRun(run);
        for (ValueLookup lookup : lookups) {
          lookup.startRun(run);
        }
        clearFilters();
        scan.getConditions().collectFilters(run, filters);
        filters.addAll(publishedFilters);
        for (SubstringFilter filter : substringFilters) {
          filter.collectFilter(run.getColumns(), filters);
        }
        if (residualFilter != null) {
          filters.add(residualFilter);
        }
      }
      boolean isRunExcluded = !filters.isEmpty() && filters.getFirst() == RowFilter.NONE;
      for (int index = 0; index < publishedFilters.size(); index++) {
        PublishedFilter filter = publishedFilters.get(index);
        if (filter.excludesRestOfRun(nextRow, endRow - 1, isDescending)) {
          // Any remaining row could be assigned to this instance, so its bounds hold for all.
          scan.getHints().restrictSortedColumn(filter.getPosition(), filter.getBounds());
          isRunExcluded = true;
        }
      }
      if (isRunExcluded) {
        scan.skipRun(cursor);
        nextRow = endRow;
        return;
      }
      inputs.addScannedRows(countsRows ? endRow - nextRow : 0);
      decoder.reserveBuffers(endRow - nextRow);
    }

    /** Moves past the blocks that an index excludes, and returns whether rows remain. */
    private boolean skipIndexedBlocks() {
      for (int index = 0; index < lookups.size(); index++) {
        ValueLookup lookup = lookups.get(index);
        while (nextRow < endRow && lookup.excludesBlock(nextRow)) {
          FastPath.BLOCKS_SKIPPED_BY_INDEX.recordUse();
          nextRow = Math.min(endRow, (nextRow | (EncodedColumn.BLOCK_ROW_COUNT - 1)) + 1);
        }
        if (nextRow < endRow) {
          lookup.indexBlock(nextRow, endRow, blockRows);
        }
      }
      return nextRow < endRow;
    }

    private void filterNextBlock() {
      int firstRow = nextRow;
      nextRow =
          Math.min(
              endRow,
              (firstRow | (Math.min(decoder.getBatchRowLimit(), getFilterRowLimit()) - 1)) + 1);
      for (int index = 0; index < publishedFilters.size(); index++) {
        if (publishedFilters.get(index).excludesRows(firstRow, nextRow - 1)) {
          return;
        }
      }
      blockRows.resetToRange(firstRow, nextRow - firstRow);
      for (int index = 0; index < filters.size() && blockRows.getRowCount() > 0; index++) {
        filters.get(index).narrowSelection(blockRows);
      }
      if (residualFilter != null && residualFilter.pollRejection()) {
        nextRow = firstRow;
      }
    }

    private int getFilterRowLimit() {
      return residualFilter == null ? Batch.MAX_ROW_COUNT : residualFilter.getRowLimit();
    }

    /** Moves the block's rows to the output, and returns whether that is due to be emitted. */
    private boolean collectRows() {
      int rowLimit = decoder.getBatchRowLimit();
      int rowCount = blockRows.getRowCount();
      if (rowCount > rowLimit - outputRows.getRowCount()) {
        return true;
      }
      // A range is decoded without gathering, so it is never merged with other rows.
      boolean isRange = rowCount > 0 && outputRows.getRowCount() == 0 && blockRows.isRange();
      outputRows.moveRowsFrom(blockRows);
      return isRange
          || outputRows.getRowCount() >= Math.min(MIN_BATCH_ROW_COUNT, rowLimit)
          || (outputRows.getRowCount() > 0 && nextRow == endRow);
    }

    private void decodeOutput() {
      if (output.getRowCount() == 0) {
        context.setExpectedRowCount(
            scan.getEstimatedRowCount()
                * outputRows.getRowCount()
                / (outputRows.getLastRow() - outputRows.getFirstRow() + 1)
                / context.getInstanceId().localCount());
      }
      output.setRowCount(outputRows.getRowCount());
      for (int position = 0; position < output.getColumnCount(); position++) {
        output.setColumn(position, decoder.readColumn(position, outputRows));
      }
      outputRows.clear();
    }
  }
}
