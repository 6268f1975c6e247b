package io.sluice.bench.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates a query over the table of {@link FuzzData#writeLargeTable}. Its operators hold up to a
 * million rows, and an outer aggregation reduces its result to a digest.
 */
final class LargeQueryGenerator {
  /** Its values have 3.2 kB, so only some operators get it. */
  private static final String WIDE_KEY = "trace";

  private static final List<String> UNIQUE_KEYS = List.of("request", "request", "span_id", "id");
  private static final List<String> INTEGERS =
      List.of("kind", "bucket", "user_id", "visitor_id", "session_id", "span_id", "(device).width");
  private static final List<String> TEXTS =
      List.of("request", "url", "country", "tags[1]", "(device).name", "upper(country)");
  private static final List<String> VALUES =
      Stream.of(
              INTEGERS,
              TEXTS,
              List.of(
                  "amount",
                  "tenant_id",
                  "id - id % 1000",
                  "date_trunc('hour', event_time)",
                  "date_trunc('week', event_time)",
                  "event_time::date",
                  "CASE WHEN kind > 2 THEN bucket ELSE -kind END",
                  "coalesce(bucket, kind) % 64"))
          .flatMap(List::stream)
          .toList();
  private static final List<String> CODED_KEYS =
      List.of(
          "kind",
          "bucket",
          "user_id",
          "visitor_id",
          "session_id",
          "url",
          "country",
          "upper(country)",
          "(device).width",
          "id % 30000",
          "event_time::date",
          "date_trunc('hour', event_time)");
  private static final List<String> CONDITIONS =
      List.of("kind < 3", "country = 'us'", "bucket IS NULL", "score > 700", "url LIKE '%a'");
  private static final int DIGEST_CHARACTER_COUNT = 3;

  /** The value {@code repeat(md5('0'), 100)} as a literal, which storage can test. */
  private static final String FIRST_TRACE = "cfcd208495d565ef66e7dff9f98764da".repeat(100);

  /** A SELECT whose columns are named {@code c0}, {@code c1} and so on. */
  record Relation(String sql, int columnCount) {}

  private final RandomChoices random;

  private LargeQueryGenerator(RandomChoices random) {
    this.random = random;
  }

  static FuzzQuery generateQuery(Grammar grammar, long seed) {
    return createDigest(
        new LargeQueryGenerator(new RandomChoices(grammar, seed)).generateRelation());
  }

  /** Generates an aggregation whose keys and calls qualify for the paths over codes. */
  static FuzzQuery generateCodedAggregation(Grammar grammar, long seed) {
    return createDigest(
        new LargeQueryGenerator(new RandomChoices(grammar, seed)).generateCodedGroups());
  }

  static FuzzQuery createDigest(Relation rows) {
    String text =
        IntStream.range(0, rows.columnCount())
            .mapToObj("coalesce(c%d::text, 'null')"::formatted)
            .collect(Collectors.joining(", ", "concat_ws('|', ", ")"));
    String sums =
        IntStream.rangeClosed(1, DIGEST_CHARACTER_COUNT)
            .mapToObj("sum(ascii(substr(digest, %d, 1)))"::formatted)
            .collect(Collectors.joining(", "));
    return new FuzzQuery(
        "SELECT count(*), %s FROM (SELECT md5(%s) AS digest FROM (%s) r) d"
            .formatted(sums, text, rows.sql()),
        List.of(),
        false,
        FuzzQuery.Reference.DUCKDB_OR_POSTGRES,
        "UTC");
  }

  private Relation generateRelation() {
    return switch (random.drawInteger(0, 13)) {
      case 0 -> generateWideGroups();
      case 1, 2 -> generateUniqueGroups();
      case 3, 9, 10 -> addWindow(generateUniqueGroups());
      case 4, 5 -> generateJoin();
      case 6, 7 -> generateWindows();
      case 8 -> generateSortOrSetOperation();
      default -> generateGroups();
    };
  }

  private Relation generateGroups() {
    List<String> keys = chooseValues(random.drawInteger(0, 3));
    String source = "events";
    if (random.drawChance(10)) {
      source = "events, unnest(tags) AS u (tag)";
      keys = Stream.concat(keys.stream(), Stream.of("tag")).toList();
    }
    String grouping = String.join(", ", keys);
    if (!keys.isEmpty() && random.drawChance(10)) {
      grouping = "ROLLUP (" + grouping + ")";
    }
    int callCount = random.drawChance(15) ? random.drawInteger(8, 24) : random.drawInteger(1, 4);
    return createSelect(
        Stream.concat(keys.stream(), Stream.generate(this::generateCall).limit(callCount)).toList(),
        "FROM %s WHERE %s%s"
            .formatted(source, generateFilter(), keys.isEmpty() ? "" : " GROUP BY " + grouping));
  }

  /** Both inputs have one tenant's dictionary, and the dimension lacks some of its codes. */
  private Relation generateDimensionGroups() {
    String key = random.chooseText("user_id", "session_id");
    String label = random.chooseText("country", "(device).name", "kind");
    return createSelect(
        List.of("label", generateCodedCall()),
        "FROM events %s JOIN (SELECT %s AS k, %s AS label FROM events WHERE tenant_id = 1 AND id %% 6 = 0 AND id < %d) d ON k = %s WHERE tenant_id = 1 GROUP BY 1"
            .formatted(
                random.chooseText("", "", "LEFT"),
                key,
                label,
                random.drawLiteral(1, 3) * (key.equals("user_id") ? 1_000 : 30_000),
                key));
  }

  /** A large table of extrema, with values that ascend or outgrow 32 bits. */
  private Relation generateFunnel() {
    List<String> columns = new ArrayList<>(List.of(random.chooseText("visitor_id", "url")));
    for (int count = random.drawInteger(1, 4); count > 0; count--) {
      columns.add(
          "%s(%s)%s"
              .formatted(
                  random.chooseText("min", "min", "max"),
                  random.chooseText("event_time", "id", "volume", "volume", "bucket"),
                  random.drawChance(60)
                      ? " FILTER (WHERE " + random.chooseItem(CONDITIONS) + ")"
                      : ""));
    }
    if (random.drawChance(30)) {
      columns.add("count(*)");
    }
    return createSelect(
        columns,
        "FROM events WHERE tenant_id = 1 AND id >= %d AND %s GROUP BY 1"
            .formatted(
                random.drawLiteral(0, 600_000),
                random.chooseText("true", "true", "kind < 5", "trace <> '" + FIRST_TRACE + "'")));
  }

  private Relation generateCodedGroups() {
    if (random.drawChance(10)) {
      return generateFunnel();
    }
    if (random.drawChance(10)) {
      return generateDimensionGroups();
    }
    List<String> keys =
        Stream.generate(() -> random.chooseItem(CODED_KEYS))
            .limit(random.chooseItem(List.of(0, 1, 1, 1, 2, 2, 3)))
            .distinct()
            .toList();
    Stream<String> calls = Stream.generate(this::generateCodedCall).limit(random.drawInteger(1, 5));
    Relation groups =
        createSelect(
            Stream.concat(keys.stream(), calls).toList(),
            "FROM events WHERE %s%s"
                .formatted(
                    generateFilter(),
                    keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys)));
    if (keys.size() == 1 && random.drawChance(20)) {
      return addWindow(groups);
    }
    if (keys.size() == 1 && random.drawChance(40)) {
      return new Relation(
          "%s ORDER BY %d %s NULLS LAST, 1 NULLS LAST LIMIT %d"
              .formatted(
                  groups.sql(),
                  random.drawInteger(1, groups.columnCount()),
                  random.chooseText("ASC", "DESC"),
                  1 << random.drawInteger(0, 8)),
          groups.columnCount());
    }
    return groups;
  }

  private String generateCodedCall() {
    String number =
        random.chooseText("kind", "bucket", "amount", "volume", "id", "-kind", "user_id");
    String filter =
        random.drawChance(25) ? " FILTER (WHERE " + random.chooseItem(CONDITIONS) + ")" : "";
    return random
        .chooseText(
            "count(*)",
            "count(*)${filter}",
            "count(${number})${filter}",
            "count(DISTINCT %s)${filter}"
                .formatted(random.chooseText("user_id", "visitor_id", "session_id")),
            "sum(${number})${filter}",
            "sum(${number})${filter}",
            "min(${number})${filter}",
            "max(${number})${filter}",
            "max(event_time)${filter}",
            "min(event_time)${filter}",
            "round(avg(bucket)${filter} * count(bucket)${filter})::bigint",
            "round(100 * sum(price)${filter})::bigint",
            "round(100 * min(price)${filter})::bigint",
            // DuckDB's sums of doubles are inexact. A negated column takes the general path.
            "(sum(price)${filter} = -sum(-price)${filter})",
            "round(sum(coalesce(amount, 0) * 3 - kind)${filter}, 2)",
            "round(sum(CASE WHEN %s THEN amount ELSE %d END)${filter}, 2)"
                .formatted(random.chooseItem(CONDITIONS), random.drawLiteral(0, 1)))
        .replace("${number}", number)
        .replace("${filter}", filter);
  }

  private Relation generateWideGroups() {
    String call =
        random.drawChance(60)
            ? "count(DISTINCT "
                + random.chooseText("user_id", "user_id", "country", "visitor_id")
                + ")"
            : generateCall();
    return createSelect(
        List.of(WIDE_KEY, call),
        "FROM events WHERE %s GROUP BY 1"
            .formatted(
                random.drawChance(60)
                    ? "tenant_id = 1 AND id < " + random.drawLiteral(100_000, 1_000_000)
                    : generateFilter()));
  }

  /** Calls without a cheap result give each batch of unique keys a table of its own. */
  private Relation generateUniqueGroups() {
    List<String> columns = new ArrayList<>(List.of(random.chooseItem(UNIQUE_KEYS)));
    String template =
        random.chooseText(
            "(stddev_pop(score + %d) > 0.3)",
            "percentile_disc(0.5) WITHIN GROUP (ORDER BY kind + %d)", "max(bucket + %d)");
    IntStream.range(0, random.drawInteger(1, 14))
        .forEach(index -> columns.add(template.formatted(index)));
    if (random.drawChance(60)) {
      columns.add("count(DISTINCT " + random.chooseItem(INTEGERS) + ")");
    }
    return createSelect(
        columns,
        "FROM events WHERE id < %d GROUP BY 1".formatted(random.drawLiteral(40_000, 130_000)));
  }

  /** The window's sort competes for memory with the aggregation, while that emits its groups. */
  private Relation addWindow(Relation groups) {
    return new Relation(
        "SELECT *, lag(repeat(c0::text, %d)) OVER (PARTITION BY c%d ORDER BY c0) AS c%d FROM (%s) g"
            .formatted(
                random.drawInteger(1, 50),
                random.drawChance(70) ? 0 : 1,
                groups.columnCount(),
                groups.sql()),
        groups.columnCount() + 1);
  }

  private Relation generateJoin() {
    String key = random.chooseText("request", "span_id", "session_id", "visitor_id", "url");
    String left = generateJoinInput(key);
    String right = generateJoinInput(key);
    String condition =
        "a.k = b.k" + random.chooseText("", "", " AND a.id <> b.id", " AND a.id < b.id");
    if (random.drawChance(30)) {
      return createSelect(
          List.of("a.id", "a.v"),
          "FROM %s a WHERE %s (SELECT 1 FROM %s b WHERE %s)"
              .formatted(left, random.chooseText("EXISTS", "NOT EXISTS"), right, condition));
    }
    String join =
        "FROM %s a %s JOIN %s b ON %s"
            .formatted(left, random.chooseText("", "LEFT", "RIGHT", "FULL"), right, condition);
    return random.drawChance(50)
        ? createSelect(List.of("a.v", "count(*)", "max(b.v)", "sum(b.id)"), join + " GROUP BY 1")
        : createSelect(
            List.of("a.id", "a.v", "b.id", "b.v"),
            join + " WHERE coalesce(a.id, 0) % 4 = coalesce(b.id, 0) % 4");
  }

  private String generateJoinInput(String key) {
    return "(SELECT id, %s AS k, %s AS v FROM events WHERE id < %d AND %s)"
        .formatted(
            key, random.chooseItem(VALUES), random.drawLiteral(50_000, 500_000), generateFilter());
  }

  private Relation generateWindows() {
    String partition = random.drawChance(20) ? "" : "PARTITION BY " + random.chooseItem(VALUES);
    List<String> columns = new ArrayList<>(List.of("id"));
    String order = random.chooseItem(VALUES) + random.chooseText("", " DESC") + " NULLS LAST";
    for (int index = random.drawInteger(1, 3); index > 0; index--) {
      String value = random.chooseItem(VALUES);
      int distance = 1 << random.drawInteger(0, 12);
      String rows = "OVER (%s ORDER BY %s, id".formatted(partition, order);
      String frame =
          rows + " ROWS BETWEEN %d PRECEDING AND %d FOLLOWING)".formatted(distance, index);
      columns.add(
          random.chooseText(
              "rank() OVER (%s ORDER BY %s)".formatted(partition, order),
              "count(%s) OVER (%s ORDER BY %s)".formatted(value, partition, order),
              "ntile(100) " + rows + ")",
              "lag(%s, %d) %s)".formatted(value, distance, rows),
              "lead(%s, %d) %s)".formatted(value, distance, rows),
              "first_value(%s) %s".formatted(value, frame),
              "max(%s) %s".formatted(value, frame),
              "sum(amount) " + frame,
              "min(%s) OVER (%s)".formatted(value, partition),
              "sum(kind) OVER (%s ORDER BY span_id RANGE %d PRECEDING)"
                  .formatted(partition, distance * 10_000_000L)));
    }
    return createSelect(columns, "FROM events WHERE " + generateFilter());
  }

  private Relation generateSortOrSetOperation() {
    List<String> values = chooseValues(random.drawInteger(1, 3));
    if (random.drawChance(50)) {
      String operator = random.chooseText("UNION", "INTERSECT", "EXCEPT", "EXCEPT ALL");
      Relation left = createSelect(values, "FROM events WHERE " + generateFilter());
      Relation right = createSelect(values, "FROM events WHERE " + generateFilter());
      return new Relation(left.sql() + " " + operator + " " + right.sql(), values.size());
    }
    return createSelect(
        Stream.concat(values.stream(), Stream.of("id")).toList(),
        "FROM events WHERE %s ORDER BY 1 %s NULLS FIRST, id LIMIT %d OFFSET %d"
            .formatted(
                generateFilter(),
                random.chooseText("ASC", "DESC"),
                1 << random.drawInteger(2, 18),
                1 << random.drawInteger(0, 17)));
  }

  private String generateCall() {
    String value = random.chooseItem(VALUES);
    String integer = random.chooseItem(INTEGERS);
    String call =
        random.chooseText(
            "count(*)",
            "count(%s)".formatted(value),
            "count(DISTINCT %s)".formatted(value),
            "count(DISTINCT %s)".formatted(integer),
            "sum(DISTINCT %s)".formatted(integer),
            "sum(%s)".formatted(integer),
            "sum(amount)",
            "min(%s)".formatted(value),
            "max(%s)".formatted(value),
            "bit_xor(%s)".formatted(integer),
            "bool_or(%s)".formatted(random.chooseItem(CONDITIONS)),
            "percentile_disc(0.5) WITHIN GROUP (ORDER BY %s)".formatted(integer));
    return random.drawChance(20)
        ? call + " FILTER (WHERE " + random.chooseItem(CONDITIONS) + ")"
        : call;
  }

  /** Windows of time with other literals share their partial results. */
  private String generateFilter() {
    String tenant = random.chooseText("tenant_id = 1", "tenant_id = 1", "tenant_id > 1", "true");
    String range =
        random.chooseText(
            "true",
            "id < " + random.drawLiteral(1_000, 400_000),
            "event_time >= '2026-01-%02d'".formatted(random.drawLiteral(2, 31)),
            "event_time >= '2026-01-%02d 07:00' AND event_time < '2026-01-%02d'"
                .formatted(random.drawLiteral(1, 14), random.drawLiteral(15, 31)));
    return tenant
        + " AND "
        + range
        + (random.drawChance(30) ? " AND " + random.chooseItem(CONDITIONS) : "");
  }

  private List<String> chooseValues(int maxCount) {
    return Stream.generate(() -> random.chooseItem(VALUES)).limit(maxCount).distinct().toList();
  }

  static Relation createSelect(List<String> expressions, String clauses) {
    return new Relation(
        IntStream.range(0, expressions.size())
            .mapToObj(index -> expressions.get(index) + " AS c" + index)
            .collect(Collectors.joining(", ", "SELECT ", " " + clauses)),
        expressions.size());
  }
}
