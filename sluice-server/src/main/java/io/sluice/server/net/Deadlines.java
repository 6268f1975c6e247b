package io.sluice.server.net;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Timers that end with their connection, so that they do not keep its state reachable. */
public final class Deadlines {
  private Deadlines() {}

  /** Runs {@code action} on the channel's event loop after {@code delay}, if it is still open. */
  public static Future<?> scheduleUnlessClosed(Channel channel, Duration delay, Runnable action) {
    Future<?> timer = channel.eventLoop().schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
    return timer;
  }
}
