package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ExclusiveReadTest {
  private final ExclusiveRead read = new ExclusiveRead();

  @Test
  void passesAnIoErrorToItsWaitersButNotToLaterCallers() {
    QueryException ioError = new QueryException(SqlState.IO_ERROR, "no reply");
    FutureTask<String> waiter = new FutureTask<>(() -> read.runRead(() -> "repeated"));

    assertThatThrownBy(() ->
            read.runRead(() -> {
              Thread thread = Thread.ofPlatform().start(waiter);
              while (thread.getState() != Thread.State.TIMED_WAITING) {
                LockSupport.parkNanos(1_000_000);
              }
              throw ioError;
            }))
        .isSameAs(ioError);

    assertThatThrownBy(waiter::get).cause().isSameAs(ioError);
    assertThat(read.runRead(() -> "later")).isEqualTo("later");
  }

  @Test
  void endsTheWaitOfACanceledScan() {
    ReadCancellation cancellation = new ReadCancellation();
    cancellation.cancelReads();
    Runnable scan = () -> cancellation.runReads(() -> read.runRead(() -> "unreachable"));

    assertThatThrownBy(() -> read.runRead(() -> CompletableFuture.runAsync(scan).join()))
        .cause()
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getSqlState()).isEqualTo(SqlState.QUERY_CANCELED));
  }
}
