package io.sluice.server.session;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.sluice.server.net.ClientWaits;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Expires when a client has made no progress for a timeout. It counts ticks, so a pause of this
 * process costs the client only one of them. Confined to the event loop.
 */
final class ReadTimer {
  private static final int TICK_COUNT = 10;

  private final EventExecutor eventLoop;
  private final long tickNanos;
  private final ClientWaits waits;
  private final Runnable expiryAction;
  private @Nullable Future<?> timer;
  private volatile LongSupplier progressSource = () -> 0;
  private final AtomicLong startCount = new AtomicLong();
  private long lastProgress;
  private int idleTickCount;

  /** Creates a timer that is among {@code waits} while it runs. */
  ReadTimer(EventExecutor eventLoop, Duration timeout, ClientWaits waits, Runnable expiryAction) {
    this.waits = waits;
    this.eventLoop = eventLoop;
    this.tickNanos = timeout.toNanos() / TICK_COUNT;
    this.expiryAction = expiryAction;
  }

  /** Starts the timer unless it runs. Each change of {@code progress} resets it. */
  void startTimer(LongSupplier progress) {
    if (timer == null) {
      progressSource = progress;
      startCount.incrementAndGet();
      lastProgress = progress.getAsLong();
      idleTickCount = 0;
      waits.startWait();
      timer =
          eventLoop.scheduleWithFixedDelay(
              () -> handleTick(progress.getAsLong()), tickNanos, tickNanos, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Returns a value that changes while a client that has had to be waited for reads. Any thread may
   * call this.
   */
  long countProgress() {
    return startCount.get() + progressSource.getAsLong();
  }

  void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
      waits.endWait();
    }
  }

  private void handleTick(long progress) {
    idleTickCount = progress == lastProgress ? idleTickCount + 1 : 0;
    lastProgress = progress;
    if (idleTickCount == TICK_COUNT) {
      stopTimer();
      expiryAction.run();
    }
  }
}
