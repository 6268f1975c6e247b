package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/**
 * Does the costly part of appending for one of several threads that fill a {@link RowStore} under a
 * lock, without that lock: it decodes integers, and looks up interned strings.
 */
public final class AppendBuffers {
  private final StateArena arena;
  private final Batch prepared;
  private final @Nullable StoredColumn[] targets;
  private final StringCodes.@Nullable Lookup[] lookups;
  private final int[] @Nullable [] stringCodes;
  private final @Nullable Int64Vector[] integers;

  public AppendBuffers(int columnCount, StateArena arena) {
    this.arena = arena;
    this.prepared = new Batch(columnCount);
    this.targets = new StoredColumn[columnCount];
    this.lookups = new StringCodes.Lookup[columnCount];
    this.stringCodes = new int[columnCount][];
    this.integers = new Int64Vector[columnCount];
  }

  /**
   * Returns the rows of {@code batch}, prepared for the columns of the previous append. The result
   * is the argument of the next {@link RowStore#appendBatch(Batch, AppendBuffers)}.
   */
  public Batch prepareBatch(Batch batch) {
    for (int index = 0; index < targets.length; index++) {
      ColumnVector vector = batch.getColumn(index);
      StringCodes.Lookup lookup = lookups[index];
      stringCodes[index] = lookup == null ? null : lookup.findCodes(vector, batch.getRowCount());
      if (targets[index] instanceof Int64Column && vector instanceof DictionaryVector) {
        Int64Vector buffer = integers[index];
        if (buffer == null) {
          arena.reserveBytes((long) Long.BYTES * Batch.MAX_ROW_COUNT);
          buffer = integers[index] = new Int64Vector();
        }
        vector = vector.flattenInto(buffer);
      }
      prepared.setColumn(index, vector);
    }
    prepared.setRowCount(batch.getRowCount());
    return prepared;
  }

  void appendColumn(int index, StoredColumn target, ColumnVector vector, int count) {
    targets[index] = target;
    int[] codes = stringCodes[index];
    if (target instanceof InternedColumn interned) {
      interned.appendVector(vector, count, codes);
      StringCodes owner = interned.getStringCodes();
      if (owner == null || lookups[index] == null) {
        lookups[index] = owner == null ? null : owner.new Lookup(arena);
      }
    } else {
      target.appendVector(vector, count);
    }
  }
}
