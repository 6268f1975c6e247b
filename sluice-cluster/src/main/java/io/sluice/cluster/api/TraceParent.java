package io.sluice.cluster.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code traceparent} of W3C Trace Context, by which a client links a query to its trace. */
public final class TraceParent {
  public static final String SETTING = "sluice.traceparent";

  private static final String SYNTAX = "[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}";
  private static final String COMMENT_KEY = "traceparent='";
  private static final Pattern VALUE = Pattern.compile(SYNTAX);
  private static final Pattern COMMENT_FIELD =
      Pattern.compile("(?:/\\*\\s?|,)" + COMMENT_KEY + "(" + SYNTAX + ")'");

  private TraceParent() {}

  public static boolean isValid(String text) {
    return VALUE.matcher(text).matches();
  }

  /** Returns the value in a comment of sqlcommenter's format, or else the session's, or null. */
  public static @Nullable String findValue(SessionState session, String sql) {
    if (sql.contains(COMMENT_KEY)) {
      Matcher field = COMMENT_FIELD.matcher(sql);
      if (field.find()) {
        return field.group(1);
      }
    }
    String value = session.settings().getOrDefault(SETTING, "");
    return value.isEmpty() ? null : value;
  }
}
