package io.sluice.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExtractPermitsTest {
  @Test
  void passesEachPermitOnceToTheOldestScan() {
    ExtractPermits permits = new ExtractPermits(1);
    ExtractPermits.Permit first = permits.requestPermit(5);
    ExtractPermits.Permit younger = permits.requestPermit(9);
    ExtractPermits.Permit older = permits.requestPermit(7);
    assertThat(first.getGranted()).isDone();

    first.releasePermit();
    first.releasePermit();
    assertThat(older.getGranted()).isDone();
    assertThat(younger.getGranted()).isNotDone();

    older.releasePermit();
    younger.releasePermit();
    assertThat(permits.requestPermit(11).getGranted()).isDone();
    assertThat(permits.requestPermit(12).getGranted()).isNotDone();
  }
}
