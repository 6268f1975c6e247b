package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.operator.FastPath;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares statements that reach one path with equivalent ones that cannot, while files change. */
class SpecializedPathsTest {
  private static final int ROWS_PER_FILE = 12_000;
  private static final int VISITOR_COUNT = 4_000;
  private static final long VISITOR_FACTOR = 1_000_000_007L;
  private static final List<Column> COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT),
          new Column("event_time", DataType.TIMESTAMP),
          new Column("visitor_id", DataType.BIGINT),
          new Column("url", DataType.TEXT),
          new Column("amount", DataType.BIGINT),
          new Column("payload", DataType.JSON));

  /** The reference statement has the text between braces, and {@code sql} lacks it. */
  record Shape(FastPath path, String sql) {}

  static List<Shape> listShapes() {
    return List.of(
        new Shape(
            FastPath.STORED_DOCUMENT_SEARCHES,
            """
            SELECT (SELECT count(*) FROM e WHERE payload::text{ || ''} LIKE '%"plan": "p$number"%'),
              (SELECT count(*) FROM e WHERE payload::text{ || ''} ILIKE '%P1_7%' OR payload::text LIKE '%: $number0,%'),
              (SELECT count(*) FROM e WHERE lower(payload::text{ || ''}) LIKE '%p$number%')\
            """),
        new Shape(
            FastPath.LISTED_ARRAY_CONSTRAINTS,
            """
            SELECT (SELECT count(*) FROM e WHERE visitor_id{ + 0} = ANY (E'\\173$visitor,5,NULL\\175')),
              (SELECT count(*) FROM e WHERE url{ || ''} = ANY (E'\\173/page-7?click=$number,/page-1?click=1\\175')),
              (SELECT count(*) FROM e WHERE amount{ + 0} = ANY (CASE WHEN $number < 1500 THEN ARRAY[$number, 7]::bigint[] END)),
              (SELECT count(*) FROM e WHERE amount{ + 0} = ANY (E'\\173\\175'))\
            """),
        new Shape(
            FastPath.BOUNDED_ARRAY_CONSTRAINTS,
            "SELECT count(*), sum(amount) FROM e WHERE amount{ + 0} = ANY (E'\\173NULL,$number,%s-5\\175')"
                .formatted("700,900,NULL,".repeat(11_000))),
        new Shape(
            FastPath.JOIN_RANGE_FILTERS,
            """
            , w AS (SELECT * FROM e ORDER BY event_time LIMIT 40 OFFSET $number)
            SELECT (SELECT (count(*), sum(e.amount))::text FROM e JOIN w ON e.visitor_id % 7 = w.visitor_id % 7
                    AND e.event_time{ + interval '0'} BETWEEN w.event_time AND w.event_time + w.amount * interval '10 ms'),
              (SELECT count(*) FROM w WHERE NOT EXISTS (SELECT FROM e WHERE e.url = w.url AND e.event_time{ + interval '0'} < w.event_time))\
            """),
        new Shape(
            FastPath.JOIN_SORTED_CHAINS,
            """
            SELECT count(*), count(w.url), sum(e.amount * w.amount)
            FROM e LEFT JOIN (SELECT * FROM e WHERE visitor_id % 13 = $number % 13) w ON e.amount % 40 = w.amount % 40
              AND (e.event_time >= w.event_time AND e.event_time < w.event_time + w.amount * interval '10 ms'){ IS TRUE}\
            """),
        new Shape(
            FastPath.JOIN_SORTED_CHAINS,
            """
            SELECT count(*), sum(e.amount - w.amount)
            FROM e JOIN (SELECT * FROM e WHERE visitor_id % 29 = $number % 29) w ON left(e.url, 7) = left(w.url, 7) AND e.amount % 2 IS NOT DISTINCT FROM w.amount % 2
              AND (w.amount::float8 > e.amount - 50.5::float8 AND (w.visitor_id IS NULL OR w.visitor_id <= e.visitor_id) AND w.amount <= e.amount + $number){ IS TRUE}\
            """),
        new Shape(
            FastPath.ROW_KERNEL_RUNS,
            """
            SELECT to_timestamp(floor(extract(epoch FROM event_time) / ($number / 50 + 1)){ + amount % 2}){ - amount % 2 * interval '1 s'},
              date_trunc('minute', event_time) + (extract(second FROM event_time)::int / 15{ + amount % 2}) * interval '15 s'{ - amount % 2 * interval '15 s'}, count(*)
            FROM e WHERE amount IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2\
            """),
        new Shape(
            FastPath.BLOCKS_SKIPPED_BY_INDEX,
            "SELECT * FROM e WHERE visitor_id{ + 0} IN ($visitor, 5) ORDER BY 1"),
        new Shape(
            FastPath.BLOCKS_SKIPPED_BY_INDEX,
            "SELECT * FROM e WHERE url{ || ''} = '/page-7?click=$number' ORDER BY 1"),
        new Shape(
            FastPath.BLOCKS_SKIPPED_BY_INDEX,
            """
            SELECT e.* FROM e JOIN (SELECT visitor_id FROM e ORDER BY event_time LIMIT 3 OFFSET $number) f
              ON f.visitor_id = e.visitor_id{ + 0} ORDER BY 1\
            """),
        new Shape(
            FastPath.JOIN_UNIQUE_GROUPS,
            """
            SELECT t.visitor_id{ + 0}, url, sum(n), max(n)
            FROM (SELECT visitor_id, count(*) AS n FROM e GROUP BY 1) t
            LEFT JOIN (SELECT * FROM e WHERE amount % 97 = $number % 97) d ON d.visitor_id = t.visitor_id
            GROUP BY 1, 2 ORDER BY 3 DESC, 2 LIMIT 100\
            """),
        new Shape(
            FastPath.ROW_MAPPING_HITS,
            "SELECT split_part(url{ || left(amount::text, 0)}, '?', 1), sum(length(url{ || left(amount::text, 0)})) FROM e WHERE amount > $number GROUP BY 1 ORDER BY 1"),
        new Shape(
            FastPath.ROW_MAPPING_HITS,
            "SELECT max(upper(url{ || left(amount::text, 0)})), sum(split_part(url{ || left(amount::text, 0)}, '=', 2)::int / 100) FROM e WHERE amount < 1000"),
        new Shape(
            FastPath.WINDOW_SLIDING_MOMENTS,
            """
            SELECT sum(x) OVER w, avg(x) OVER w, stddev_samp(x) OVER w, var_pop(x) OVER w
            FROM (SELECT *, CASE amount WHEN 1 THEN 'NaN' WHEN 2 THEN 'Infinity' WHEN 3 THEN '-Infinity' WHEN 4 THEN 1e-170 WHEN 5 THEN -1e150
                            ELSE amount / 7 * power(1.1::float8, amount % ($number / 7 + 1)) END AS x FROM e WHERE visitor_id % 10 < 1) v
            WINDOW w AS (PARTITION BY visitor_id % 3 ORDER BY event_time, url ROWS BETWEEN $number % 20 + 2 PRECEDING AND 1 PRECEDING{ EXCLUDE CURRENT ROW})
            ORDER BY event_time, url\
            """),
        new Shape(
            FastPath.DENSE_MASKED_SUMS,
            "SELECT sum(visitor_id), count(*) FROM e WHERE amount > -$number GROUP BY (amount > 0)::int{::float8} ORDER BY 1"),
        new Shape(
            FastPath.WINDOW_WRAPPED_SUMS,
            """
            SELECT sum(x) OVER w, avg(x) OVER w
            FROM (SELECT *, (amount * CASE WHEN amount % 50 = 0 OR visitor_id % 3 = 0 THEN 1.9e32 ELSE 0.01 END)::numeric(38, 2){::text::numeric} AS x
                  FROM e WHERE visitor_id % 10 < 1) v
            WINDOW w AS (PARTITION BY visitor_id % 3 ORDER BY event_time, url ROWS $number % 20 + 2 PRECEDING)
            ORDER BY event_time, url\
            """),
        new Shape(
            FastPath.DAY_TEXT_DICTIONARIES,
            """
            SELECT extract(year FROM t) || '-Q' || extract(quarter FROM t) || date_trunc('week', t)::text || t::date{ || left(amount::text, 0)},
              max(lpad(date_part('dow', t)::text, 2, '0') || extract(hour FROM t){ || left(amount::text, 0)}), count(*)
            FROM (SELECT amount, to_timestamp(amount * ($number * 30 + 1))::timestamp AS t FROM e ORDER BY event_time, url LIMIT 3000) v
            GROUP BY 1 ORDER BY 1\
            """),
        new Shape(
            FastPath.UNPACKED_NUMERIC_TOTALS,
            """
            SELECT sum(x{::text::numeric}), avg(x{::text::numeric})
            FROM (SELECT amount, amount::numeric(30, 2) * (amount - $number)::numeric(30, 1) AS x FROM e WHERE amount IS NOT NULL) v
            GROUP BY amount / 2000 ORDER BY 1\
            """),
        new Shape(
            FastPath.UNPACKED_NUMERIC_TERMS,
            """
            SELECT sum(x{::text::numeric}), avg(x{::text::numeric}), max(x)
            FROM (SELECT visitor_id, amount / ($number + 0.5) * CASE amount % 9 WHEN 0 THEN 1e16 WHEN 1 THEN 1e-30 ELSE 1 END AS x FROM e WHERE amount IS NOT NULL) v
            GROUP BY visitor_id % 300 ORDER BY 1\
            """),
        new Shape(
            FastPath.COMBINED_BOOLEAN_BATCHES,
            """
            SELECT CASE WHEN is_large THEN 'large' WHEN is_listed THEN 'listed' WHEN NOT is_listed THEN 'other' END{ || left(url, 0)}, count(*)
            FROM (SELECT url, amount > $number AS is_large, visitor_id IN (SELECT visitor_id FROM e WHERE amount < 0 AND visitor_id > 0) AS is_listed
                  FROM e WHERE url IS NOT NULL ORDER BY event_time, url LIMIT 5000) v
            GROUP BY 1 ORDER BY 1\
            """),
        new Shape(
            FastPath.WINDOW_GROUP_ENDS,
            """
            SELECT count(*), sum(running * amount), sum(total * amount)
            FROM (SELECT amount, sum(visitor_id % 9) OVER (w{ RANGE BETWEEN UNBOUNDED PRECEDING AND 0 FOLLOWING}) AS running,
                    count(url) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND {9999 FOLLOWING --}UNBOUNDED FOLLOWING
                    ) AS total
                  FROM e WHERE amount IS NOT NULL WINDOW w AS (PARTITION BY visitor_id % ($number / 9 + 1) ORDER BY amount / 100)) v\
            """),
        new Shape(
            FastPath.TOP_N_DEFAULT_VALUES,
            """
            SELECT ARRAY(SELECT concat(visitor_id, ':', total) FROM (SELECT visitor_id, coalesce(sum(amount), 0){ + 0} AS total FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20) t),
              ARRAY(SELECT concat(visitor_id, ':', peak) FROM (SELECT visitor_id, coalesce(max(amount), $number){ + 0} AS peak FROM e WHERE amount IS NULL OR amount > 1500 GROUP BY 1 ORDER BY 2, 1 LIMIT 20) t),
              ARRAY(SELECT concat(visitor_id, ':', peak) FROM (SELECT visitor_id, coalesce(max(amount), $number){ + 0} AS peak FROM e WHERE amount IS NULL OR amount < 1500 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20) t)\
            """),
        new Shape(
            FastPath.UNPACKED_NUMERIC_BATCHES,
            "SELECT max(greatest(amount, $number.5){::text::numeric} + 1) FROM e GROUP BY visitor_id % 7 ORDER BY 1"),
        new Shape(
            FastPath.REJECTED_NUMERIC_BATCHES,
            "SELECT min(least(amount, 0.5){::text::numeric} * visitor_id * 1e30 + $number) FROM e"));
  }

  @ParameterizedTest
  @MethodSource("listShapes")
  void matchesGeneralPath(Shape shape) {
    Random random = new Random(1);
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    TableDefinition table = catalog.defineTable(COLUMNS);
    List<List<FilePart>> files = new ArrayList<>();
    SimulatedCluster cluster =
        new SimulatedCluster(1)
            .setCatalog(catalog)
            .setResources(64 << 20, 2, 64 << 10)
            .setRowsPerPartition(100_000)
            .startNodes(1, 0);
    long initialCount = shape.path().getUseCount();

    for (int round = 0; round < 3; round++) {
      files.add(List.of(MemoryCatalog.describeRows(table, createRows(random), round)));
      catalog.putManifests("events", table, files.subList(round / 2, files.size()));
      for (int step = 0; step < 12; step++) {
        String sql =
            "WITH e AS (SELECT * FROM events WHERE tenant_id = 1 AND event_time >= to_timestamp(%d)::timestamp) "
                    .formatted(random.nextInt(3) * random.nextInt(300))
                + shape
                    .sql()
                    .replace(
                        "$visitor", Long.toString(random.nextInt(VISITOR_COUNT) * VISITOR_FACTOR))
                    .replace("$number", Integer.toString(random.nextInt(3_000)));
        int partitionCount = step % 6 == 5 ? 3 : 0;
        assertThat(runStatement(cluster, sql.replaceAll("\\{.*?}", ""), partitionCount))
            .as(sql)
            .isEqualTo(runStatement(cluster, sql.replaceAll("[{}]", ""), 0));
      }
    }

    assertThat(shape.path().getUseCount()).isGreaterThan(initialCount);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  private static List<String> runStatement(
      SimulatedCluster cluster, String sql, int partitionCount) {
    RecordedQuery query = cluster.runQuery(sql, partitionCount);
    assertThat(query.getError()).as(sql).isNull();
    return query.getRows();
  }

  private static List<List<Value>> createRows(Random random) {
    List<List<Value>> rows = new ArrayList<>();
    for (int index = 0; index < ROWS_PER_FILE; index++) {
      rows.add(
          List.of(
              Value.fromLong(1),
              Value.fromLong(random.nextLong(1_000_000_000)),
              random.nextInt(500) == 0
                  ? Values.NULL
                  : Value.fromLong(random.nextInt(VISITOR_COUNT) * VISITOR_FACTOR),
              random.nextInt(50) == 0
                  ? Values.NULL
                  : Value.fromText("/page-%d?click=%d".formatted(index % 8, index / 8)),
              random.nextInt(4) == 0 ? Values.NULL : Value.fromLong(random.nextInt(-2_000, 5_000)),
              index % 50 == 0 ? Values.NULL : Value.fromText(createDocument(index))));
    }
    return rows;
  }

  /** The canonical text differs in its spaces, its order of keys, an exponent and an escape. */
  private static String createDocument(int index) {
    return "{\"plan\":\"%s%d\",\"n\":%de1,\"serial\":%d}"
        .formatted(index % 7 == 0 ? "\\u0070" : "p", index % 3_000, index % 2_999, index);
  }
}
