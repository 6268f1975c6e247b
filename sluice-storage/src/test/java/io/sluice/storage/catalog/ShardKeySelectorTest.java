package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardKeySelectorTest {
  private final MemoryCatalog catalog = new MemoryCatalog("tenant_id");

  @BeforeEach
  void createTables() {
    putTable("events", 10_000, "tenant_id", "event_id", "user_id");
    putTable("users", 50, "tenant_id", "age", "id");
    putTable("logs", 5_000, "tenant_id", "size", "trace_id");
    putTable("campaigns", 50, "tenant_id", "campaign_id");
  }

  @Test
  void prefersTheIdentifierThatTablesShareAndSkipsOtherSmallTables() {
    assertThat(selectKeys(Map.of())).isEqualTo(Map.of("events", 2, "users", 2, "logs", 2));
  }

  @Test
  void usesADeclaredKeyUnlessItIsUnusable() {
    assertThat(selectKeys(Map.of("events", "event_id", "logs", "tenant_id", "users", "absent")))
        .isEqualTo(Map.of("events", 1, "logs", 2));
  }

  /** Each row group of the events has 300 of the 20,000 users. */
  @Test
  void takesTheDistinctCountOfASharedIdentifierFromItsOwnTable() {
    List<Column> columns =
        Stream.of("tenant_id", "session_id", "user_id")
            .map(column -> new Column(column, DataType.BIGINT))
            .toList();
    List<List<Value>> rows =
        IntStream.range(0, 120_000)
            .mapToObj(row -> Stream.of(1, row % 1_000, row * 7 % 300).map(Value::fromLong).toList())
            .toList();
    catalog.putTable("events", columns, rows, 10_000);
    putTable("users", 20_000, "tenant_id", "age", "id");

    assertThat(selectKeys(Map.of())).containsEntry("events", 2);
  }

  private Map<String, Integer> selectKeys(Map<String, String> declaredKeys) {
    return ShardKeySelector.selectKeys(catalog.getSnapshot().listTables(), declaredKeys);
  }

  private void putTable(String name, int rowCount, String... columnNames) {
    catalog.putTable(
        name,
        Stream.of(columnNames).map(column -> new Column(column, DataType.BIGINT)).toList(),
        IntStream.range(0, rowCount)
            .mapToObj(row -> Collections.nCopies(columnNames.length, Value.fromLong(row)))
            .toList(),
        1_000);
  }
}
