package io.sluice.cluster;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.MemoryCatalog;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates aggregations of {@code shipments}, a table with three timestamps of which the first is
 * its time column. A template has placeholders such as {@code <time>} in place of its literals.
 */
final class ShipmentStatements {
  private static final int ROW_COUNT = 24_000;
  private static final int MINUTE_COUNT = 3_000;
  private static final int CUSTOMER_COUNT = 60;
  private static final int ITEM_COUNT = 300;
  private static final long MICROS_PER_MINUTE = 60_000_000;
  private static final Pattern PLACEHOLDER = Pattern.compile("<(time|start|number|tenant|kind)>");

  private final Random random;

  ShipmentStatements(Random random) {
    this.random = random;
  }

  static Catalog createCatalog(Random random) {
    Supplier<Value> time = () -> Value.fromLong(random.nextInt(MINUTE_COUNT) * MICROS_PER_MINUTE);
    List<List<Value>> shipments = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      shipments.add(
          List.of(
              Value.fromLong(index % 2),
              time.get(),
              time.get(),
              random.nextInt(8) == 0 ? Values.NULL : time.get(),
              Value.fromLong(random.nextInt(CUSTOMER_COUNT + 10)),
              Value.fromText("kind-" + random.nextInt(4)),
              Value.fromText("item-" + random.nextInt(ITEM_COUNT)),
              Value.fromLong(random.nextInt(100))));
    }
    List<List<Value>> customers = new ArrayList<>();
    for (int index = 0; index < CUSTOMER_COUNT; index++) {
      customers.add(
          List.of(
              Value.fromLong(index),
              random.nextInt(4) == 0 ? Values.NULL : time.get(),
              Value.fromLong(random.nextInt(100))));
    }
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "shipments",
        List.of(
            new Column("tenant_id", DataType.BIGINT),
            new Column("created_at", DataType.TIMESTAMP),
            new Column("shipped_at", DataType.TIMESTAMP),
            new Column("paid_at", DataType.TIMESTAMP),
            new Column("customer_id", DataType.BIGINT),
            new Column("kind", DataType.TEXT),
            new Column("item", DataType.TEXT),
            new Column("amount", DataType.BIGINT)),
        shipments,
        ROW_COUNT);
    catalog.putTable(
        "customers",
        List.of(
            new Column("id", DataType.BIGINT),
            new Column("closed_at", DataType.TIMESTAMP),
            new Column("score", DataType.BIGINT)),
        customers,
        CUSTOMER_COUNT);
    return catalog;
  }

  static String insertLiterals(String template, List<String> literals) {
    Iterator<String> remaining = literals.iterator();
    return PLACEHOLDER.matcher(template).replaceAll(_ -> remaining.next());
  }

  /** Returns a literal for each placeholder of {@code template}. */
  List<String> generateLiterals(String template) {
    return PLACEHOLDER
        .matcher(template)
        .results()
        .map(match ->
            switch (match.group(1)) {
              case "time" -> formatMinute(random.nextInt(MINUTE_COUNT));
              case "start" -> formatMinute(random.nextInt(MINUTE_COUNT / 20));
              case "tenant" -> Integer.toString(random.nextInt(2));
              case "kind" -> "'kind-" + random.nextInt(4) + "'";
              default -> Integer.toString(random.nextInt(2, 100));
            })
        .toList();
  }

  String generateTemplate() {
    List<String> times = new ArrayList<>(List.of("created_at", "shipped_at", "paid_at"));
    String source = generateFacts();
    List<String> conditions = new ArrayList<>();
    if (random.nextInt(3) == 0) {
      source += ", unnest(ARRAY[amount, customer_id]) AS element";
      conditions.add("(element > <number> OR " + generateComparison(times) + ")");
    } else if (random.nextInt(3) > 0) {
      String join =
          " customers ON id = customer_id"
              + chooseText("", "", " AND score < <number>", " AND amount < score + <number>");
      source += chooseText(" JOIN", " LEFT JOIN", " LEFT JOIN") + join;
      if (random.nextInt(3) > 0) {
        conditions.add("(closed_at IS NULL OR closed_at > " + chooseElement(times) + ")");
        times.add("closed_at");
      }
    }
    if (random.nextInt(4) == 0) {
      conditions.add(
          chooseText(
              "customer_id IN (SELECT id FROM customers WHERE score > <number>)",
              "(customer_id IN (SELECT id FROM customers WHERE score > <number>) OR %s)"
                  .formatted(generateComparison(times)),
              generateComparison(times),
              "kind <> <kind>"));
    }
    source += conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions);
    return random.nextInt(5) == 0
        ? generateNestedAggregation(source, times)
        : generateAggregation(source, times);
  }

  /** The order of the columns varies, and with it their positions in the plan. */
  private String generateFacts() {
    List<String> columns =
        new ArrayList<>(
            List.of(
                "created_at", "shipped_at", "paid_at", "customer_id", "kind", "item", "amount"));
    Collections.shuffle(columns, random);
    return "(SELECT %s FROM shipments WHERE tenant_id = <tenant>%s) s"
        .formatted(
            String.join(", ", columns),
            chooseText(
                "",
                " AND created_at >= <start>",
                " AND created_at >= <time>",
                " AND created_at >= <start> AND shipped_at > <start>",
                " AND created_at > TIMESTAMPTZ <start>"));
  }

  private String generateAggregation(String source, List<String> times) {
    String calls =
        Stream.generate(() -> generateCall(times))
            .limit(random.nextInt(1, 3))
            .collect(Collectors.joining(", "));
    return chooseText(
            "SELECT %1$s FROM %2$s",
            "SELECT kind, %1$s FROM %2$s GROUP BY 1",
            "SELECT kind, %1$s FROM %2$s GROUP BY ROLLUP (kind)",
            "SELECT %3$s, %1$s FROM %2$s GROUP BY 1")
        .formatted(calls, source, generateComparison(times));
  }

  private String generateNestedAggregation(String source, List<String> times) {
    return ("SELECT count(*) FILTER (WHERE last_at > <time>), sum(total %% <number>) FROM (SELECT"
            + " max(%s) FILTER (WHERE amount < <number>) AS last_at, %s AS total FROM %s GROUP BY"
            + " item) g WHERE total > <number> / 20")
        .formatted(chooseElement(times), chooseText("sum(amount)", generateCall(times)), source);
  }

  private String generateCall(List<String> times) {
    return chooseText(
            "count(*) FILTER (WHERE %s)",
            "count(*) FILTER (WHERE %s)",
            "sum(CASE WHEN %s THEN amount ELSE <number> END)",
            "count(DISTINCT customer_id) FILTER (WHERE %s AND amount < <number>)")
        .formatted(generateComparison(times));
  }

  private String generateComparison(List<String> times) {
    return chooseText(
            "%s > <time>",
            "%s <= <time>",
            "TIMESTAMP <time> > %s",
            "%s < TIMESTAMPTZ <time>",
            "%s BETWEEN <start> AND <time>",
            "%s >= TIMESTAMP <time> - <number> * INTERVAL '1 minute'",
            "%s + INTERVAL '3 hours' > <time>")
        .formatted(chooseElement(times));
  }

  private String chooseText(String... texts) {
    return chooseElement(List.of(texts));
  }

  private String chooseElement(List<String> texts) {
    return texts.get(random.nextInt(texts.size()));
  }

  private static String formatMinute(int minute) {
    return "'" + LocalDate.EPOCH.atStartOfDay().plusMinutes(minute) + "'";
  }
}
