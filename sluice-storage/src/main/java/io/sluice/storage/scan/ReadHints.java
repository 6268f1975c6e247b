package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.source.Int64Range;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What the consumers of a scan do not need, so that it is not read from disk. Thread-safe. */
public final class ReadHints {
  /** Null while any column may be decoded. */
  private volatile @Nullable BitSet decodedPositions;

  @GuardedBy("this")
  private final @Nullable Int64Range[] sortedRanges;

  ReadHints(int columnCount) {
    sortedRanges = new Int64Range[columnCount];
  }

  /**
   * Declares that consumers use the other scan columns only through the scan's conditions. Nobody
   * may modify {@code positions}.
   */
  public void setDecodedColumns(BitSet positions) {
    decodedPositions = positions;
  }

  /**
   * Declares that no further row outside {@code range} is needed of segments that are sorted by the
   * column at {@code position}.
   */
  public synchronized void restrictSortedColumn(int position, Int64Range range) {
    Int64Range known = sortedRanges[position];
    sortedRanges[position] = known == null ? range : known.intersectRange(range);
  }

  boolean isDecoded(int position) {
    BitSet positions = decodedPositions;
    return positions == null || positions.get(position);
  }

  public synchronized @Nullable Int64Range findSortedRange(int position) {
    return sortedRanges[position];
  }
}
