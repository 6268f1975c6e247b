package io.sluice.cluster.api;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects and orders queries. An empty string matches every query.
 *
 * @param queryId selects one query, which is then reported with its stages
 * @param state a state, or {@code active} for queued and running queries
 * @param text a part of the statement, error, query id or user name, in any case and spacing
 */
public record QueryFilter(
    String queryId,
    String state,
    String tenant,
    String text,
    long minElapsedMillis,
    Order order,
    int limit) {
  public static final QueryFilter ALL =
      new QueryFilter("", "", "", "", 0, Order.RECENT, Integer.MAX_VALUE);

  private static final Pattern WHITESPACE = Pattern.compile("\\s++");

  /** Which queries come first. */
  public enum Order {
    /** Active queries from the oldest, then the others from the last to end. */
    RECENT,
    ELAPSED,
    CPU
  }

  public static QueryFilter matchId(String queryId) {
    return new QueryFilter(queryId, "", "", "", 0, Order.RECENT, queryId.isEmpty() ? 0 : 1);
  }

  /** Returns the first {@code limit} matches among {@code queries}. */
  public List<QuerySnapshot> selectQueries(Stream<QuerySnapshot> queries) {
    String words =
        WHITESPACE
            .splitAsStream(text.strip())
            .map(Pattern::quote)
            .collect(Collectors.joining(WHITESPACE.pattern()));
    Predicate<String> containsText =
        Pattern.compile(words, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE).asPredicate();
    return queries
        .filter(query -> queryId.isEmpty() || queryId.equalsIgnoreCase(query.queryId()))
        .filter(query ->
            state.isEmpty()
                || state.equals(query.state())
                || (state.equals("active") && query.endTime() == null))
        .filter(query -> tenant.isEmpty() || tenant.equals(query.tenant()))
        .filter(query -> query.elapsedMillis() >= minElapsedMillis)
        .filter(query ->
            text.isEmpty()
                || Stream.of(
                        query.queryId(),
                        query.user(),
                        query.sql(),
                        query.sqlstate(),
                        query.errorMessage())
                    .filter(Objects::nonNull)
                    .anyMatch(containsText))
        .sorted(createComparator())
        .limit(limit)
        .toList();
  }

  private Comparator<QuerySnapshot> createComparator() {
    return switch (order) {
      case RECENT ->
          Comparator.comparing(
                  (QuerySnapshot query) -> Objects.requireNonNullElse(query.endTime(), Instant.MAX))
              .reversed()
              .thenComparing(QuerySnapshot::startTime);
      case ELAPSED -> Comparator.comparingDouble(QuerySnapshot::elapsedMillis).reversed();
      case CPU -> Comparator.comparingDouble(QuerySnapshot::cpuMillis).reversed();
    };
  }
}
