package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.wire.WireColumn;
import io.sluice.execution.operator.FastPath;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.stream.Frame;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the frames of one stream, in their order. Not thread-safe.
 *
 * <p>A frame has its {@link Section}s, a byte for {@link Batch#hasUniqueKeys}, and the columns.
 * Each is a count of dictionary entries, those entries, and the rows as a {@link WireColumn}. The
 * rows of a column that has a count are <em>stream codes</em>, which number the entries of all
 * frames from 1, so that a string is sent once. A stream has a limit on its entries, beyond which
 * strings are flat.
 */
final class FrameEncoder {
  /** The entry count of a column without codes. */
  static final int FLAT_COLUMN = -1;

  private static final int[] NO_CODES = {};

  private final long limitBytes;
  private final MemoryAccount memory;

  /** By column and code of this node's dictionary, the stream code, or 0. */
  private final int[][] streamCodes;

  private final int[] entryCounts;
  private final BitSet flatColumns = new BitSet();
  private long entryBytes;

  /** The parts of a column; {@code entries} is null unless the rows are codes. */
  private record EncodedColumn(
      int entryCount, WireColumn.@Nullable Writer entries, WireColumn.Writer rows) {}

  /** {@code limitBytes} bounds the entries, and also the arrays that record which were sent. */
  FrameEncoder(int columnCount, long limitBytes, MemoryAccount memory) {
    this.limitBytes = limitBytes;
    this.memory = memory;
    this.streamCodes = new int[columnCount][];
    this.entryCounts = new int[columnCount];
    Arrays.fill(streamCodes, NO_CODES);
  }

  /**
   * Encodes {@code rows}, which {@code sections} cover in order. Their only codes are those of
   * {@link ExchangeDictionaries}.
   */
  Frame encodeFrame(Batch rows, List<Section> sections) {
    long byteCount = Integer.BYTES * (1 + 2L * sections.size()) + 1 + WireColumn.PADDING_BYTES;
    EncodedColumn[] columns = new EncodedColumn[rows.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      EncodedColumn column = encodeColumn(index, rows.getColumn(index));
      columns[index] = column;
      byteCount += Integer.BYTES + column.rows().getEncodedBytes();
      byteCount += column.entries() == null ? 0 : column.entries().getEncodedBytes();
    }
    byte[] data = new byte[Math.toIntExact(byteCount)];
    int offset = writeInt(data, 0, sections.size());
    for (Section section : sections) {
      offset = writeInt(data, writeInt(data, offset, section.queueIndex()), section.rowCount());
    }
    data[offset++] = (byte) (rows.hasUniqueKeys() ? 1 : 0);
    for (EncodedColumn column : columns) {
      offset = writeInt(data, offset, column.entryCount());
      offset = column.entries() == null ? offset : column.entries().writeColumn(data, offset);
      offset = column.rows().writeColumn(data, offset);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(data);
    return new Frame(data, data.length, rows.getRowCount(), checksum.getValue());
  }

  void close() {
    memory.releaseAll();
  }

  private EncodedColumn encodeColumn(int index, ColumnVector column) {
    if (column instanceof DictionaryVector codes && !flatColumns.get(index)) {
      if (tryEncodeCodes(index, codes) instanceof EncodedColumn encoded) {
        return encoded;
      }
      FastPath.FULL_STREAM_DICTIONARIES.recordUse();
      flatColumns.set(index);
    }
    FlatVector flat =
        column instanceof FlatVector vector ? vector : column.flattenInto(new BytesVector());
    return new EncodedColumn(FLAT_COLUMN, null, WireColumn.Writer.createForVector(flat));
  }

  /** After a result of null, the column's stream codes are invalid. */
  private @Nullable EncodedColumn tryEncodeCodes(int index, DictionaryVector column) {
    if (!tryGrowCodes(index, column.getDictionary().getEntryCount())) {
      return null;
    }
    int[] sentCodes = streamCodes[index];
    int[] codes = column.getCodes();
    int[] newCodes = NO_CODES;
    int newCount = 0;
    for (int row = 0; row < column.getRowCount(); row++) {
      int code = codes[row];
      if (sentCodes[code] == 0) {
        newCodes =
            newCount < newCodes.length ? newCodes : Arrays.copyOf(newCodes, 2 * newCount + 64);
        newCodes[newCount++] = code;
        sentCodes[code] = entryCounts[index] + newCount;
      }
    }
    BytesVector entries = new BytesVector();
    entries.appendRows(column.getDictionary().getValues(), newCodes, 0, newCount);
    if (entryBytes + entries.getUsedBytes() > limitBytes) {
      return null;
    }
    entryBytes += entries.getUsedBytes();
    entryCounts[index] += newCount;
    return new EncodedColumn(
        newCount,
        WireColumn.Writer.createForVector(entries),
        WireColumn.Writer.createForElements(
            sentCodes, codes, column.getRowCount(), 1, entryCounts[index]));
  }

  private boolean tryGrowCodes(int index, int codeCount) {
    int[] codes = streamCodes[index];
    if (codeCount <= codes.length) {
      return true;
    }
    int length = Math.max(codeCount, codes.length + codes.length / 2);
    long addedBytes = (long) Integer.BYTES * (length - codes.length);
    if (memory.getReservedBytes() + addedBytes > limitBytes || !memory.tryReserve(addedBytes)) {
      return false;
    }
    streamCodes[index] = Arrays.copyOf(codes, length);
    return true;
  }

  private static int writeInt(byte[] data, int offset, int value) {
    LittleEndian.writeInt(data, offset, value);
    return offset + Integer.BYTES;
  }
}
