package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.state.StateArena;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does the costly part of appending for one of several threads that fill a {@link RowStore} under a
 * lock, without that lock: before the append it decodes values and looks up interned strings, and
 * after it, it copies the values.
 */
public final class AppendBuffers {
  private final StateArena arena;
  private final Batch prepared;
  private final @Nullable StoredColumn[] targets;
  private final StringCodes.@Nullable Lookup[] lookups;
  private final int[] @Nullable [] stringCodes;
  private final @Nullable FlatVector[] decodedColumns;
  private final List<Copy> copies = new ArrayList<>();

  private record Copy(
      Object source, int sourceOffset, Object target, int targetOffset, int length) {}

  public AppendBuffers(int columnCount, StateArena arena) {
    this.arena = arena;
    this.prepared = new Batch(columnCount);
    this.targets = new StoredColumn[columnCount];
    this.lookups = new StringCodes.Lookup[columnCount];
    this.stringCodes = new int[columnCount][];
    this.decodedColumns = new FlatVector[columnCount];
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
      if (vector instanceof DictionaryVector
          && lookup == null
          && targets[index] != null
          && !(targets[index] instanceof CodedColumn)) {
        vector = decodeColumn(index, vector);
      }
      prepared.setColumn(index, vector);
    }
    prepared.setRowCount(batch.getRowCount());
    return prepared;
  }

  /** Completes the last append. Until then, no thread may read or release the store. */
  public void finishCopies() {
    for (Copy copy : copies) {
      System.arraycopy(copy.source, copy.sourceOffset, copy.target, copy.targetOffset, copy.length);
    }
    copies.clear();
  }

  void appendColumn(int index, StoredColumn target, ColumnVector vector, int count) {
    targets[index] = target;
    int[] codes = stringCodes[index];
    if (target instanceof InternedColumn interned) {
      interned.appendVector(vector, count, codes, this::deferCopy);
      StringCodes owner = interned.getStringCodes();
      if (owner == null || lookups[index] == null) {
        lookups[index] = owner == null ? null : owner.new Lookup(arena);
      }
    } else {
      target.appendVector(vector, count, this::deferCopy);
    }
  }

  private void deferCopy(
      Object source, int sourceOffset, Object target, int targetOffset, int length) {
    copies.add(new Copy(source, sourceOffset, target, targetOffset, length));
  }

  private FlatVector decodeColumn(int index, ColumnVector vector) {
    FlatVector buffer = decodedColumns[index];
    if (buffer == null) {
      buffer = decodedColumns[index] = vector.getLayout().createVector();
    }
    long previousBytes = buffer.getRetainedBytes();
    FlatVector decoded = vector.flattenInto(buffer);
    arena.reserveBytes(buffer.getRetainedBytes() - previousBytes);
    return decoded;
  }
}
