package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextParser;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the unused entries of a shared dictionary with placeholders, so that deleted values
 * leave it and no row is recoded.
 *
 * <p>A placeholder is a valid value that no other entry has, so the entries stay distinct, and a
 * later row with that value just takes its code. Placeholders depend only on the used entries.
 */
public final class EntryEraser {
  private EntryEraser() {}

  /** Returns whether {@code type} has enough placeholders, so that it may share a dictionary. */
  public static boolean hasPlaceholders(DataType type) {
    return switch (type.kind()) {
      case INTEGER, BIGINT, DECIMAL, UUID, TEXT, BYTEA, JSON -> true;
      case ARRAY ->
          EnumSet.of(TypeKind.TEXT, TypeKind.INTEGER, TypeKind.BIGINT)
              .contains(type.getElementType().kind());
      default -> false;
    };
  }

  /** Adds to {@code usedCodes} those of a column that has a shared dictionary. */
  public static void markCodes(EncodedColumn column, int rowCount, BitSet usedCodes) {
    DictionaryColumn encoded = (DictionaryColumn) column;
    int[] codes = new int[EncodedColumn.BLOCK_ROW_COUNT];
    for (int start = 0; start < rowCount; start += codes.length) {
      int count = Math.min(codes.length, rowCount - start);
      encoded.getCodes().readCodes(start, count, codes);
      for (int row = 0; row < count; row++) {
        usedCodes.set(encoded.getFirstCode() + codes[row]);
      }
    }
  }

  /** Returns {@code entries} with placeholders for the unused ones, or null if it has those. */
  public static @Nullable FlatVector eraseEntries(
      DataType type, FlatVector entries, BitSet usedCodes, MemoryBudget budget) {
    int entryCount = entries.getRowCount();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      FlatVector placeholders = createPlaceholders(type, entries, usedCodes, scratch);
      scratch.reserve(3 * (entries.getUsedBytes() + placeholders.getUsedBytes()));
      FlatVector erased = type.createVector();
      erased.ensureCapacity(entryCount);
      boolean hasChanged = false;
      for (int code = 0, placeholder = 0; code < entryCount; ) {
        int unusedCode = Math.min(entryCount, usedCodes.nextClearBit(code));
        erased.appendRange(entries, code, unusedCode - code);
        if (unusedCode < entryCount) {
          hasChanged |= !ValueInterner.areEqual(entries, unusedCode, placeholders, placeholder);
          erased.appendRow(placeholders, placeholder++);
        }
        code = unusedCode + 1;
      }
      return hasChanged ? erased : null;
    }
  }

  /** Returns the first candidates that no used entry equals, one for each unused entry. */
  private static FlatVector createPlaceholders(
      DataType type, FlatVector entries, BitSet usedCodes, MemoryBudget budget) {
    int count = entries.getRowCount() - usedCodes.cardinality();
    budget.reserve(8L * Long.BYTES * count);
    FlatVector placeholders = type.createVector();
    for (int next = 0; placeholders.getRowCount() < count; ) {
      // Each search is a pass over the entries, so it must test many candidates.
      int candidateCount = Math.max(count - placeholders.getRowCount(), next);
      FlatVector candidates = type.createVector();
      while (candidates.getRowCount() < candidateCount) {
        candidates.appendValue(createCandidate(type, next++));
      }
      try (ScratchBudget scratch = new ScratchBudget(budget)) {
        int[] codes = scratch.allocateInts(candidateCount);
        Arrays.fill(codes, -1);
        var _ = EntrySearch.findMissingCodes(entries, candidates, codes, scratch);
        for (int row = 0; row < candidateCount && placeholders.getRowCount() < count; row++) {
          if (codes[row] < 0 || !usedCodes.get(codes[row])) {
            placeholders.appendRow(candidates, row);
          }
        }
      }
    }
    return placeholders;
  }

  private static Value createCandidate(DataType type, int number) {
    return switch (type.getLayout()) {
      case INT64 -> Value.fromLong(number);
      case INT128 -> new Value.Int128(0, number);
      case BYTES ->
          type.kind() == TypeKind.ARRAY
              ? TextParser.parseValue(type, "{" + number + "}", ZoneOffset.UTC)
              : Value.fromText(Integer.toString(number));
    };
  }
}
