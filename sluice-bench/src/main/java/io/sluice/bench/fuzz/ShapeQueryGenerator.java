package io.sluice.bench.fuzz;

import static io.sluice.bench.fuzz.LargeQueryGenerator.createSelect;

import io.sluice.bench.fuzz.LargeQueryGenerator.Relation;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates queries over the table of {@link FuzzData#writeLargeTable}, each in a shape that
 * selects one rewrite or specialized path.
 */
final class ShapeQueryGenerator {
  /** By the name of a rewrite, the text that only it adds to the plans of these queries. */
  static final Map<String, String> PLAN_MARKERS =
      Map.of(
          "row_list",
          "row.in",
          "as_of_join",
          "Union",
          "rolling_aggregate",
          "bit_xor",
          "rolling_error_check",
          "is_null(try(",
          "page_before_subquery",
          "check.offset(",
          "mixed_scale_sum",
          "round(",
          "interval_aggregate",
          "calls=[row_number(), lead(");

  private final RandomChoices random;

  private ShapeQueryGenerator(RandomChoices random) {
    this.random = random;
  }

  /** Consecutive seeds cycle through the shapes. */
  static FuzzQuery generateQuery(Grammar grammar, long seed) {
    ShapeQueryGenerator generator = new ShapeQueryGenerator(new RandomChoices(grammar, seed));
    List<Supplier<Relation>> shapes =
        List.of(
            generator::generateRowList,
            generator::generateAsOfJoin,
            generator::generateRollingAggregate,
            generator::generateDimensionJoin,
            generator::generateOpenPeriods,
            generator::generateSearch,
            generator::generateDictionaryExpression,
            generator::generateIntegerExpression,
            generator::generateSparseStrings,
            generator::generateTimeSeries,
            generator::generateTimeExtrema,
            generator::generateIntervalAggregate,
            generator::generateWindowSum,
            generator::generatePage,
            generator::generateLookup,
            generator::generateLookupJoin,
            generator::generateNamedTotals,
            generator::generateMixedScales,
            generator::generateWindowOffsets,
            generator::generateGroupingSets,
            generator::generateDateLabels);
    return LargeQueryGenerator.createDigest(shapes.get(Math.floorMod(seed, shapes.size())).get());
  }

  private Relation generateRowList() {
    String items =
        Stream.generate(() ->
                "(%d, %s, %s)"
                    .formatted(
                        random.drawInteger(0, 7),
                        random.chooseText("'us'", "'de'", "''"),
                        random.drawInteger(0, 3)))
            .limit(random.drawInteger(10, 60))
            .collect(Collectors.joining(", "));
    // In DuckDB a NULL field compares as a value, which only a test for TRUE hides.
    return createSelect(
        List.of(
            "((kind, country, bucket %% 4) IN (%s)) IS TRUE".formatted(items),
            "count(*)",
            "sum(id)"),
        "FROM events WHERE %s GROUP BY 1".formatted(generateFilter()));
  }

  private Relation generateAsOfJoin() {
    boolean isEarlier = random.drawChance(60);
    String value = random.chooseText("event_time", "bucket", "amount");
    String key = random.chooseText("user_id", "bucket % 300");
    String input =
        "(SELECT id, %s AS k, %s AS v FROM events WHERE tenant_id = 1 AND id < %d)"
            .formatted(key, value, random.drawLiteral(8_000, 20_000));
    return new Relation(
        "SELECT DISTINCT ON (a.id) a.id AS c0, b.id AS c1 FROM %s a %s JOIN %s b ON b.k = a.k AND b.v %s a.v ORDER BY a.id, b.v %s NULLS LAST, b.id"
            .formatted(
                input,
                random.chooseText("", "LEFT"),
                input,
                (isEarlier ? "<" : ">") + random.chooseText("", "="),
                isEarlier ? "DESC" : "ASC"),
        2);
  }

  /** The sums of {@code volume} exceed 64 bits. */
  private Relation generateRollingAggregate() {
    String value =
        random.chooseText("bucket", "(device).width", "extract(day FROM event_time)::integer");
    String condition =
        "v %s d - %d AND v %s d"
            .formatted(
                random.chooseText(">", ">="),
                random.drawLiteral(1, 12),
                random.chooseText("<", "<="));
    List<String> keys =
        random.chooseItem(List.of(List.of("d"), List.of("d % 5"), List.of("d", "country")));
    Stream<String> calls =
        Stream.generate(() ->
                random.chooseText(
                    "count(DISTINCT visitor_id)",
                    "count(DISTINCT country)",
                    "count(DISTINCT user_id) FILTER (WHERE v > d - 2)",
                    "sum(volume)",
                    "count(amount)",
                    "max(event_time)"))
            .limit(random.drawInteger(1, 3));
    return createSelect(
        Stream.concat(keys.stream(), calls).toList(),
        "FROM generate_series(-3, %d) p (d) %s JOIN (SELECT *, %s AS v FROM events WHERE %s) f ON %s GROUP BY %s"
            .formatted(
                random.drawLiteral(5, 90),
                random.chooseText("", "LEFT"),
                value,
                generateFilter(),
                condition,
                keys.size() == 1 ? "1" : "1, 2"));
  }

  private Relation generateIntervalAggregate() {
    return createSelect(
        List.of(
            random.chooseText("d", "d / 3"),
            "country",
            "count(id)",
            random.chooseText("sum(volume)", "max(amount)")),
        "FROM generate_series(-2, %d) p (d) %s JOIN (SELECT *, (device).width AS low, bucket %% 70 AS high FROM events WHERE %s) f ON low %s d + %d AND %s GROUP BY 1, 2"
            .formatted(
                random.drawLiteral(5, 80),
                random.chooseText("", "LEFT"),
                generateFilter(),
                random.chooseText("<", "<="),
                random.drawLiteral(0, 3),
                random.chooseText(
                    "high > d", "(high IS NULL OR high >= d)", "coalesce(high, 30) > d")));
  }

  /** The sums of {@code volume} outgrow 64 bits. */
  private Relation generateDateLabels() {
    String field = "extract(%s FROM event_time)::integer";
    String label =
        "%s::text || '/' || %s"
            .formatted(
                field.formatted(random.chooseText("year", "quarter", "month", "week", "isodow")),
                random.chooseText(
                    "lpad(%s::text, 3, '0')"
                        .formatted(field.formatted(random.chooseText("day", "doy", "hour"))),
                    "date_trunc('%s', event_time)::timestamp::text"
                        .formatted(random.chooseText("week", "day", "hour")),
                    "event_time::date::text"));
    return createSelect(
        List.of(label, "count(*)", "sum(id)"),
        "FROM events WHERE %s GROUP BY 1".formatted(generateFilter()));
  }

  private Relation generateWindowSum() {
    return createSelect(
        List.of(
            "id",
            "%s(%s) OVER (PARTITION BY %s ORDER BY %s)"
                .formatted(
                    random.chooseText("sum", "sum", "count"),
                    random.chooseText("volume", "amount", "bucket"),
                    random.chooseText("kind", "user_id", "session_id"),
                    random.chooseText(
                        "event_time",
                        "bucket NULLS LAST",
                        "id ROWS BETWEEN 6 PRECEDING AND 2 PRECEDING",
                        "id ROWS BETWEEN 3000 PRECEDING AND 9 FOLLOWING",
                        "id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING"))),
        "FROM events WHERE " + generateFilter());
  }

  private Relation generateWindowOffsets() {
    String window =
        "OVER (PARTITION BY %s ORDER BY %s, id)"
            .formatted(
                random.chooseText(
                    "visitor_id", "bucket", "country, kind", "span_id", "url", "volume"),
                random.chooseText(
                    "event_time",
                    "amount DESC NULLS LAST",
                    "volume",
                    "score",
                    "kind DESC, visitor_id NULLS FIRST"));
    return createSelect(
        List.of(
            "id",
            "row_number() " + window,
            "lag(%s) %s".formatted(random.chooseText("id", "country"), window)),
        "FROM events WHERE " + generateFilter());
  }

  /** A page of rows, each with a value of other rows. The last join repeats rows. */
  private Relation generatePage() {
    String key = random.chooseText("session_id", "visitor_id", "url", "bucket");
    String source =
        "FROM events o WHERE o.tenant_id = e.tenant_id AND o.%s = e.%s".formatted(key, key);
    String groups = "(SELECT %s AS k, %s AS v FROM events WHERE tenant_id = 1 GROUP BY %s)";
    List<String> valueAndJoin =
        random.chooseItem(
            List.of(
                List.of("(SELECT count(*) %s)".formatted(source), ""),
                List.of("(SELECT max(o.amount) %s AND o.kind = 2)".formatted(source), ""),
                List.of("(SELECT o.id %s ORDER BY o.score, o.id LIMIT 1)".formatted(source), ""),
                List.of(
                    "EXISTS (SELECT 1 %s GROUP BY o.kind HAVING count(*) > 1)".formatted(source),
                    ""),
                List.of(
                    "v",
                    "LEFT JOIN %s g ON k = %s"
                        .formatted(groups.formatted(key, "sum(volume)", "1"), key)),
                List.of(
                    "k",
                    "LEFT JOIN %s g ON k = %s"
                        .formatted(groups.formatted(key, "kind % 3", "1, 2"), key))));
    return createSelect(
        List.of(
            random.chooseText("event_time", "amount", "bucket", "request"),
            valueAndJoin.getFirst(),
            "id"),
        "FROM events e %s WHERE %s ORDER BY 1 %s NULLS LAST, 3 LIMIT %d OFFSET %d"
            .formatted(
                valueAndJoin.getLast(),
                generateFilter(),
                random.chooseText("ASC", "DESC"),
                1 << random.drawInteger(0, 9),
                random.drawInteger(0, 2) * 70));
  }

  private Relation generateGroupingSets() {
    return createSelect(
        List.of(
            "kind",
            "country",
            "grouping(kind, country)",
            random.chooseText("count(*)", "count(DISTINCT visitor_id)"),
            "sum(amount)"),
        "FROM events WHERE %s%s GROUP BY %s"
            .formatted(
                generateFilter(),
                random.chooseText("", "", " AND bucket < 0"),
                random.chooseText(
                    "ROLLUP (kind, country)",
                    "CUBE (kind, country)",
                    "GROUPING SETS (kind, country, (), kind, ())")));
  }

  private Relation generateLookup() {
    String values =
        Stream.generate(
                () -> Integer.toString(random.drawLiteral(0, 1 << random.drawInteger(8, 20))))
            .limit(1L << random.drawInteger(0, 4))
            .collect(Collectors.joining(", "));
    return createSelect(
        List.of("id", "request"),
        "FROM events WHERE %s AND %s IN (%s)"
            .formatted(
                random.chooseText("tenant_id = 1", "true", generateFilter()),
                random.chooseText("amount", "volume"),
                values));
  }

  private Relation generateLookupJoin() {
    String key =
        random.chooseText("visitor_id", "session_id", "span_id", "request", "url", "amount");
    return createSelect(
        List.of("id", "k"),
        "FROM events JOIN (SELECT %s AS k FROM events WHERE %s ORDER BY id DESC LIMIT %d) f ON k = %s WHERE %s"
            .formatted(
                key,
                generateFilter(),
                1 << random.drawInteger(0, 8),
                key,
                random.chooseText("tenant_id = 1", "true")));
  }

  /** The dimension's keys are unique, repeated or NULL. */
  private Relation generateNamedTotals() {
    boolean isUnique = random.drawChance(60);
    String key = isUnique ? "session_id" : random.chooseText("session_id", "visitor_id", "bucket");
    String joinType = random.chooseText("", "LEFT", "LEFT", "RIGHT");
    String totals =
        "(SELECT %s AS k, count(*) AS n, sum(volume) AS s FROM events WHERE %s GROUP BY 1) t"
            .formatted(key, generateFilter());
    int stride = isUnique ? 60 : random.chooseItem(List.of(3, 6007, 50_021));
    String dimension =
        "(SELECT %s AS k, %s AS label FROM events WHERE tenant_id = 1 AND id %% %d = 0) d"
            .formatted(key, random.chooseText("request", "country", "url"), stride);
    return createSelect(
        List.of(
            joinType.equals("LEFT") == random.drawChance(80) ? "t.k" : "d.k",
            "label",
            "sum(n)",
            random.chooseText("max(s)", "count(*)")),
        "FROM %s %s JOIN %s ON t.k = d.k GROUP BY 1, 2%s"
            .formatted(
                totals,
                joinType,
                dimension,
                random.chooseText(
                    "", " ORDER BY 3 DESC NULLS LAST, 1 NULLS LAST, 2 NULLS LAST LIMIT 30")));
  }

  /** DuckDB has one scale for all rows, so the results are compared at a fixed one. */
  private Relation generateMixedScales() {
    String number =
        random.chooseText(
            "kind * (1 - coalesce(amount, 0))",
            "greatest(amount - 5000, 0) * 0.25",
            "CASE WHEN kind = 1 THEN -amount WHEN kind < 4 THEN amount * 1.5 ELSE 2 END",
            "least(coalesce(amount, bucket), 700.125) + kind");
    return createSelect(
        List.of(
            "bucket",
            "%s(%s)::decimal(30, 4)".formatted(random.chooseText("sum", "sum", "max"), number)),
        "FROM events WHERE %s GROUP BY 1".formatted(generateFilter()));
  }

  /** The dimension has no range predicate, so its table is cached. */
  private Relation generateDimensionJoin() {
    String key = random.chooseText("user_id", "visitor_id", "url", "bucket");
    return createSelect(
        List.of("label", "count(*)", "sum(volume)"),
        "FROM events %s JOIN (SELECT %s AS k, %s AS label FROM events WHERE tenant_id = %d AND kind = %d AND id %% 4 = 0) d ON k = %s WHERE %s GROUP BY 1"
            .formatted(
                random.chooseText("", "LEFT"),
                key,
                random.chooseText("country", "amount", "request"),
                random.drawLiteral(2, 6),
                random.drawLiteral(0, 6),
                key,
                generateFilter()));
  }

  private Relation generateOpenPeriods() {
    String periods =
        "(SELECT d, d %% 7 AS k, nullif(d, %d) * 30000 AS low, nullif(d, %d) * 30000 + %d AS high FROM generate_series(0, 34) s (d)) p"
            .formatted(
                random.drawLiteral(0, 9),
                random.drawLiteral(20, 34),
                30_000 * random.drawLiteral(1, 7));
    return createSelect(
        List.of("d", "count(*)", "sum(amount)"),
        "FROM (SELECT *, %s AS v FROM events) e %s JOIN %s ON %s(%s IS NULL OR v %s low) AND (high > v OR %s IS NULL) WHERE %s GROUP BY 1"
            .formatted(
                random.chooseText("id", "id + 0 * bucket"),
                random.chooseText("", "LEFT"),
                periods,
                random.chooseText("", "k = kind AND "),
                random.chooseText("low", "low", "v"),
                random.chooseText(">", ">="),
                random.chooseText("high", "high", "v"),
                generateFilter()));
  }

  private Relation generateSearch() {
    String tests =
        Stream.generate(() ->
                random.chooseText(
                    "request LIKE '%${digits}%'",
                    "request ILIKE '%${DIGITS}%'",
                    "upper(request) LIKE '%${DIGITS}'",
                    "request LIKE 'request-${digits}_%'",
                    "request LIKE '%#-${digits}%' ESCAPE '#'"))
            .limit(random.drawInteger(1, 3))
            .collect(Collectors.joining(random.chooseText(" AND ", " OR ", " OR ")));
    String digits = Integer.toHexString(random.drawLiteral(0, 1 << random.drawInteger(3, 14)));
    return createSelect(
        List.of("id", "request"),
        "FROM events WHERE %s AND (%s)"
            .formatted(
                generateFilter(),
                tests
                    .replace("${digits}", digits)
                    .replace("${DIGITS}", digits.toUpperCase(Locale.ROOT))));
  }

  /** The last expression fails for entries that the filter excludes. */
  private Relation generateDictionaryExpression() {
    return generateGroups(
        () ->
            random.chooseText(
                "upper(country)",
                "coalesce(country, 'us')",
                "coalesce(country, 'none')",
                "substr(url, 21, 2)",
                "length(country)",
                "nullif(substr((device).name, 1, 7), 'device1')",
                "substr((device).name, 7)::bigint",
                "substr(user_id::text, 1, 2)",
                "12 % length(country)"),
        " AND country IS DISTINCT FROM ''");
  }

  private Relation generateIntegerExpression() {
    return generateGroups(
        () ->
            random.chooseText(
                "floor(bucket / 60.0)::bigint",
                "floor(ln(bucket))::integer",
                "(bucket - 900)::text",
                "floor(sqrt((device).width))::integer",
                "CASE WHEN bucket < 100 THEN 'low' WHEN bucket < 900 THEN 'middle' ELSE 'high' END",
                "coalesce((6000 % bucket)::text, 'none')"),
        " AND bucket IS DISTINCT FROM 0");
  }

  private Relation generateGroups(Supplier<String> expressions, String condition) {
    return createSelect(
        List.of(
            expressions.get(),
            "count(*)",
            random.chooseText(
                    "count(DISTINCT ", "max(", "percentile_disc(0.3) WITHIN GROUP (ORDER BY ")
                + expressions.get()
                + ")"),
        "FROM events WHERE %s%s GROUP BY 1".formatted(generateFilter(), condition));
  }

  /** Few of the scanned strings reach the result. */
  private Relation generateSparseStrings() {
    return random.drawChance(50)
        ? createSelect(
            List.of("amount", "id", "request"),
            "FROM events WHERE %s ORDER BY 1 DESC NULLS LAST, 2 LIMIT %d"
                .formatted(generateFilter(), 1 << random.drawInteger(0, 14)))
        : new Relation(
            "SELECT DISTINCT ON (bucket) bucket AS c0, request AS c1 FROM events WHERE %s ORDER BY bucket, score, id"
                .formatted(generateFilter()),
            2);
  }

  private Relation generateTimeSeries() {
    return createSelect(
        List.of(
            random.chooseText("country", "bucket", "user_id", "visitor_id"),
            random.chooseText("event_time::date", "date_trunc('hour', event_time)"),
            "min(event_time)",
            "max(event_time)",
            random.chooseText(
                "count(*)",
                "count(DISTINCT session_id)",
                "percentile_disc(0.5) WITHIN GROUP (ORDER BY country)")),
        "FROM events WHERE %s GROUP BY 1, 2".formatted(generateFilter()));
  }

  private Relation generateTimeExtrema() {
    return createSelect(
        List.of("event_time::date", "min(event_time)", "max(event_time)", "min(id)", "sum(id)"),
        "FROM events WHERE %s GROUP BY 1".formatted(generateFilter()));
  }

  private String generateFilter() {
    int firstDay = random.drawLiteral(1, 24);
    return "%s AND event_time >= '2026-01-%02d 07:00' AND event_time < '2026-01-%02d'%s"
        .formatted(
            random.chooseText("tenant_id = 1", "tenant_id = 1", "tenant_id = 1", "true"),
            firstDay,
            firstDay + random.drawLiteral(1, 7),
            random.chooseText("", "", " AND kind < 3", " AND score > 750"));
  }
}
