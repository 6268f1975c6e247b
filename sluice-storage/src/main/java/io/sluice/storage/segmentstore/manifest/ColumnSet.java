package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The ids of the columns that were indexed for a part. Most parts of a table have equal sets. */
public record ColumnSet(Set<Long> columnIds) {
  public boolean containsColumn(long columnId) {
    return columnIds.contains(columnId);
  }

  /** Writes each distinct set of one message once, and afterwards its index. */
  static final class Codec {
    private final List<ColumnSet> sets = new ArrayList<>();

    void encode(ByteBuf output, ColumnSet set) {
      int index = sets.indexOf(set);
      output.writeInt(index);
      if (index < 0) {
        sets.add(set);
        WirePrimitives.writeList(
            output, set.columnIds.stream().sorted().toList(), output::writeLong);
      }
    }

    ColumnSet decode(ByteBuf input) {
      int index = input.readInt();
      if (index >= 0) {
        return sets.get(index);
      }
      sets.add(new ColumnSet(Set.copyOf(WirePrimitives.readList(input, input::readLong))));
      return sets.getLast();
    }
  }
}
