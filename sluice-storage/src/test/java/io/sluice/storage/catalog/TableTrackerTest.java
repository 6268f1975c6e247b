package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.iceberg.UnreadableCommitException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TableTrackerTest extends CatalogFixture {
  private static final Duration MAX_AGE = Duration.ofSeconds(35);

  private TableTracker tracker;
  private TableState state;
  private Runnable refreshAction;
  private long pausedNanos;

  @BeforeEach
  void createTracker() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    state =
        new TableState(openCatalog().getSnapshot().findTable("t"), TableState.EMPTY.defects(), 0);
    TimeColumnSelector timeColumn = new TimeColumnSelector(() -> null);
    TableAssembler assembler = new TableAssembler("t", "t", "tenant_id", timeColumn, null);
    TableStateBuilder builder =
        new TableStateBuilder("t", assembler, null, null, worker, new VerificationScheduler());
    tracker =
        new TableTracker(
            "t",
            new TableContext(
                "t",
                "tenant_id",
                timeColumn,
                null,
                worker,
                new FileReservation("t", worker.getPool(), new ReservationGroup()),
                builder),
            () ->
                () -> {
                  refreshAction.run();
                  return state;
                },
            () -> {},
            () -> pausedNanos,
            new RefreshTiming(worker.getNanos(), 0, 0));
  }

  @Test
  void extendsMaxAgeByThreeTimesLastRefreshTime() {
    runRefresh(() -> advanceSeconds(40));
    assertExpiresAfter(35 + 3 * 40 - 40);
    runRefresh(() -> advanceSeconds(1));
    assertExpiresAfter(35 + 3 - 1);
  }

  @Test
  void appliesBaseMaxAgeAfterFailedRefresh() {
    runRefresh(() -> advanceSeconds(20));
    runRefresh(() -> {
      throw new QueryException(SqlState.IO_ERROR, "could not read");
    });
    assertExpiresAfter(35 - 20);
  }

  @Test
  void expiresStateAfterPausesOfMoreThanBaseMaxAge() {
    pauseSeconds(100);
    runRefresh(() -> advanceSeconds(40));
    pauseSeconds(35);
    assertThat(findExpiryFailure()).isNull();
    pauseSeconds(1);
    assertThat(findExpiryFailure()).hasMessageContaining("max_age_millis=35000");
  }

  @Test
  void expiresStateWithoutSnapshot() {
    for (int round = 0; round < 2; round++) {
      advanceSeconds(35);
      assertThat(tracker.expireState(MAX_AGE)).isFalse();
      advanceSeconds(1);
      assertThat(findExpiryFailure()).hasMessageContaining("its refresh has not finished");
      runRefresh(() -> state = TableState.EMPTY);
      assertThat(tracker.getState().snapshot()).isNull();
    }
  }

  @Test
  void excludesPausesFromRefreshTime() {
    runRefresh(() -> pauseSeconds(20));
    assertExpiresAfter(35 - 20);
  }

  @Test
  void servesPartialStateOnlyInPlaceOfExpiredOne() {
    runRefresh(() -> {});
    TableState exact = state;
    advanceSeconds(30);
    runRefresh(() -> state = exact.markPartial());
    advanceSeconds(5);
    assertThat(findExpiryFailure()).isNull();
    assertThat(tracker.getState()).isSameAs(exact);
    advanceSeconds(1);
    assertThat(findExpiryFailure()).isNull();
    assertThat(tracker.getState().isPartial()).isTrue();
    assertExpiresAfter(35 - 6);
  }

  @Test
  void restartsPeriodOfUnreadableCommitAfterOutage() {
    QueryException outage = new QueryException(SqlState.IO_ERROR, "could not read");
    QueryException damage = UnreadableCommitException.markFailure(outage, false);
    for (QueryException failure : List.of(damage, damage, outage, damage, damage, damage)) {
      assertThat(
              tracker.getState().snapshot() == null || tracker.getState().snapshot().mayRecover())
          .isTrue();
      advanceSeconds(20);
      runRefresh(() -> {
        throw failure;
      });
      tracker.expireState(MAX_AGE);
    }
    assertThat(tracker.getState().snapshot().mayRecover()).isFalse();
  }

  private void runRefresh(Runnable action) {
    refreshAction = action;
    tracker.getTask().requestRun().join();
  }

  private void advanceSeconds(int seconds) {
    worker.advanceTime(Duration.ofSeconds(seconds));
  }

  private void pauseSeconds(int seconds) {
    advanceSeconds(seconds);
    pausedNanos += Duration.ofSeconds(seconds).toNanos();
  }

  private QueryException findExpiryFailure() {
    tracker.expireState(MAX_AGE);
    return tracker.getState().snapshot().getFailure();
  }

  private void assertExpiresAfter(int seconds) {
    advanceSeconds(seconds);
    assertThat(findExpiryFailure()).isNull();
    advanceSeconds(1);
    assertThat(findExpiryFailure().getSqlState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
  }
}
