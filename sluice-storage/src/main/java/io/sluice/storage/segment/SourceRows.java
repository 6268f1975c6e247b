package io.sluice.storage.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The source row of each row of a segment, which lets columns be loaded one at a time. Rows from
 * sorted files form a few runs and take almost no memory. Those of a shard take about a byte each.
 */
public final class SourceRows {
  private static final int VARINT_BITS = 7;

  private final int rowCount;
  private final int runCount;
  private final int firstRow;

  /**
   * For each run, a varint with its zigzag distance from the end of the previous run, above a bit
   * that is set if a varint with its length follows.
   */
  private final byte[] runs;

  /** Copies {@code rows[start, end)}. */
  SourceRows(int[] rows, int start, int end) {
    int count = Math.min(1, end - start);
    for (int index = start + 1; index < end; index++) {
      count += rows[index] == rows[index - 1] + 1 ? 0 : 1;
    }
    this.rowCount = end - start;
    this.runCount = count;
    this.firstRow = start < end ? rows[start] : 0;
    this.runs = new byte[writeRuns(rows, start, end, null)];
    writeRuns(rows, start, end, runs);
  }

  private SourceRows(int rowCount, int runCount, int firstRow, byte[] runs) {
    this.rowCount = rowCount;
    this.runCount = runCount;
    this.firstRow = firstRow;
    this.runs = runs;
  }

  /** Returns the non-empty run of {@code rowCount} rows from {@code firstRow} on. */
  static SourceRows createRange(int firstRow, int rowCount) {
    byte[] run = new byte[writeRun(0, rowCount, null, 0)];
    writeRun(0, rowCount, run, 0);
    return new SourceRows(rowCount, 1, firstRow, run);
  }

  static SourceRows decode(ByteBuffer input) {
    SourceRows rows =
        new SourceRows(input.getInt(), input.getInt(), input.getInt(), new byte[input.remaining()]);
    input.get(rows.runs);
    return rows;
  }

  void encode(ByteBuffer output) {
    output.putInt(rowCount).putInt(runCount).putInt(firstRow).put(runs);
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getRetainedBytes() {
    return runs.length;
  }

  /** Returns these rows with {@code offset} added to each. */
  SourceRows addOffset(int offset) {
    return rowCount == 0 ? this : new SourceRows(rowCount, runCount, firstRow + offset, runs);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SourceRows rows
        && firstRow == rows.firstRow
        && Arrays.equals(runs, rows.runs);
  }

  /** The segments of a group have different first rows. */
  @Override
  public int hashCode() {
    return firstRow;
  }

  /** Receives runs of consecutive source rows. */
  @FunctionalInterface
  interface RunVisitor {
    void visitRun(int firstRow, int length);
  }

  /** Returns how many runs {@link #visitRuns} reports. */
  int countRuns() {
    return runCount;
  }

  void visitRuns(RunVisitor visitor) {
    for (RunReader reader = new RunReader(); reader.advance(); ) {
      visitor.visitRun(reader.start, reader.length);
    }
  }

  public int[] listRows() {
    int[] rows = new int[rowCount];
    expandInto(rows, 0);
    return rows;
  }

  public void expandInto(int[] target, int offset) {
    for (RunReader reader = new RunReader(); reader.advance(); offset += reader.length) {
      target[offset] = reader.start;
      if (reader.length > 1) {
        RowPlacement.fillAscending(target, offset, reader.start, reader.length);
      }
    }
  }

  /** Returns the size of the runs, and writes them unless {@code target} is null. */
  private static int writeRuns(int[] rows, int start, int end, byte @Nullable [] target) {
    int position = 0;
    for (int index = start; index < end; ) {
      int distance = index == start ? 0 : rows[index] - rows[index - 1] - 1;
      int runStart = index++;
      while (index < end && rows[index] == rows[index - 1] + 1) {
        index++;
      }
      position = writeRun(distance, index - runStart, target, position);
    }
    return position;
  }

  private static int writeRun(int distance, int length, byte @Nullable [] target, int position) {
    long zigzag = Integer.toUnsignedLong((distance << 1) ^ (distance >> 31));
    int end = writeVarint((zigzag << 1) | (length > 1 ? 1 : 0), target, position);
    return length > 1 ? writeVarint(length, target, end) : end;
  }

  private static int writeVarint(long value, byte @Nullable [] target, int position) {
    int end = position + (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / VARINT_BITS + 1;
    for (int index = position; target != null && index < end; index++, value >>>= VARINT_BITS) {
      target[index] = (byte) (index + 1 < end ? value | 0x80 : value);
    }
    return end;
  }

  private final class RunReader {
    int start = firstRow;
    int length;
    private int position;

    /** Moves to the next run, and returns false if there is none. */
    boolean advance() {
      if (position == runs.length) {
        return false;
      }
      long token = readVarint();
      int zigzag = (int) (token >>> 1);
      start += length + ((zigzag >>> 1) ^ -(zigzag & 1));
      length = (token & 1) == 0 ? 1 : (int) readVarint();
      return true;
    }

    private long readVarint() {
      long value = 0;
      for (int shift = 0; ; shift += VARINT_BITS) {
        byte next = runs[position++];
        value |= (next & 0x7FL) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }
  }
}
