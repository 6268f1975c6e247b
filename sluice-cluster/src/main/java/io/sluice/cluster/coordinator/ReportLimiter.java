package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.BackendSnapshot;
import io.sluice.cluster.api.CoordinatorReport;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Fits a coordinator's report into a size, by shortening its longest statements and errors. */
final class ReportLimiter {
  private static final String TRUNCATION_MARKER = "... [truncated]";

  /** The encoded size of a query or a connection without those texts. */
  private static final int ROW_BYTES = 1024;

  /** A text of this size is never shortened. */
  private static final int MIN_TEXT_BYTES = 256;

  /** JSON writes a control character, and at worst a surrogate, as an escape sequence. */
  private static final int ESCAPE_BYTES = 6;

  private ReportLimiter() {}

  static CoordinatorReport shortenTexts(CoordinatorReport report, long maxBytes) {
    int[] textSizes =
        Stream.concat(
                report.queries().stream()
                    .flatMap(query -> Stream.of(query.sql(), query.errorMessage())),
                report.backends().stream().map(BackendSnapshot::sql))
            .filter(Objects::nonNull)
            .mapToInt(text -> text.chars().map(ReportLimiter::measureCharacter).sum())
            .sorted()
            .toArray();
    long remainingBytes =
        maxBytes - (long) ROW_BYTES * (report.queries().size() + report.backends().size());
    for (int index = 0; index < textSizes.length; index++) {
      long shareBytes = Math.max(MIN_TEXT_BYTES, remainingBytes / (textSizes.length - index));
      if (textSizes[index] > shareBytes) {
        return mapTexts(report, text -> shortenText(text, shareBytes));
      }
      remainingBytes -= textSizes[index];
    }
    return report;
  }

  private static CoordinatorReport mapTexts(
      CoordinatorReport report, UnaryOperator<String> mapper) {
    return new CoordinatorReport(
        report.nodeId(),
        report.totals(),
        report.activeQueryCount(),
        report.queries().stream().map(query -> query.mapTexts(mapper)).toList(),
        report.tenants(),
        report.backends().stream()
            .map(backend -> backend.withSql(mapper.apply(backend.sql())))
            .toList());
  }

  private static String shortenText(String text, long maxBytes) {
    long byteCount = 0;
    for (int index = 0; index < text.length(); index++) {
      byteCount += measureCharacter(text.charAt(index));
      if (byteCount > maxBytes) {
        int end = Character.isLowSurrogate(text.charAt(index)) ? index - 1 : index;
        return text.substring(0, end) + TRUNCATION_MARKER;
      }
    }
    return text;
  }

  /** Returns the most bytes that {@code character} takes in JSON. */
  private static int measureCharacter(int character) {
    if (character < ' ' || Character.isSurrogate((char) character)) {
      return character == '\n' || character == '\t' ? 2 : ESCAPE_BYTES;
    }
    return character > 0x7F ? 3 : character == '"' || character == '\\' ? 2 : 1;
  }
}
