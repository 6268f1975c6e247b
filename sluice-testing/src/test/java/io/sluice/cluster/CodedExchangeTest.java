package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.operator.FastPath;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.MemoryCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares statements whose strings cross exchanges as codes with the same on one instance. The
 * dictionaries grow while their consumers read them, and reach their limits in the smaller pools.
 */
class CodedExchangeTest {
  private static final int ROW_COUNT = 30_000;
  private static final Catalog CATALOG = createCatalog();
  private static final ReferenceCache<Long> CHECKSUMS = new ReferenceCache<>();

  /** Repartitions all columns without sorting or grouping them. */
  private static final String JOINED =
      "(SELECT * FROM visits JOIN (SELECT id FROM visits) ids USING (id)) v";

  private static final List<String> STATEMENTS =
      List.of(
          "SELECT page, country, count(*), min(note), max(page) FROM visits GROUP BY 1, 2",
          "SELECT country, tenant_id, id % 7, sum(id) FROM visits GROUP BY 1, 2, 3",
          "SELECT country, count(*), max(c) FROM (SELECT page || '', country, count(*) c FROM visits GROUP BY 1, 2) s GROUP BY 1",
          "SELECT page, count(DISTINCT visitor), count(DISTINCT country) FROM visits, generate_series(1, 4) n WHERE id % n < 4 GROUP BY 1",
          "SELECT previous, page, count(*) FROM (SELECT page, lag(page) OVER (PARTITION BY visitor ORDER BY id) previous FROM visits) s GROUP BY 1, 2",
          "SELECT id, note, rank() OVER (PARTITION BY country ORDER BY page DESC), first_value(note) OVER (PARTITION BY page ORDER BY id) FROM visits",
          "SELECT a.page, b.note, count(*) FROM visits a FULL JOIN visits b ON a.page = b.page AND a.id = b.id + 3 GROUP BY 1, 2",
          "SELECT page, count(*) FROM visits a WHERE NOT EXISTS (SELECT FROM visits b WHERE b.note = a.note AND b.page = a.page AND b.id > a.id) GROUP BY 1",
          "SELECT country, string_agg(page, ',' ORDER BY id), mode() WITHIN GROUP (ORDER BY page), min_by(page, id) FROM visits GROUP BY 1",
          "SELECT country, id % 3, count(DISTINCT page), count(DISTINCT note) FROM visits GROUP BY 1, 2",
          "SELECT upper(page), country || '/' || tenant_id, count(*) FILTER (WHERE note LIKE '%7%') FROM "
              + JOINED
              + " GROUP BY 1, 2",
          "SELECT country, count(*), max(id) FROM " + JOINED + " GROUP BY 1",
          "SELECT page, id / 2000, count(*) FROM " + JOINED + " GROUP BY 1, 2",
          "WITH g AS MATERIALIZED (SELECT page, country, count(*) c FROM visits GROUP BY 1, 2) SELECT a.page, count(*) FROM g a JOIN g b ON a.page = b.page AND a.c > b.c GROUP BY 1",
          "SELECT page, note FROM visits UNION SELECT NULL, country FROM visits ORDER BY 2, 1 LIMIT 3000",
          "SELECT DISTINCT ON (page) page, note, country FROM visits ORDER BY page, id DESC");

  @ParameterizedTest
  @CsvSource({"1, 256, 3, 6", "2, 96, 5, 64", "3, 24, 2, 4"})
  void matchesOneInstance(long seed, long poolMegabytes, int workerCount, int partitionCount) {
    SimulatedCluster reference = new SimulatedCluster(0).setCatalog(CATALOG).startNodes(1, 0);
    SimulatedCluster cluster =
        new SimulatedCluster(seed)
            .setCatalog(CATALOG)
            .setResources(poolMegabytes << 20, 2, seed % 2 == 0 ? 1 << 20 : 8 << 10)
            .startNodes(1, workerCount);
    List<FastPath> paths = List.of(FastPath.RECEIVED_CODES, FastPath.ABANDONED_EXCHANGE_CODES);
    List<Long> useCounts = paths.stream().map(FastPath::getUseCount).toList();

    for (String sql : STATEMENTS) {
      assertThat(cluster.runQuery(sql, partitionCount).getChecksum())
          .as(sql)
          .isEqualTo(CHECKSUMS.getResult(sql, _ -> reference.runQuery(sql, 1).getChecksum()));
    }

    for (int index = 0; index < paths.size(); index++) {
      assertThat(paths.get(index).getUseCount())
          .as("%s", paths.get(index))
          .isGreaterThan(useCounts.get(index));
    }
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  /** Each tenant has its own dictionaries. Only the last rows have long notes. */
  private static Catalog createCatalog() {
    Random random = new Random(1);
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "visits",
        List.of(
            new Column("tenant_id", DataType.BIGINT),
            new Column("id", DataType.BIGINT),
            new Column("visitor", DataType.BIGINT),
            new Column("page", DataType.TEXT),
            new Column("country", DataType.TEXT),
            new Column("note", DataType.TEXT)),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id ->
                List.of(
                    Value.fromLong(id % 5),
                    Value.fromLong(id),
                    Value.fromLong(random.nextInt(3_000)),
                    drawText(random, "/section/page-", 1 + id / 8),
                    drawText(random, "c", 1 + id / 500),
                    drawText(random, id > ROW_COUNT - 20 ? "n".repeat(1_500) : "note ", 900)))
            .toList(),
        2_500);
    return catalog;
  }

  private static Value drawText(Random random, String prefix, int valueCount) {
    int number = random.nextInt(1 + random.nextInt(valueCount));
    return number % 17 == 5 ? Values.NULL : Value.fromText(number == 3 ? "" : prefix + number);
  }
}
