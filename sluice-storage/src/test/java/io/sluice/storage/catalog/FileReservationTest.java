package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.PinnedMemory;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.source.ReadFailure;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FileReservationTest extends CatalogFixture {
  @Test
  void reservesFailuresUntilTheirFilesAreForgotten() {
    FileReservation reservation =
        new FileReservation("t", worker.getPool(), new ReservationGroup());
    ReadFailure failure = new ReadFailure(SqlState.IO_ERROR, "x".repeat(8000), true);
    long failureCount =
        new PinnedMemory(worker.getPool()).getLimitBytes() / failure.message().length();

    assertThatThrownBy(
            () -> {
              for (long index = 0; index < failureCount; index++) {
                reservation.addFailure(failure);
              }
            })
        .hasMessageContaining("no memory for table");

    reservation.retainFooters(Stream.empty());
    assertThatCode(() -> reservation.addFailure(failure)).doesNotThrowAnyException();
    reservation.releaseMemory();
  }
}
