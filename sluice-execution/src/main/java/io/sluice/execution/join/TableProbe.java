package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins left batches with a table in memory, through its index of dictionary codes while the left
 * keys share that dictionary, and otherwise through its index of values, which it builds on demand.
 * It also sorts the chains of either index once the join's inequalities have rejected enough pairs.
 */
final class TableProbe implements Operator {
  private final JoinFactory join;
  private final JoinBuild build;
  private final JoinTable table;
  private final BooleanSupplier leftFinisher;
  private final OperatorContext context;
  private @Nullable Prober codeProber;
  private @Nullable Prober valueProber;

  /** Null until the first left rows or their end, so that a waiting instance stays small. */
  private @Nullable Prober prober;

  /** A batch that waits for {@link #awaitedChains}, or else for the index of values. */
  private @Nullable Batch waitingBatch;

  private JoinTable.@Nullable SortedChains awaitedChains;

  TableProbe(
      JoinFactory join, JoinBuild build, BooleanSupplier leftFinisher, OperatorContext context) {
    this.leftFinisher = leftFinisher;
    this.join = join;
    this.build = build;
    this.table = build.getTable();
    this.context = context;
  }

  @Override
  public OperatorStatus advance() {
    if (waitingBatch != null) {
      BuildSchedule schedule =
          awaitedChains == null
              ? table.getValueSchedule(build::wakeInstances)
              : awaitedChains.schedule();
      OperatorStatus status = schedule.runStep(context);
      if (status != OperatorStatus.FINISHED) {
        return status;
      }
      if (awaitedChains == null) {
        prober = valueProber = createProber(table.getValueIndex());
      } else {
        boolean probesCodes = prober == codeProber;
        Objects.requireNonNull(prober).close();
        prober = createProber(awaitedChains.index());
        codeProber = probesCodes ? prober : codeProber;
        valueProber = probesCodes ? valueProber : prober;
        awaitedChains = null;
      }
      prober.addInput(waitingBatch);
      waitingBatch = null;
    }
    return prober == null ? OperatorStatus.NEEDS_INPUT : prober.advance();
  }

  @Override
  public void addInput(Batch input) {
    createFirstProber();
    if (codeProber != null && table.sharesKeyDictionary(input.getColumn(join.leftKeyIndexes[0]))) {
      prober = codeProber;
    } else if (valueProber != null) {
      table.recordValueProbe(input);
      prober = valueProber;
    } else {
      waitingBatch = input;
      return;
    }
    if (prober.pollCostlyIndex() instanceof KeyIndex keys) {
      awaitedChains = table.trySortChains(keys, build::wakeInstances);
    }
    if (awaitedChains == null) {
      prober.addInput(input);
    } else {
      waitingBatch = input;
    }
  }

  @Override
  public void finishInput() {
    createFirstProber();
    Objects.requireNonNull(prober).finishInput();
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(prober).getOutput();
  }

  @Override
  public void close() {
    if (codeProber != null) {
      codeProber.close();
    }
    if (valueProber != null) {
      valueProber.close();
    }
  }

  private void createFirstProber() {
    if (prober != null) {
      return;
    }
    JoinIndex codeIndex = table.getCodeIndex();
    if (codeIndex != null) {
      prober = codeProber = createProber(codeIndex);
    } else {
      prober = valueProber = createProber(table.getValueIndex());
    }
  }

  private Prober createProber(JoinIndex index) {
    return new Prober(join, table, index, null, leftFinisher, context.getQuery());
  }
}
