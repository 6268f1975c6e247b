package io.sluice.storage.source;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a writer whose statistics a row of one table has contradicted. It reaches a
 * coordinator as the prefix of an error message.
 *
 * @param tableHash of the table's location
 */
public record StatisticsContradiction(long tableHash, long writerHash) {
  private static final String MESSAGE_PREFIX =
      "wrong Parquet statistics for table_hash=%s, writer_hash=%s: ";
  private static final String HASH_GROUP = "([0-9a-f]{1,16})";
  private static final Pattern MESSAGE_PATTERN =
      Pattern.compile(MESSAGE_PREFIX.formatted(HASH_GROUP, HASH_GROUP));

  public static long hashTable(String location) {
    return VectorHasher.hashValue(Value.fromText(location));
  }

  /** Returns the contradiction that {@code error} reports, or null. */
  public static @Nullable StatisticsContradiction parseError(QueryException error) {
    Matcher matcher = MESSAGE_PATTERN.matcher(error.getMessage());
    return error.getSqlState() == SqlState.INDEX_CORRUPTED && matcher.lookingAt()
        ? new StatisticsContradiction(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            HexFormat.fromHexDigitsToLong(matcher.group(2)))
        : null;
  }

  QueryException createError(String reason) {
    return new QueryException(
        SqlState.INDEX_CORRUPTED,
        MESSAGE_PREFIX.formatted(Long.toHexString(tableHash), Long.toHexString(writerHash))
            + reason);
  }
}
