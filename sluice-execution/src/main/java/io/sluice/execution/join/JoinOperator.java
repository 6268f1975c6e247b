package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.rows.AppendBuffers;
import io.sluice.execution.state.StateArena;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One instance of a join: it takes part in the build, and then hands over to a probe operator. */
final class JoinOperator implements Operator {
  private static final int LEFT_INPUT = 0;
  private static final int RIGHT_INPUT = 1;

  private final JoinFactory join;
  private final JoinBuild build;
  private final OperatorContext context;
  private boolean readingRight;
  private boolean rightFinished;
  private @Nullable Batch rightBatch;
  private @Nullable StateArena appendArena;
  private @Nullable AppendBuffers appendBuffers;
  private @Nullable Operator probe;

  /** The table that this instance uses, and the filters that read it. */
  private @Nullable JoinTable table;

  private List<JoinScanFilter> scanFilters = List.of();
  private boolean awaitsPartitions;

  JoinOperator(JoinFactory join, JoinBuild build, OperatorContext context) {
    this.join = join;
    this.build = build;
    this.context = context;
  }

  @Override
  public OperatorStatus advance() {
    if (probe != null) {
      OperatorStatus status = probe.advance();
      if (status != OperatorStatus.NEEDS_INPUT || table == null || !build.isEvicting(table)) {
        return status;
      }
      closeProbe();
      awaitsPartitions = true;
    }
    if (awaitsPartitions) {
      return startSpilledJoin();
    }
    if (!rightFinished) {
      if (!readingRight) {
        readingRight = true;
        build.addReader(context.getWaker());
      }
      if (rightBatch != null && !build.tryAppendBatch(rightBatch, appendBuffers)) {
        return OperatorStatus.IN_PROGRESS;
      }
      rightBatch = null;
      return build.prepareForRows(context);
    }
    OperatorStatus status = build.advanceBuild(context);
    return status == OperatorStatus.FINISHED ? startProbe() : status;
  }

  @Override
  public int getRequestedInput() {
    return probe == null ? RIGHT_INPUT : LEFT_INPUT;
  }

  @Override
  public void addInput(Batch input) {
    if (probe != null) {
      probe.addInput(input);
    } else if (build.isShared()) {
      if (appendBuffers == null) {
        appendArena =
            new StateArena(
                context.createMemoryAccount(),
                context.getQuery().getMemory().getPool().getPagePool());
        appendBuffers = new AppendBuffers(join.rightTypes.size(), appendArena);
      }
      rightBatch = appendBuffers.prepareBatch(input);
    } else {
      rightBatch = input;
    }
  }

  @Override
  public void finishInput() {
    if (probe != null) {
      probe.finishInput();
    } else {
      rightFinished = true;
      releaseAppendBuffers();
      build.removeReader();
    }
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(probe).getOutput();
  }

  @Override
  public void close() {
    closeProbe();
    releaseAppendBuffers();
    build.releaseInstance();
  }

  private void closeProbe() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
    if (table != null) {
      scanFilters.forEach(JoinScanFilter::detachTable);
      table = null;
      build.leaveTable();
    }
  }

  private void releaseAppendBuffers() {
    if (appendArena != null) {
      appendArena.releaseAll();
    }
    appendArena = null;
    appendBuffers = null;
  }

  private OperatorStatus startProbe() {
    if (!build.enterTable()) {
      awaitsPartitions = true;
      return OperatorStatus.IN_PROGRESS;
    }
    table = build.getTable();
    if (table.getRowCount() == 0 && !join.type.keepsUnmatchedLeftRows()) {
      return OperatorStatus.FINISHED;
    }
    scanFilters = new ArrayList<>(join.runtimeFilters.size());
    for (int index = 0; index < join.runtimeFilters.size(); index++) {
      scanFilters.add(new JoinScanFilter(table, index));
      context.publishScanFilter(join.runtimeFilters.get(index).filterId(), scanFilters.getLast());
    }
    probe = new TableProbe(join, build, context);
    return OperatorStatus.NEEDS_INPUT;
  }

  private OperatorStatus startSpilledJoin() {
    OperatorStatus status = build.advanceEviction(context);
    if (status != OperatorStatus.FINISHED) {
      return status;
    }
    probe =
        new SpilledJoin(
            join,
            build.getLeftPartitioner(),
            build.getSpilledRows(),
            0,
            build::finishLeftRows,
            context);
    return OperatorStatus.IN_PROGRESS;
  }
}
