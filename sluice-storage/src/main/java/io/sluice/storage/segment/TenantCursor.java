package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Reads the tenant column of a source set as consecutive codes, one for each distinct tenant. */
final class TenantCursor {
  private final SourceReader reader;
  private final RowGroupIndex index;
  private final SetCursor cursor;
  private final ValueInterner interner;
  private final int[] codes = new int[ColumnCursor.MAX_ROW_COUNT];
  private @Nullable Dictionary dictionary;

  /** For each entry of {@link #dictionary}, its code plus one, or 0. */
  private int[] codesByEntry = {};

  TenantCursor(SourceReader reader, RowGroupIndex index, MemoryBudget budget) {
    this.reader = reader;
    TableLayout layout = index.getLayout();
    this.index = index;
    this.cursor = new SetCursor(reader, index, layout.tenantColumnIndex());
    this.interner =
        new ValueInterner(layout.getType(layout.tenantColumnIndex()).getLayout(), budget);
  }

  /** Hints that {@code rowGroups} will be read next. */
  void announceRowGroups(BitSet rowGroups) {
    BitSet stored = new BitSet();
    rowGroups.stream().filter(rowGroup -> !isDetermined(rowGroup)).forEach(stored::set);
    reader.announceReads(stored, index.getLayout().tenantColumnIndex());
  }

  /** Reads some rows of one row group from {@code firstRow} and returns how many. */
  int readCodes(int firstRow, int maxRowCount) {
    int rowGroup = index.findRowGroup(firstRow);

    if (isDetermined(rowGroup)) {
      int count = Math.min(maxRowCount, codes.length);
      Arrays.fill(codes, 0, count, interner.internRow(index.getTenantBounds().getMins(), rowGroup));
      return count;
    }
    ColumnVector tenants = cursor.readRows(firstRow, maxRowCount);
    if (tenants instanceof DictionaryVector encoded) {
      translateCodes(encoded);
    } else {
      Arrays.setAll(codes, row -> row);
      interner.internRows((FlatVector) tenants, codes, 0, tenants.getRowCount(), codes);
    }
    return tenants.getRowCount();
  }

  /** Returns the codes of the rows that were read last. */
  int[] getCodes() {
    return codes;
  }

  /** Returns the tenants that have been read, by code. */
  FlatVector getTenants() {
    return interner.getValues();
  }

  /** Returns whether statistics give the tenant of every row of {@code rowGroup}. */
  private boolean isDetermined(int rowGroup) {
    ColumnBounds bounds = index.getTenantBounds();
    return bounds.isConstant(rowGroup) && !bounds.mayHaveNulls(rowGroup);
  }

  private void translateCodes(DictionaryVector tenants) {
    if (dictionary != tenants.getDictionary()) {
      dictionary = tenants.getDictionary();
      codesByEntry = new int[dictionary.getEntryCount()];
    }
    int[] entries = tenants.getCodes();
    int[] known = codesByEntry;
    for (int row = 0, count = tenants.getRowCount(); row < count; row++) {
      int entry = entries[row];
      if (known[entry] == 0) {
        known[entry] = interner.internRow(tenants.getDictionary().getValues(), entry) + 1;
      }
      codes[row] = known[entry] - 1;
    }
  }
}
