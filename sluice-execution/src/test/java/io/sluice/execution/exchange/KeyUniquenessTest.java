package io.sluice.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.runtime.scheduler.Waker;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class KeyUniquenessTest {
  private final KeyUniqueness uniqueness = new KeyUniqueness(true, 3);
  private final AtomicInteger wakeCount = new AtomicInteger();
  private final Waker waker = wakeCount::incrementAndGet;
  private final Batch groups = new Batch(0);

  KeyUniquenessTest() {
    groups.setUniqueKeys(true);
  }

  @Test
  void holdsOnceAllOtherSinksHaveFinishedWithoutRows() {
    uniqueness.finishSink();
    assertThat(uniqueness.tryDecide(groups, waker)).isFalse();
    assertThat(uniqueness.tryDecide(groups, waker)).isFalse();

    uniqueness.finishSink();

    assertThat(wakeCount).hasValue(1);
    assertThat(uniqueness.tryDecide(groups, waker)).isTrue();
    assertThat(uniqueness.isUnique()).isTrue();
  }

  @Test
  void failsIfASecondSinkHasRows() {
    assertThat(uniqueness.tryDecide(groups, waker)).isFalse();

    assertThat(uniqueness.tryDecide(groups, () -> {})).isTrue();
    uniqueness.finishSink();
    uniqueness.finishSink();

    assertThat(wakeCount).hasValue(1);
    assertThat(uniqueness.tryDecide(groups, waker)).isTrue();
    assertThat(uniqueness.isUnique()).isFalse();
  }

  @Test
  void failsIfASinkEndsWithoutItsRows() {
    uniqueness.finishSink();
    assertThat(uniqueness.tryDecide(groups, waker)).isFalse();

    uniqueness.abandonSink();

    assertThat(wakeCount).hasValue(1);
    assertThat(uniqueness.tryDecide(groups, waker)).isTrue();
    assertThat(uniqueness.isUnique()).isFalse();
  }

  @Test
  void failsIfASinkMayRepeatItsKeys() {
    assertThat(uniqueness.tryDecide(new Batch(0), waker)).isTrue();
    assertThat(uniqueness.isUnique()).isFalse();
  }
}
