package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.StoredObject;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatisticsVerifierTest extends CatalogFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAFileUnlessItsPartHasBeenDecoded(boolean isDecoded) throws Exception {
    // No refresh waits for a file of this size.
    files.writeFile(
        "t/a.parquet",
        "SELECT i // 100000 AS tenant_id FROM range(%d) t(i)"
            .formatted(StatisticsVerifier.AWAITED_ROW_COUNT + 1));
    TableSnapshot table = openCatalog().getSnapshot().findTable("t");
    long partId = table.listManifests().getFirst().parts().getFirst().id();
    // Another node counts none of the catalog's reads.
    FooterCache footers = new TestWorker(directory.toString(), 1 << 28).getStorage().getFooters();
    String location = directory.resolve("t").toString();
    StoredObject object =
        footers
            .getStore()
            .identifyContent(footers.getStore().listObjects(location).getFirst(), null);
    ParquetFooter footer = footers.getFooter(object);
    VerificationScheduler scheduler = new VerificationScheduler();
    scheduler.trustDecodedParts(id -> id == (isDecoded ? partId : ~partId));
    StatisticsVerifier verifier = new StatisticsVerifier(scheduler, footers, worker, _ -> {});
    verifier.verifyFiles(
        new FileBinder(table.getDefinition().getLayout(), location, List.of()),
        Set.of(),
        List.of(
            new TableFile.Parsed(
                CatalogFile.summarizeFooter(object, footer, Set.of()),
                FileSchema.summarizeFooter(footer))));
    long readBytes = footers.getStore().getReadBytes();

    verifier.takeNextRead().run();

    assertThat(footers.getStore().getReadBytes() == readBytes).isEqualTo(isDecoded);
  }
}
