package io.sluice.storage.segment;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.SourceReader;
import java.util.Arrays;
import java.util.BitSet;

/** Passes on only those rows of a file group that belong to its table's shard. */
final class ShardCursor {
  private static final int[] FIRST_COLUMN = {0};

  private final SourceReader reader;
  private final ShardFilter filter;
  private final BitSet rowGroups;
  private final SourceCursor keyCursor;
  private final long[] keyHashes = new long[ColumnCursor.MAX_ROW_COUNT];
  private final boolean[] isKeyExcluded = new boolean[ColumnCursor.MAX_ROW_COUNT];
  private final int[] selectedRows = new int[ColumnCursor.MAX_ROW_COUNT];
  private final BitSet selectedCodes = new BitSet();
  private int testedCodeCount;

  ShardCursor(SourceReader reader, RowGroupIndex index, ShardFilter filter) {
    this.reader = reader;
    this.filter = filter;
    this.rowGroups = FileRowSource.findShardRowGroups(index);
    this.keyCursor = new SourceCursor(reader, index, filter.keyColumnIndex());
  }

  boolean mayHaveRows(int rowGroup) {
    return rowGroups.get(rowGroup);
  }

  void announceRowGroups(BitSet announced) {
    if (filter.findKeyRange() != null) {
      reader.announceReads(announced, filter.keyColumnIndex());
    }
  }

  /**
   * Gives {@code consumer}, which is the same in all calls, the shard's rows among the {@code
   * count} that its coder has just encoded.
   */
  void addCodes(int firstRow, int count, TenantConsumer consumer) {
    FlatVector tenants = consumer.getCoder().getTenants();
    for (; testedCodeCount < tenants.getRowCount(); testedCodeCount++) {
      selectedCodes.set(
          testedCodeCount, filter.shard().containsTenant(tenants.getValue(testedCodeCount)));
    }
    if (filter.findKeyRange() instanceof Shard.KeyRange range) {
      testKeys(range, firstRow, count);
    }
    int[] codes = consumer.getCoder().getCodes();
    int selectedCount = 0;
    for (int position = 0; position < count; position++) {
      int code = codes[position];
      codes[selectedCount] = code;
      selectedRows[selectedCount] = firstRow + position;
      selectedCount += !isKeyExcluded[position] && selectedCodes.get(code) ? 1 : 0;
    }
    consumer.addCodes(Arrays.copyOf(selectedRows, selectedCount));
  }

  private void testKeys(Shard.KeyRange range, int firstRow, int count) {
    for (int position = 0; position < count; ) {
      ColumnVector keys = keyCursor.readRows(firstRow + position, count - position);
      VectorHasher.hashRows(
          new Batch(keys.getRowCount(), new ColumnVector[] {keys}), FIRST_COLUMN, keyHashes);
      for (int row = 0; row < keys.getRowCount(); row++) {
        isKeyExcluded[position++] = !range.containsKey(keyHashes[row]);
      }
    }
  }
}
