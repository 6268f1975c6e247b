package io.sluice.storage.source;

import io.netty.buffer.Unpooled;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import java.util.Arrays;
import java.util.List;

/**
 * The statistics of files that do not exist. The name of each is its number in the order of time.
 */
public final class SyntheticFooters {
  public static final List<Column> COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT),
          new Column("event_time", DataType.TIMESTAMP),
          new Column("user_id", DataType.BIGINT));
  public static final String LOCATION = "/synthetic/facts";
  public static final int TENANT_COUNT = 3_000;

  /** 500,000 files span 90 days. */
  public static final long MICROS_PER_FILE = 15_552_000;

  private static final int LARGE_TENANT_COUNT = 100;
  private static final int ROW_GROUPS_PER_FILE = 3;

  private SyntheticFooters() {}

  /**
   * A third of each file belongs to tenant 0, a third to one large tenant, the rest to all others.
   */
  public static RowGroupIndex indexParts(TableDefinition table, List<FilePart> parts) {
    int[] fileNumbers = parts.stream().mapToInt(SyntheticFooters::parseFileNumber).toArray();
    int[] rowCounts = new int[ROW_GROUPS_PER_FILE * parts.size()];
    Arrays.setAll(
        rowCounts,
        group -> parts.get(group / ROW_GROUPS_PER_FILE).rowCount() / ROW_GROUPS_PER_FILE);
    return new RowGroupIndex(
        table.getLayout(),
        rowCounts,
        (group, column) -> {
          int number = fileNumbers[group / ROW_GROUPS_PER_FILE];
          return switch (column) {
            case 0 -> describeTenants(number, group % ROW_GROUPS_PER_FILE);
            case 1 -> describeRange(number * MICROS_PER_FILE, (number + 1) * MICROS_PER_FILE - 1);
            default -> describeRange(0, 100_000);
          };
        });
  }

  private static ChunkStatistics describeTenants(int fileNumber, int rowGroup) {
    int largeTenant = 1 + fileNumber % LARGE_TENANT_COUNT;
    return switch (rowGroup) {
      case 0 -> describeRange(0, 0);
      case 1 -> describeRange(largeTenant, largeTenant);
      default -> describeRange(LARGE_TENANT_COUNT + 1, TENANT_COUNT - 1);
    };
  }

  private static ChunkStatistics describeRange(long min, long max) {
    return new ChunkStatistics(
        Value.fromLong(min), Value.fromLong(max), 0, Math.min(max - min + 1, 100_000), 4 << 20);
  }

  private static int parseFileNumber(FilePart part) {
    String location =
        RowGroupRange.decodeRanges(Unpooled.wrappedBuffer(part.descriptor()), LOCATION)
            .getFirst()
            .object()
            .location();
    return Integer.parseInt(location.substring(LOCATION.length() + 1));
  }
}
