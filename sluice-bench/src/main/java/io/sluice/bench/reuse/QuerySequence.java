package io.sluice.bench.reuse;

import java.time.LocalDateTime;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A random aggregation of {@link ChangingTables} over a window that slides. */
final class QuerySequence {
  /** An innermost choice among alternatives, {@code {a|b}}. */
  private static final Pattern CHOICE = Pattern.compile("\\{([^{}]*)}");

  /** A choice {@code [a;b]} is made again for each query, so that one plan sees several values. */
  private static final Pattern QUERY_CHOICE = Pattern.compile("\\[([^]]*)]");

  private static final String KEY =
      """
      {kind|page|f.member_id|amount % [5;7]|coalesce(kind, '[none;kind-1]')|amount > [0;500]\
      |time < '<middle>'|date_trunc('{hour|day|week}', time)|(time AT TIME ZONE 'UTC')::date|upper(kind)|round(price / 100)\
      |date_trunc('day', time AT TIME ZONE 'UTC' AT TIME ZONE '[Asia/Kathmandu;Europe/Berlin]')}\
      """;

  private static final String CALL =
      """
      {count(*)|count(kind)|{sum|avg|min|max|stddev}({amount|score|price})|{min|max}({page|time})\
      |count(DISTINCT {f.member_id|page|kind|amount|price})|sum(DISTINCT amount)|bool_or(amount > 890)\
      |approx_count_distinct(page)|corr(amount, score)|bit_xor(amount)|any_value(kind)|sum(amount * [2;3])\
      |max(time - TIMESTAMP '<start>')|avg(time - TIMESTAMP '2026-01-01')|max_by(page, score)}\
      {||| FILTER (WHERE amount > [100;200])| FILTER (WHERE kind = 'kind-[1;2]')\
      | FILTER (WHERE time {<|>=} '<middle>'{|::timestamptz})}\
      """;

  private static final String MEMBERS =
      "(SELECT * FROM members WHERE tenant_id = [<tenant>;<tenant>;<tenant>;9]) m";

  private static final String CONDITION =
      """
      WHERE {f.tenant_id = <tenant>|f.tenant_id = <tenant>|f.tenant_id IN (<tenant>, 3)|true}
      AND {time {>|>=} '<start>' AND time {<|<=} '<end>'|time BETWEEN '<start>' AND '<end>'|time >= '<start>'\
      |time >= '<start>Z'::timestamptz AND time < '<end>'::timestamptz}
      {|||AND amount < [300;600]|AND page LIKE '%[1;2]%'|AND kind IS NOT NULL|AND time <> '<start>'\
      |AND extract(hour FROM time) < [6;18]|AND f.member_id {|NOT }IN (SELECT member_id FROM <members> WHERE plan = 'plan-[1;2]')}\
      """;

  private static final String OUTER_CALL =
      """
      {sum|avg|count}({total|row_count}){| FILTER (WHERE total > [0;900])}
      FROM (SELECT count(*) AS row_count, {sum|max}({amount|price}) AS total, min(kind) AS kind
            FROM facts f <condition> GROUP BY page) a{| WHERE row_count > [1;9]}\
      """;

  private static final String STATEMENT =
      """
      {SELECT <calls> FROM facts f <condition>\
      |SELECT <key>, <calls> FROM facts f <condition> GROUP BY 1{| ORDER BY 2 DESC LIMIT [3;20]}\
      |SELECT <key>, <key>, <calls> FROM facts f <condition> GROUP BY {1, 2|ROLLUP (1, 2)}\
      |SELECT kind, <calls> FROM facts f <condition> AND kind NOT LIKE '%[1;2;3]' GROUP BY 1\
      |SELECT DISTINCT <key> FROM facts f <condition>{| ORDER BY 1 DESC LIMIT 5}\
      |SELECT plan, <key>, <calls> FROM facts f {|LEFT |FULL }JOIN <members> ON m.member_id = f.member_id <condition> GROUP BY 1, 2\
      |SELECT {page|f.member_id}, {count(*)|sum(amount)|max(time)}, <call> FROM facts f <condition> GROUP BY 1{| HAVING count(*) > 9}{| ORDER BY 2 DESC LIMIT 9}\
      |SELECT plan, count(*), sum(amount) FROM (SELECT * FROM accounts WHERE tenant_id = <tenant>) a JOIN facts f USING (member_id)\
       <condition> AND page = 'page-[0;1]' AND kind = 'kind-1' AND amount % 2 = 0 GROUP BY 1\
      |SELECT count(*), <outer>|SELECT {row_count % [3;50]|kind}, count(*), <outer> GROUP BY 1\
      |SELECT plan, a.* FROM (SELECT member_id, <call> AS value FROM facts f <condition> GROUP BY 1) a\
       JOIN <members> USING (member_id) WHERE plan = 'plan-[1;2]'}\
      """;

  private final RandomGenerator random;
  private final String template;
  private final int lengthMinutes;
  private final int stepMinutes;
  private LocalDateTime startTime;

  QuerySequence(RandomGenerator random) {
    this.random = random;
    template =
        resolveChoices(
            STATEMENT
                .replace("<outer>", OUTER_CALL)
                .replace("<calls>", "<call>{|, <call>}{|, <call>}")
                .replace("<call>", CALL)
                .replace("<key>", KEY)
                .replace("<condition>", CONDITION)
                .replace("<members>", MEMBERS),
            CHOICE,
            "[|]");
    lengthMinutes = random.nextInt(2 * 1440, ChangingTables.DAY_COUNT * 1440);
    stepMinutes = 1 << random.nextInt(11);
    startTime = LocalDateTime.of(2026, 2, 27, 0, 0).plusMinutes(random.nextInt(20 * 1440));
  }

  /**
   * Returns an equivalent of {@code sql} with a range predicate that prevents cached join tables.
   */
  static String preventCachedTables(String sql) {
    return sql.replaceAll("FROM (members|accounts) WHERE", "$0 write_id > 0 AND");
  }

  /** Slides the window, and returns the query over it. */
  String createNextQuery() {
    startTime = startTime.plusMinutes(stepMinutes);
    return resolveChoices(template, QUERY_CHOICE, ";")
        .replace("<tenant>", random.nextInt(4) == 0 ? "2" : "1")
        .replace("<start>", startTime.toString())
        .replace("<middle>", startTime.plusMinutes(lengthMinutes / 2).toString())
        .replace("<end>", startTime.plusMinutes(lengthMinutes).toString());
  }

  private String resolveChoices(String text, Pattern choice, String separator) {
    String resolved =
        choice
            .matcher(text)
            .replaceAll(match -> {
              String[] alternatives = match.group(1).split(separator, -1);
              return Matcher.quoteReplacement(alternatives[random.nextInt(alternatives.length)]);
            });
    return resolved.equals(text) ? text : resolveChoices(resolved, choice, separator);
  }
}
