package io.sluice.runtime.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.sluice.runtime.error.BackgroundFailures;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Reports the exceptions of timers. Netty would keep them in futures that nobody reads, and would
 * end a periodic timer.
 */
final class ReportingEventLoop extends SingleThreadIoEventLoop {
  ReportingEventLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlers) {
    super(group, executor, handlers);
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable action, long delay, TimeUnit unit) {
    return super.schedule(() -> BackgroundFailures.runAction(action), delay, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable action, long initialDelay, long period, TimeUnit unit) {
    return super.scheduleAtFixedRate(
        () -> BackgroundFailures.runAction(action), initialDelay, period, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable action, long initialDelay, long delay, TimeUnit unit) {
    return super.scheduleWithFixedDelay(
        () -> BackgroundFailures.runAction(action), initialDelay, delay, unit);
  }
}
