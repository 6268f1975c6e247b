package io.sluice.storage.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The source row of each row of a segment, which lets columns be loaded one at a time. Rows from
 * sorted files form a few runs and take almost no memory.
 */
public final class SourceRows {
  private final int rowCount;

  /** Pairs of a first row and a length if shorter than the row count, else the rows themselves. */
  private final int[] entries;

  /** Copies {@code rows[start, end)}. */
  SourceRows(int[] rows, int start, int end) {
    this.rowCount = end - start;
    int runCount = Math.min(1, rowCount);
    for (int index = start + 1; index < end; index++) {
      runCount += rows[index] == rows[index - 1] + 1 ? 0 : 1;
    }
    if (2L * runCount >= rowCount) {
      this.entries = Arrays.copyOfRange(rows, start, end);
      return;
    }
    this.entries = new int[2 * runCount];
    for (int run = 0, index = start; run < entries.length; run += 2) {
      int runStart = index++;
      while (index < end && rows[index] == rows[index - 1] + 1) {
        index++;
      }
      entries[run] = rows[runStart];
      entries[run + 1] = index - runStart;
    }
  }

  private SourceRows(int rowCount, int[] entries) {
    this.rowCount = rowCount;
    this.entries = entries;
  }

  static SourceRows decode(ByteBuffer input) {
    int rowCount = input.getInt();
    int[] entries = new int[input.remaining() / Integer.BYTES];
    input.asIntBuffer().get(entries);
    return new SourceRows(rowCount, entries);
  }

  void encode(ByteBuffer output) {
    output.putInt(rowCount).asIntBuffer().put(entries);
    output.position(output.position() + Integer.BYTES * entries.length);
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getRetainedBytes() {
    return (long) Integer.BYTES * entries.length;
  }

  /** Returns these rows with {@code offset} added to each. */
  SourceRows addOffset(int offset) {
    int[] moved = entries.clone();
    for (int index = 0, step = entries.length == rowCount ? 1 : 2;
        index < moved.length;
        index += step) {
      moved[index] += offset;
    }
    return new SourceRows(rowCount, moved);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SourceRows rows
        && rowCount == rows.rowCount
        && Arrays.equals(entries, rows.entries);
  }

  /** The segments of a group have different first rows. */
  @Override
  public int hashCode() {
    return rowCount == 0 ? 0 : entries[0];
  }

  /** Receives runs of consecutive source rows. */
  @FunctionalInterface
  interface RunVisitor {
    void visitRun(int firstRow, int length);
  }

  /** Returns how many runs {@link #visitRuns} reports. */
  int countRuns() {
    return entries.length == rowCount ? rowCount : entries.length / 2;
  }

  void visitRuns(RunVisitor visitor) {
    int step = entries.length == rowCount ? 1 : 2;
    for (int index = 0; index < entries.length; index += step) {
      visitor.visitRun(entries[index], step == 1 ? 1 : entries[index + 1]);
    }
  }

  public int[] listRows() {
    int[] rows = new int[rowCount];
    expandInto(rows, 0);
    return rows;
  }

  public void expandInto(int[] target, int offset) {
    if (entries.length == rowCount) {
      System.arraycopy(entries, 0, target, offset, rowCount);
      return;
    }
    for (int run = 0; run < entries.length; run += 2) {
      RowPlacement.fillAscending(target, offset, entries[run], entries[run + 1]);
      offset += entries[run + 1];
    }
  }
}
