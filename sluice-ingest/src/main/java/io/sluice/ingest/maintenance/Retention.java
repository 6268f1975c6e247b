package io.sluice.ingest.maintenance;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.time.Dates;
import io.sluice.ingest.table.TableColumn;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.ingest.table.TableFormat;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.jspecify.annotations.Nullable;

/**
 * Tells which rows have expired at one time. A row without a time never does, and one with a date
 * does when the whole day has.
 *
 * @param dayCount the table's retention, or 0 for none
 */
record Retention(TableDefinition table, long dayCount, long cutoffMicros) {
  static Retention findRetention(TableMetadata metadata, TableDefinition table, Instant now) {
    long dayCount = table.timeIndex() < 0 ? 0 : TableFormat.getRetentionDays(metadata);
    return new Retention(
        table,
        dayCount,
        dayCount == 0
            ? Long.MIN_VALUE
            : now.getEpochSecond() * Dates.MICROS_PER_SECOND - dayCount * Dates.MICROS_PER_DAY);
  }

  boolean isExpired(long micros) {
    return micros < cutoffMicros;
  }

  boolean isExpired(FlatVector[] columns, int row) {
    return dayCount > 0
        && !columns[table.timeIndex()].isNull(row)
        && isExpired(convertTime(((Int64Vector) columns[table.timeIndex()]).getLong(row)));
  }

  /** Returns the time among a file's lower or upper {@code bounds}, if it has one. */
  @Nullable Long findBound(@Nullable Map<Integer, ByteBuffer> bounds) {
    if (table.timeIndex() < 0
        || bounds == null
        || !(bounds.get(getColumn().field().fieldId()) instanceof ByteBuffer bound)) {
      return null;
    }
    Number value = Conversions.fromByteBuffer(getColumn().field().type(), bound);
    return convertTime(value.longValue());
  }

  /** Returns whether a file with bounds is known to have a time in each row. */
  boolean hasNoNulls(DataFile file) {
    return file.nullValueCounts() != null
        && file.nullValueCounts().getOrDefault(getColumn().field().fieldId(), -1L) == 0;
  }

  private TableColumn getColumn() {
    return table.columns().get(table.timeIndex());
  }

  private long convertTime(long value) {
    return getColumn().type().kind() == TypeKind.DATE
        ? (Math.clamp(value, Dates.MIN_DAY, Dates.MAX_DAY) + 1) * Dates.MICROS_PER_DAY - 1
        : Math.min(value, Dates.MAX_TIMESTAMP);
  }
}
