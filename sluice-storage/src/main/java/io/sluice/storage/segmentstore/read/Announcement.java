package io.sluice.storage.segmentstore.read;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.PartChanges;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a coordinator's next splits will name, so that workers load it before a query waits for it.
 */
public sealed interface Announcement {
  /** Small parts that have entered a table, and are not indexed yet. */
  record Arrival(TableDefinition table, List<FilePart> parts) implements Announcement {
    /** Returns the arrivals of the tables that both snapshots have. */
    public static List<Announcement> listArrivals(CatalogSnapshot previous, CatalogSnapshot next) {
      Map<String, TableSnapshot> previousTables =
          previous.listTables().stream()
              .collect(Collectors.toMap(TableSnapshot::getName, table -> table));
      List<Announcement> arrivals = new ArrayList<>();
      for (TableSnapshot table : next.listTables()) {
        if (previousTables.get(table.getName()) instanceof TableSnapshot known && known != table) {
          PartChanges changes = table.findChangesSince(known);
          Set<Long> knownIds =
              changes.removedParts().stream().map(FilePart::id).collect(Collectors.toSet());
          List<FilePart> parts =
              changes.addedParts().stream()
                  .filter(part -> part.rowCount() <= TailCache.MAX_PART_ROW_COUNT)
                  .filter(part -> !knownIds.contains(part.id()))
                  .toList();
          if (!parts.isEmpty()
              && parts.size() <= MAX_PART_COUNT
              && parts.stream().mapToLong(FilePart::rowCount).sum() <= Split.MAX_TAIL_ROW_COUNT) {
            arrivals.add(new Arrival(table.getDefinition(), parts));
          }
        }
      }
      return arrivals;
    }

    /** More parts at once are a backfill. */
    private static final int MAX_PART_COUNT = 256;
  }

  /** A new version of a table's log. */
  record Commit(long generationId, long tableId, long version) implements Announcement {}

  default void encode(ByteBuf output) {
    switch (this) {
      case Arrival(TableDefinition table, List<FilePart> parts) -> {
        table.encode(output.writeBoolean(true));
        WirePrimitives.writeList(output, parts, part -> part.encode(output));
      }
      case Commit(long generationId, long tableId, long version) ->
          output.writeBoolean(false).writeLong(generationId).writeLong(tableId).writeLong(version);
    }
  }

  static Announcement decode(ByteBuf input) {
    return input.readBoolean()
        ? new Arrival(
            TableDefinition.decode(input),
            WirePrimitives.readList(input, () -> FilePart.decode(input)))
        : new Commit(input.readLong(), input.readLong(), input.readLong());
  }
}
