package io.sluice.cluster;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The tables {@code events}, {@code orders} and {@code users} of two tenants, and their changes.
 */
final class ChangingCatalog {
  static final int MINUTE_COUNT = 1_000;
  private static final int USER_COUNT = 1_500;
  private static final long MICROS_PER_MINUTE = 60_000_000;

  private static final List<Column> FACT_COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT),
          new Column("event_time", DataType.TIMESTAMP),
          new Column("user_id", DataType.BIGINT),
          new Column("page", DataType.TEXT),
          new Column("kind", DataType.TEXT),
          new Column("amount", DataType.INTEGER),
          new Column("weight", DataType.BIGINT));
  private static final List<Column> USER_COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT),
          new Column("user_id", DataType.BIGINT),
          new Column("plan", DataType.TEXT),
          new Column("version", DataType.BIGINT));

  private final MemoryCatalog catalog = new MemoryCatalog("tenant_id");
  private final TableDefinition events = catalog.defineTable(FACT_COLUMNS);
  private final TableDefinition users = catalog.defineTable(USER_COLUMNS);
  private final List<List<FilePart>> eventFiles = new ArrayList<>();
  private final Random random;
  private int version;

  ChangingCatalog(Random random) {
    this.random = random;
    catalog.putTable("orders", FACT_COLUMNS, createFacts(600), 600);
    addEvents(24_000);
    replaceUsers();
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Adds a file with new dictionary entries, or deletes an earlier one. */
  void changeEvents() {
    if (eventFiles.size() > 1 && random.nextInt(3) == 0) {
      eventFiles.remove(random.nextInt(1, eventFiles.size()));
      catalog.putManifests("events", events, eventFiles);
    } else {
      addEvents(random.nextInt(1, 3_000));
    }
  }

  /** Replaces all users. In every third version, some have two rows. */
  void replaceUsers() {
    version++;
    List<List<Value>> rows = new ArrayList<>();
    for (int index = 0; index < 2 * USER_COUNT + (version % 3 == 0 ? 50 : 0); index++) {
      if (random.nextInt(10) > 0) {
        rows.add(
            List.of(
                Value.fromLong(index % 2),
                createUserId(index / 2 % USER_COUNT),
                createText("plan", 40),
                Value.fromLong(version)));
      }
    }
    catalog.putManifests(
        "users", users, List.of(List.of(MemoryCatalog.describeRows(users, rows, version))));
  }

  private void addEvents(int rowCount) {
    eventFiles.add(List.of(MemoryCatalog.describeRows(events, createFacts(rowCount), ++version)));
    catalog.putManifests("events", events, eventFiles);
  }

  private List<List<Value>> createFacts(int rowCount) {
    List<List<Value>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      rows.add(
          List.of(
              Value.fromLong(index % 2),
              Value.fromLong(random.nextInt(MINUTE_COUNT) * MICROS_PER_MINUTE),
              createUserId(drawSkewedIndex(USER_COUNT + 10 * version)),
              createText("page", 600 + 10 * version),
              createText("kind", 5),
              random.nextInt(4) == 0 ? Values.NULL : Value.fromLong(random.nextInt(-20, 100)),
              Value.fromLong(random.nextLong())));
    }
    return rows;
  }

  private int drawSkewedIndex(int bound) {
    return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
  }

  private Value createText(String prefix, int valueCount) {
    int index = drawSkewedIndex(valueCount);
    return index == 3 ? Values.NULL : Value.fromText(prefix + "-" + index);
  }

  private static Value createUserId(int index) {
    return index == 40 ? Values.NULL : Value.fromLong(index * 1_000_000_007L);
  }
}
