package io.sluice.bench.result;

import java.sql.SQLWarning;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The row count and checksum that Sluice sends after the last row of a complete result. */
public record EndMarker(long rowCount, long checksum) {
  private static final Pattern NOTICE =
      Pattern.compile("end of result: query_id=\\S+ row_count=(\\d+) checksum=([0-9a-f]{16})");

  /** Returns the marker among a chain of PostgreSQL notices, or null if there is none. */
  public static @Nullable EndMarker findInNotices(@Nullable SQLWarning notices) {
    for (SQLWarning notice = notices; notice != null; notice = notice.getNextWarning()) {
      Matcher matcher = NOTICE.matcher(String.valueOf(notice.getMessage()));
      if (matcher.find()) {
        return new EndMarker(
            Long.parseLong(matcher.group(1)), HexFormat.fromHexDigitsToLong(matcher.group(2)));
      }
    }
    return null;
  }
}
