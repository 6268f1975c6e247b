package io.sluice.storage.cache.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.store.ReadProgress;
import io.sluice.storage.store.StallMonitor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoadClaimsTest extends CatalogFixture {
  @Test
  void sharesProgressOfLoadWithScansThatWaitForIt() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    refreshAndScan(openCatalog(), "id");
    FileGroup group =
        worker.getCache().streamTables().findFirst().orElseThrow().listGroups().iterator().next();
    SegmentLoad load = SegmentLoad.forKeys(group, List.of(), List.of(), 1);
    StallMonitor stalls = new StallMonitor(Duration.ofSeconds(1));
    LoadClaims claims = new LoadClaims(1, stalls);
    ReadProgress loadingScan = new ReadProgress();
    ReadProgress waitingScan = new ReadProgress();
    LoadOutcome loaded = new LoadOutcome.Loaded(List.of());

    loadingScan.runReads(() ->
        claims.runClaimed(
            load,
            0,
            () -> {
              assertThat(
                      CompletableFuture.supplyAsync(() ->
                              waitingScan.runReads(() -> claims.runClaimed(load, 0, () -> loaded)))
                          .join())
                  .isInstanceOf(LoadOutcome.Deferred.class);
              assertThat(waitingScan.pollProgress()).isFalse();
              return stalls.runOperation("/healthy", () -> loaded);
            }));

    assertThat(loadingScan.pollProgress()).isTrue();
    assertThat(waitingScan.pollProgress()).isTrue();
  }
}
