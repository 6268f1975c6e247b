package io.sluice.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.server.session.PinnedSnapshots.Pin;
import io.sluice.storage.catalog.MemoryCatalog;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PinnedSnapshotsTest {
  private static final int LARGE_TABLE_BYTES = 300_000;

  private final MemoryPool pool = new MemoryPool(8 << 20);
  private final PinnedSnapshots pins = new PinnedSnapshots(pool);
  private final MemoryCatalog catalog = new MemoryCatalog("tenant_id");

  /** The rows of such a table are part of its snapshot. */
  private Pin replaceTableAndPin(String name, int byteCount) {
    List<Value> row = List.of(Value.fromText("x".repeat(byteCount)));
    catalog.putTable(name, List.of(new Column("text", DataType.TEXT)), List.of(row), 1);
    return pins.pinSnapshot(catalog.getSnapshot());
  }

  @Test
  void dropsTheOldestSnapshotsBeyondTheLimit() {
    List<Pin> held =
        Stream.generate(() -> replaceTableAndPin("large", LARGE_TABLE_BYTES)).limit(6).toList();
    assertThat(held)
        .extracting(pin -> pin.getSnapshot() != null)
        .containsExactly(false, true, true, true, true, true);
    assertThat(pool.getQueryBytes()).isGreaterThan(4 * LARGE_TABLE_BYTES);
    held.forEach(pins::releasePin);
    assertThat(pool.getQueryBytes()).isZero();
  }

  @Test
  void chargesNothingForWhatSnapshotsShare() {
    Pin first = replaceTableAndPin("large", LARGE_TABLE_BYTES);
    assertThat(pins.pinSnapshot(catalog.getSnapshot())).isSameAs(first);
    pins.releasePin(first);
    for (int index = 0; index < 100; index++) {
      replaceTableAndPin("small", 10);
    }
    assertThat(first.getSnapshot()).isNotNull();
  }

  @Test
  void keepsTheReservationOfWhatAnOlderSnapshotStillRetains() {
    replaceTableAndPin("large", LARGE_TABLE_BYTES);
    Pin middle = replaceTableAndPin("small", 10);
    replaceTableAndPin("large", LARGE_TABLE_BYTES);
    pins.releasePin(middle);
    assertThat(pool.getQueryBytes()).isGreaterThan(LARGE_TABLE_BYTES);
  }
}
