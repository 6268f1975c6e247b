package io.sluice.execution.rows;

import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.GrowingDictionary;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/** A dictionary with all codes of {@code source}, and a code for NULL. */
public record NullableDictionary(Dictionary source, Dictionary dictionary, int nullCode) {
  /** Copying this much costs less than decoding a row and hashing it again. */
  private static final int MAX_COPIED_BYTES_PER_ROW = 128;

  /** Returns null if memory is short, or if {@code rowCount} rows do not repay a copy. */
  public static @Nullable NullableDictionary tryCreate(
      Dictionary source, long rowCount, StateArena arena) {
    if (source.isGrowing()) {
      return new NullableDictionary(source, source, GrowingDictionary.NULL_CODE);
    }
    FlatVector entries = source.getValues();
    int entryCount = source.getEntryCount();
    if (entries.getUsedBytes() > MAX_COPIED_BYTES_PER_ROW * rowCount) {
      return null;
    }
    for (int code = 0; entries.mayHaveNulls() && code < entryCount; code++) {
      if (entries.isNull(code)) {
        return new NullableDictionary(source, source, code);
      }
    }
    long byteCount = entries.getUsedBytes() + entryCount;
    if (byteCount > arena.getMaxArrayBytes() || !arena.tryReserveBytes(byteCount)) {
      return null;
    }
    FlatVector copy = entries.getLayout().createVector();
    copy.ensureCapacity(entryCount + 1);
    copy.appendRange(entries, 0, entryCount);
    copy.appendNull();
    return new NullableDictionary(source, new Dictionary(copy, source.isDistinct()), entryCount);
  }
}
