package io.sluice.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.source.TenantBuckets;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private final TestWorker worker = new TestWorker("unused", 1 << 26);
  private final WarmUp warmUp = worker.getCache().getWarmUp();
  private long compilationMillis;

  @Test
  void isReadyAtOnceIfNoColumnIsHot() {
    worker.getCache().startWarmUp(() -> compilationMillis);
    assertThat(warmUp.isLoading()).isTrue();

    warmUp.recordAdvice(false);

    assertThat(warmUp.isReady()).isTrue();
  }

  @Test
  void takesQueriesAfterLoadingAndIsReadyAfterRunningThem() {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "t",
        List.of(new Column("tenant_id", DataType.INTEGER)),
        List.of(List.of(Value.fromLong(1))),
        1);
    worker.getCache().startWarmUp(() -> compilationMillis);
    worker
        .getCache()
        .getPreloader()
        .addTargets(
            TestWorker.listManifests(catalog.getSnapshot().findTable("t")),
            BitSet.valueOf(new long[] {1}));
    warmUp.recordAdvice(true);
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    assertThat(warmUp.isLoading()).isTrue();

    worker.runOperations();
    assertThat(warmUp.isLoading()).isFalse();
    assertThat(warmUp.isReady()).isFalse();

    compilationMillis += 15_000;
    worker.advanceTime(Duration.ofSeconds(20));
    assertThat(warmUp.isReady()).isFalse();

    worker.advanceTime(Duration.ofSeconds(20));
    assertThat(warmUp.isReady()).isTrue();
  }
}
