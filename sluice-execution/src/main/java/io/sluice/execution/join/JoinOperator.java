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

  private final JoinBuild build;
  private final OperatorContext context;
  private JoinFactory join;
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
  private boolean hasRightRows;

  /** The batch for which a table without rows is being built. */
  private @Nullable Batch firstLeftBatch;

  private boolean leftFinished;

  /** Once the left rows have ended, the result of {@link JoinBuild#finishLeftRows}. */
  private boolean doesRemainingWork;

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
        join = build.addReader(context);
        if (build.isCached()) {
          rightFinished = true;
          hasRightRows = true;
          return startProbe();
        }
      }
      if (rightBatch != null && !build.tryAppendBatch(rightBatch, appendBuffers)) {
        return OperatorStatus.IN_PROGRESS;
      }
      rightBatch = null;
      return build.prepareForRows(context);
    }
    if (awaitsLeftRows()) {
      return leftFinished || !join.type.keepsUnmatchedLeftRows()
          ? OperatorStatus.FINISHED
          : OperatorStatus.NEEDS_INPUT;
    }
    OperatorStatus status = build.advanceBuild(context);
    return status == OperatorStatus.FINISHED ? startProbe() : status;
  }

  @Override
  public int getRequestedInput() {
    return rightFinished != join.isSwapped ? LEFT_INPUT : RIGHT_INPUT;
  }

  @Override
  public void addInput(Batch input) {
    if (probe != null) {
      probe.addInput(input);
    } else if (rightFinished) {
      firstLeftBatch = input;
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
      hasRightRows = true;
    }
  }

  @Override
  public void finishInput() {
    if (probe != null) {
      leftFinished = true;
      doesRemainingWork = build.finishLeftRows();
      if (doesRemainingWork
          && table != null
          && join.type.tracksRightMatches()
          && build.isEvicted()) {
        closeProbe();
        awaitsPartitions = true;
      } else {
        probe.finishInput();
      }
    } else if (rightFinished) {
      leftFinished = true;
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

  /** An instance whose own right input was empty builds no table unless left rows arrive. */
  private boolean awaitsLeftRows() {
    return !build.isShared() && !hasRightRows && firstLeftBatch == null;
  }

  /** Gives a new probe the batch that arrived before it. */
  private OperatorStatus passFirstLeftBatch() {
    if (firstLeftBatch != null) {
      Objects.requireNonNull(probe).addInput(firstLeftBatch);
      firstLeftBatch = null;
    }
    return OperatorStatus.IN_PROGRESS;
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
    table.getRangeFilters().forEach(context::publishScanFilter);
    probe = new TableProbe(join, build, () -> doesRemainingWork, context);
    return passFirstLeftBatch();
  }

  private OperatorStatus startSpilledJoin() {
    OperatorStatus status = build.advanceEviction(context);
    if (status != OperatorStatus.FINISHED) {
      return status;
    }
    probe =
        new SpilledJoin(
            build.getLeftPartitioner(), build.getSpilledRows(), () -> doesRemainingWork, context);
    if (leftFinished) {
      probe.finishInput();
    }
    return OperatorStatus.IN_PROGRESS;
  }
}
