package io.sluice.execution.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import org.jspecify.annotations.Nullable;

/**
 * Lets the instances of a PARTIAL step on one node merge their last tables, so that each group
 * leaves the node once. The readers of a scan share dictionaries, so their merge hashes nothing.
 * Thread-safe.
 *
 * <p>No instance waits. One that ends before others deposits its table and finishes; the next takes
 * the deposit and merges it into its own. The last instance finishes only when no deposit is left.
 * An instance closes unfinished only if the stage's rows are no longer needed.
 */
final class TableCombiner {
  /** What an instance does after the end of its input. */
  sealed interface Action {}

  /** It merges {@code table}, which it now owns, and asks again. */
  record Merge(PartialTable table) implements Action {}

  /**
   * It emits its table, and asks again.
   *
   * @param hasAllRows whether the table has every input row of this node
   */
  record Emit(boolean hasAllRows) implements Action {}

  /**
   * It emits or merges {@code states}, which it now owns, and asks again.
   *
   * @param hasAllRows whether they have every input row of this node
   */
  record TakeDense(DenseStates states, boolean hasAllRows) implements Action {}

  /** It finishes, and no longer owns its table. */
  record Finish() implements Action {}

  @GuardedBy("this")
  private int unfinishedCount;

  @GuardedBy("this")
  private int openCount;

  @GuardedBy("this")
  private int nonEmptyCount;

  @GuardedBy("this")
  private boolean hasEmitted;

  @GuardedBy("this")
  private @Nullable PartialTable deposit;

  @GuardedBy("this")
  private @Nullable DenseStates denseDeposit;

  TableCombiner(int instanceCount) {
    this.unfinishedCount = instanceCount;
    this.openCount = instanceCount;
  }

  synchronized void recordFirstInput() {
    nonEmptyCount++;
  }

  /** Records that an instance emits states other than by an {@link Emit}. */
  synchronized void recordOutput() {
    hasEmitted = true;
  }

  /**
   * Takes {@code states} if no other instance has had input. The last instance then gets them, and
   * knows whether that remained so.
   */
  synchronized boolean tryDeposit(DenseStates states) {
    if (nonEmptyCount == 1) {
      denseDeposit = states;
    }
    return nonEmptyCount == 1;
  }

  /** Decides for an instance whose input has ended. {@code table} is null if it has no rows. */
  synchronized Action chooseAction(@Nullable PartialTable table) {
    boolean isLast = unfinishedCount == 1;
    if (isLast && denseDeposit instanceof DenseStates states) {
      denseDeposit = null;
      return new TakeDense(states, nonEmptyCount == 1);
    }
    PartialTable other = deposit;
    if (other != null
        && (table == null ? isLast : table.isCheapToMerge() && other.isCheapToMerge())) {
      deposit = null;
      return new Merge(other);
    }
    if (table != null) {
      // The only table with rows is deposited whatever its size, to learn whether it has them all.
      if (isLast || other != null || (nonEmptyCount > 1 && !table.isCheapToMerge())) {
        boolean hasAllRows = isLast && other == null && !hasEmitted;
        hasEmitted = true;
        return new Emit(hasAllRows);
      }
      table.getMemory().markUnspillable();
      deposit = table;
    }
    unfinishedCount--;
    return new Finish();
  }

  /** Called once by each instance, when it closes. */
  synchronized void closeInstance() {
    if (--openCount > 0) {
      return;
    }
    if (deposit != null) {
      deposit.close();
      deposit = null;
    }
    if (denseDeposit != null) {
      denseDeposit.close();
      denseDeposit = null;
    }
  }
}
