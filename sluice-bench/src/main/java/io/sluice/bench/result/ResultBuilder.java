package io.sluice.bench.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.compress.v3.xxhash.XxHash64Hasher;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Encodes and hashes rows as they arrive, and verifies the end marker against them. */
public final class ResultBuilder {
  /** The SQLSTATE of a response that does not verify. */
  public static final String DATA_CORRUPTED = "XX001";

  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int maxRetainedBytes;
  private final LongConsumer rowCountListener;
  private ByteBuffer buffer = ByteBuffer.allocate(2048);
  private boolean retainsRows = true;
  private int rowOffset;
  private long rowCount;
  private long checksum;
  private long orderedDigest;

  /** Creates a builder that keeps only hashes once the rows exceed {@code maxRetainedBytes}. */
  public ResultBuilder(int maxRetainedBytes) {
    this(maxRetainedBytes, _ -> {});
  }

  /** Creates a builder that also calls {@code rowCountListener} after each row. */
  public ResultBuilder(int maxRetainedBytes, LongConsumer rowCountListener) {
    this.maxRetainedBytes = maxRetainedBytes;
    this.rowCountListener = rowCountListener;
  }

  /** Appends a value's PostgreSQL text form in UTF-8, or NULL, to the current row. */
  public void appendValue(byte @Nullable [] text) {
    int requiredBytes = Integer.BYTES + (text == null ? 0 : text.length);
    if (buffer.remaining() < requiredBytes) {
      buffer =
          ByteBuffer.allocate(Math.toIntExact((buffer.capacity() + (long) requiredBytes) * 3 / 2))
              .put(buffer.flip());
    }
    if (text == null) {
      buffer.putInt(-1);
    } else {
      buffer.putInt(text.length).put(text);
    }
  }

  public void appendText(@Nullable String text) {
    appendValue(text == null ? null : text.getBytes(UTF_8));
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
  public void finishRow() {
    long rowHash = XxHash64Hasher.hash(buffer.array(), rowOffset, buffer.position() - rowOffset);
    rowCount++;
    checksum += rowHash;
    orderedDigest = orderedDigest * DIGEST_MULTIPLIER + rowHash;
    retainsRows &= buffer.position() <= maxRetainedBytes;
    if (!retainsRows) {
      buffer.clear();
    }
    rowOffset = buffer.position();
    rowCountListener.accept(rowCount);
  }

  /**
   * Returns the result.
   *
   * @throws SQLException if {@code marker} differs from the rows, or is required and missing
   */
  public QueryResult buildResult(
      int columnCount, @Nullable EndMarker marker, boolean markerRequired) throws SQLException {
    if (marker == null && markerRequired) {
      throw new SQLException(
          "Result with row_count=%d has no end marker".formatted(rowCount), DATA_CORRUPTED);
    }
    if (marker != null && (marker.rowCount() != rowCount || marker.checksum() != checksum)) {
      throw new SQLException(
          "End marker has row_count=%d checksum=%016x, but the rows have row_count=%d checksum=%016x"
              .formatted(marker.rowCount(), marker.checksum(), rowCount, checksum),
          DATA_CORRUPTED);
    }
    byte[] rows = null;
    if (retainsRows) {
      rows = new byte[rowOffset];
      buffer.get(0, rows);
    }
    return new QueryResult(columnCount, rowCount, checksum, orderedDigest, marker != null, rows);
  }
}
