package io.sluice.storage.segment;

import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.FilePart;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * The source rows that no segment of a file group has, because delete files had removed them when
 * it was formed. Immutable.
 */
public final class ErasedRows {
  public static final ErasedRows NONE = new ErasedRows(new RoaringBitmap());

  private final RoaringBitmap rows;

  private ErasedRows(RoaringBitmap rows) {
    this.rows = rows;
  }

  /** Unites the rows of each of {@code parts}, which count from its first row. */
  public static ErasedRows uniteParts(List<FilePart> parts, Map<Long, RoaringBitmap> rowsByPart) {
    RoaringBitmap united = new RoaringBitmap();
    long firstRow = 0;
    for (FilePart part : parts) {
      if (rowsByPart.get(part.id()) instanceof RoaringBitmap partRows) {
        united.or(RoaringBitmap.addOffset(partRows, firstRow));
      }
      firstRow += part.rowCount();
    }
    united.runOptimize();
    return united.isEmpty() ? NONE : new ErasedRows(united);
  }

  public static ErasedRows decode(ByteBuffer input) {
    return new ErasedRows(new ImmutableRoaringBitmap(input).toRoaringBitmap());
  }

  public ByteBuffer encode() {
    ByteBuffer output = ByteBuffer.allocate(rows.serializedSizeInBytes());
    rows.serialize(output);
    return output.flip();
  }

  /** Returns a new set of the rows in {@code [firstRow, endRow)}, counted from {@code firstRow}. */
  public RoaringBitmap selectRange(int firstRow, int endRow) {
    return RoaringBitmap.addOffset(rows.selectRange(firstRow, endRow), -(long) firstRow);
  }

  public boolean isEmpty() {
    return rows.isEmpty();
  }

  public int getRowCount() {
    return rows.getCardinality();
  }

  public boolean containsRow(int row) {
    return rows.contains(row);
  }

  /** Returns whether all rows are among {@code otherRows}. */
  public boolean isSubsetOf(RoaringBitmap otherRows) {
    return RoaringBitmap.andNotCardinality(rows, otherRows) == 0;
  }

  /** Returns {@code hash} extended by the rows, however they are represented. */
  public long extendHash(long hash) {
    for (IntIterator remaining = rows.getIntIterator(); remaining.hasNext(); ) {
      hash = VectorHasher.hashWords(hash, remaining.next());
    }
    return hash;
  }

  public long getRetainedBytes() {
    return rows.getLongSizeInBytes();
  }

  /** Writes the other rows among the first {@code sourceRowCount} to {@code target}, in order. */
  void listRemainingRows(int sourceRowCount, int[] target) {
    int position = 0;
    int nextRow = 0;
    for (IntIterator remaining = rows.getIntIterator(); remaining.hasNext(); ) {
      int row = remaining.next();
      RowPlacement.fillAscending(target, position, nextRow, row - nextRow);
      position += row - nextRow;
      nextRow = row + 1;
    }
    RowPlacement.fillAscending(target, position, nextRow, sourceRowCount - nextRow);
  }

  /** Returns a consumer that passes all other rows to {@code target}. */
  TenantConsumer filterRows(TenantConsumer target) {
    return isEmpty() ? target : new Filter(target);
  }

  private final class Filter implements TenantConsumer {
    private final TenantConsumer target;

    Filter(TenantConsumer target) {
      this.target = target;
    }

    @Override
    public TenantCoder getCoder() {
      return target.getCoder();
    }

    @Override
    public void addCodes(int firstRow, int count) {
      if (rows.intersects(firstRow, (long) firstRow + count)) {
        addCodes(IntStream.range(firstRow, firstRow + count).toArray());
      } else {
        target.addCodes(firstRow, count);
      }
    }

    @Override
    public void addCodes(int[] sourceRows) {
      int[] codes = getCoder().getCodes();
      int[] keptRows = new int[sourceRows.length];
      int keptCount = 0;
      for (int index = 0; index < sourceRows.length; index++) {
        if (!rows.contains(sourceRows[index])) {
          codes[keptCount] = codes[index];
          keptRows[keptCount++] = sourceRows[index];
        }
      }
      // Even without rows, the target must learn the coder's new tenants.
      target.addCodes(Arrays.copyOf(keptRows, keptCount));
    }
  }
}
