package io.sluice.storage.catalog;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The columns that the configuration declares, each by table name. Those of other tables are
 * inferred.
 */
public record PhysicalDesign(Map<String, String> timeColumns, Map<String, String> shardKeys) {
  public static final PhysicalDesign INFERRED = new PhysicalDesign(Map.of(), Map.of());

  /** Returns this design, with the columns of {@code defaults} for the tables that it lacks. */
  public PhysicalDesign withDefaults(PhysicalDesign defaults) {
    return new PhysicalDesign(
        mergeColumns(timeColumns, defaults.timeColumns),
        mergeColumns(shardKeys, defaults.shardKeys));
  }

  public void encode(ByteBuf output) {
    for (Map<String, String> columns : List.of(timeColumns, shardKeys)) {
      output.writeInt(columns.size());
      new TreeMap<>(columns)
          .forEach((table, column) -> {
            WirePrimitives.writeText(output, table);
            WirePrimitives.writeText(output, column);
          });
    }
  }

  public static PhysicalDesign decode(ByteBuf input) {
    return new PhysicalDesign(decodeColumns(input), decodeColumns(input));
  }

  private static Map<String, String> decodeColumns(ByteBuf input) {
    Map<String, String> columns = new TreeMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      columns.put(WirePrimitives.readText(input), WirePrimitives.readText(input));
    }
    return columns;
  }

  private static Map<String, String> mergeColumns(
      Map<String, String> columns, Map<String, String> defaults) {
    Map<String, String> merged = new TreeMap<>(defaults);
    merged.putAll(columns);
    return merged;
  }
}
