package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.ColumnIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the store knows of a part's columns. Most parts of a table have equal sets.
 *
 * @param columnIds the columns that were indexed
 * @param fieldKeys the {@linkplain ColumnIdentity#fieldKeys keys} of all columns that its file has
 */
public record ColumnSet(Set<Long> columnIds, Set<Long> fieldKeys) {
  public boolean containsColumn(long columnId) {
    return columnIds.contains(columnId);
  }

  /**
   * Returns whether the sections have the part's values of {@code column}. One that the file lacks
   * is NULL in both, so adding a column to a table indexes nothing again.
   */
  public boolean coversColumn(ColumnIdentity column) {
    return containsColumn(column.id()) || Collections.disjoint(fieldKeys, column.fieldKeys());
  }

  public boolean coversColumns(Collection<ColumnIdentity> columns) {
    for (ColumnIdentity column : columns) {
      if (!coversColumn(column)) {
        return false;
      }
    }
    return true;
  }

  /** Writes each distinct set of one message once, and afterwards its index. */
  static final class Codec {
    private final Map<ColumnSet, Integer> writtenIndexes = new HashMap<>();
    private final List<ColumnSet> readSets = new ArrayList<>();

    void encode(ByteBuf output, ColumnSet set) {
      if (writtenIndexes.putIfAbsent(set, writtenIndexes.size()) instanceof Integer index) {
        output.writeInt(index);
        return;
      }
      output.writeInt(-1);
      for (Set<Long> ids : List.of(set.columnIds, set.fieldKeys)) {
        WirePrimitives.writeList(output, ids.stream().sorted().toList(), output::writeLong);
      }
    }

    ColumnSet decode(ByteBuf input) {
      int index = input.readInt();
      if (index >= 0) {
        return readSets.get(index);
      }
      readSets.add(
          new ColumnSet(
              Set.copyOf(WirePrimitives.readList(input, input::readLong)),
              Set.copyOf(WirePrimitives.readList(input, input::readLong))));
      return readSets.getLast();
    }
  }
}
