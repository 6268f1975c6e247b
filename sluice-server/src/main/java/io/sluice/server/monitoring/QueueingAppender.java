package io.sluice.server.monitoring;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Writes lines on a thread of its own, and drops them while {@code capacityBytes} are queued.
 * Logback's own queue counts events, each of which can retain any amount of memory.
 */
final class QueueingAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
  static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

  /** The array's header, the task and the queue's node. */
  private static final int LINE_OVERHEAD_BYTES = 64;

  private final JsonLogLayout layout = new JsonLogLayout();
  private final long capacityBytes;
  private final Consumer<byte[]> lineWriter;
  private final Runnable closeAction;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("sluice-log").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  QueueingAppender(long capacityBytes, Consumer<byte[]> lineWriter, Runnable closeAction) {
    this.capacityBytes = capacityBytes;
    this.lineWriter = lineWriter;
    this.closeAction = closeAction;
  }

  @Override
  public void start() {
    executor.prestartAllCoreThreads();
    super.start();
  }

  /** Waits for the queued lines, for up to {@link #FLUSH_TIMEOUT}. */
  @Override
  public void stop() {
    super.stop();
    executor.execute(closeAction);
    executor.shutdown();
    try {
      var _ = executor.awaitTermination(FLUSH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (queuedBytes.get() >= capacityBytes) {
      return;
    }
    byte[] line = layout.doLayout(event).getBytes(StandardCharsets.UTF_8);
    queuedBytes.addAndGet(line.length + LINE_OVERHEAD_BYTES);
    executor.execute(() -> {
      queuedBytes.addAndGet(-line.length - LINE_OVERHEAD_BYTES);
      lineWriter.accept(line);
    });
  }
}
