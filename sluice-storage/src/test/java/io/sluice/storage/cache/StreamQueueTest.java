package io.sluice.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.memory.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each scan needs the whole pool, so only one has buffers at a time. */
class StreamQueueTest {
  private static final long POOL_BYTES = 1 << 20;

  private final List<Scan> yieldedScans = new ArrayList<>();
  private final StreamQueue queue =
      new StreamQueue(
          new MemoryPool(POOL_BYTES),
          (_, action) -> {
            action.run();
            return () -> {};
          });

  @Test
  void tenantsTakeTurns() {
    Scan holder = new Scan("busy");
    queue.addHolder(holder, POOL_BYTES);
    List<Scan> backlog = Stream.generate(() -> new Scan("busy")).limit(5).toList();
    backlog.forEach(scan -> assertThat(queue.tryTakeTurn(scan, POOL_BYTES)).isFalse());
    Scan other = new Scan("other");
    yieldedScans.clear();

    assertThat(queue.tryTakeTurn(other, POOL_BYTES)).isFalse();
    assertThat(yieldedScans).containsExactly(holder);

    queue.removeMember(holder);
    assertThat(queue.tryTakeTurn(backlog.getFirst(), POOL_BYTES)).isTrue();
    queue.addHolder(backlog.getFirst(), POOL_BYTES);
    queue.removeMember(backlog.getFirst());
    assertThat(queue.tryTakeTurn(backlog.get(1), POOL_BYTES)).isFalse();
    assertThat(queue.tryTakeTurn(other, POOL_BYTES)).isTrue();
  }

  private final class Scan implements StreamQueue.Member {
    private final String tenant;

    Scan(String tenant) {
      this.tenant = tenant;
    }

    @Override
    public String getTenant() {
      return tenant;
    }

    @Override
    public void admitStreams() {}

    @Override
    public void yieldBuffers() {
      yieldedScans.add(this);
    }
  }
}
