package io.sluice.storage.cache.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExtractPermitsTest {
  private final List<Runnable> timerActions = new ArrayList<>();
  private final ExtractPermits permits =
      new ExtractPermits(
          1,
          (_, action) -> {
            timerActions.add(action);
            return () -> {};
          });
  private final ExtractPermits.Permit first = permits.requestPermit(5);
  private final ExtractPermits.Permit younger = permits.requestPermit(9);
  private final ExtractPermits.Permit older = permits.requestPermit(7);

  @Test
  void passesEachPermitOnceToTheOldestScan() {
    assertThat(first.tryUsePermit()).isTrue();
    first.releasePermit();
    first.releasePermit();

    assertThat(older.getGranted()).isDone();
    assertThat(older.tryUsePermit()).isTrue();
    timerActions.removeFirst().run();
    assertThat(younger.getGranted()).isNotDone();
  }

  @Test
  void grantsNothingForAWithdrawnRequest() {
    older.expirePermit();
    assertThat(younger.getGranted()).isNotDone();

    first.expirePermit();
    assertThat(older.getGranted()).isNotDone();
    assertThat(younger.getGranted()).isDone();
  }

  @Test
  void takesAnUnusedPermitFromAStalledScan() {
    first.expirePermit();
    timerActions.removeFirst().run();

    assertThat(older.tryUsePermit()).isFalse();
    assertThat(younger.getGranted()).isDone();
    younger.expirePermit();
    assertThat(permits.requestPermit(11).getGranted()).isDone();
    assertThat(permits.requestPermit(12).getGranted()).isNotDone();
  }
}
