package io.sluice.execution.result;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sluice.columnar.Column;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Turns the chunks of one result into a file, whose trailer holds the end marker. */
public interface ResultFile {
  String ROW_COUNT_KEY = "sluice.row_count";
  String CHECKSUM_KEY = "sluice.checksum";
  String WARNING_KEY = "sluice.warning";

  /** What a file says about itself, and the totals of the chunks that it has. */
  record Inventory(Map<String, String> endMarker, long rowCount, long checksum) {}

  /** Throws if the format of {@code protocol} cannot describe {@code columns}. */
  static ResultFile create(ResultFormat.Protocol protocol, List<Column> columns) {
    return protocol == ResultFormat.Protocol.PARQUET
        ? new ParquetResultFile(columns)
        : new ArrowResultFile(columns, protocol == ResultFormat.Protocol.ARROW_FILE);
  }

  /** Reads a whole file. A truncated or malformed one throws. */
  static Inventory readInventory(ResultFormat.Protocol protocol, MemorySegment file)
      throws IOException {
    try {
      return protocol == ResultFormat.Protocol.PARQUET
          ? ParquetResultFile.readInventory(file)
          : ArrowResultFile.readInventory(file, protocol == ResultFormat.Protocol.ARROW_FILE);
    } catch (IndexOutOfBoundsException e) {
      throw new IOException("the file is truncated or malformed", e);
    }
  }

  static long hashBytes(byte[] bytes, int length) {
    return Hashing.xxh64().hashBytesToLong(bytes, 0, length);
  }

  /** Returns the bytes before the first chunk. */
  byte[] getHeader();

  /** Records the next chunk, and returns how many of its first bytes belong in the file. */
  int addChunk(byte[] data, int length);

  /** Returns the bytes after the last chunk, in pieces that are created as they are taken. */
  Iterator<byte[]> createTrailer(Map<String, String> endMarker);

  /** Returns the memory that the recorded chunks and their part of the trailer need. */
  long estimateRetainedBytes();
}
