package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gives each distinct tenant that it sees the next of a series of consecutive codes. */
final class TenantCoder {
  private final ValueInterner interner;
  private int[] codes = {};
  private @Nullable Dictionary dictionary;

  /** For each entry of {@link #dictionary}, its code plus one, or 0. */
  private int[] codesByEntry = {};

  TenantCoder(TableLayout layout, MemoryBudget budget) {
    this.interner =
        new ValueInterner(layout.getType(layout.tenantColumnIndex()).getLayout(), budget);
  }

  /** Returns the tenants that have been seen, by code. */
  FlatVector getTenants() {
    return interner.getValues();
  }

  /** Returns the codes that the last call of an encoding method produced. */
  int[] getCodes() {
    return codes;
  }

  void encodeTenants(ColumnVector tenants) {
    ensureCapacity(tenants.getRowCount());
    if (tenants instanceof DictionaryVector encoded) {
      translateCodes(encoded);
    } else if (tenants instanceof Int64Vector words && isConstant(words)) {
      Arrays.fill(codes, 0, words.getRowCount(), interner.internRow(words, 0));
    } else {
      RowPlacement.fillAscending(codes, 0, 0, tenants.getRowCount());
      interner.internRows((FlatVector) tenants, codes, 0, tenants.getRowCount(), codes);
    }
  }

  private static boolean isConstant(Int64Vector words) {
    int count = words.getRowCount();
    return count > 0
        && !words.mayHaveNulls()
        && Arrays.equals(words.getValues(), 0, count - 1, words.getValues(), 1, count);
  }

  private void ensureCapacity(int count) {
    if (codes.length < count) {
      codes = new int[Math.max(count, ColumnCursor.MAX_ROW_COUNT)];
    }
  }

  private void translateCodes(DictionaryVector tenants) {
    if (dictionary != tenants.getDictionary()) {
      dictionary = tenants.getDictionary();
      codesByEntry = new int[dictionary.getEntryCount()];
    }
    int[] entries = tenants.getCodes();
    int count = tenants.getRowCount();
    for (int row = 0; (row = translateKnown(entries, row, count, codesByEntry, codes)) < count; ) {
      int entry = entries[row];
      codesByEntry[entry] = interner.internRow(tenants.getDictionary().getValues(), entry) + 1;
    }
  }

  /** Stops at the first entry without a code, so that the loop has no call, and returns its row. */
  private static int translateKnown(int[] entries, int start, int end, int[] known, int[] target) {
    int row = start;
    for (; row < end && known[entries[row]] != 0; row++) {
      target[row] = known[entries[row]] - 1;
    }
    return row;
  }
}
