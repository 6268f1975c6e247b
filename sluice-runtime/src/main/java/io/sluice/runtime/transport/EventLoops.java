package io.sluice.runtime.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sluice.runtime.io.EventLoop;
import io.sluice.runtime.scheduler.KernelScheduling;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The network threads of a node, shared by links and client sockets: epoll if available, else NIO.
 */
public final class EventLoops implements AutoCloseable {
  private static final int MAX_UNSENT_BYTES = 128 << 10;

  private static final int IPPROTO_TCP = 6;
  private static final ChannelOption<Integer> TCP_THIN_LINEAR_TIMEOUTS =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", IPPROTO_TCP, 16);
  private static final ChannelOption<Integer> TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", IPPROTO_TCP, 44);

  /** The lowest maximum that Linux accepts. */
  private static final int MAX_RETRANSMISSION_MILLIS = 1_000;

  private final EventLoopGroup group;
  private final EventLoopGroup controlGroup;

  /** Starts {@code threadCount} threads that serve all sockets. */
  public EventLoops(int threadCount) {
    this(threadCount, 0);
  }

  /**
   * Starts {@code threadCount} threads, and {@code controlThreadCount} more for the links that
   * {@linkplain Message#opensControlLink carry no exchanges}. The others, which mostly serve heavy
   * queries, then give way to these and to the foreground compute threads.
   */
  public EventLoops(int threadCount, int controlThreadCount) {
    if (controlThreadCount == 0) {
      group = startGroup(threadCount, "sluice-network", KernelScheduling::requestShortQuantum);
      controlGroup = group;
    } else {
      group = startGroup(threadCount, "sluice-network", KernelScheduling::lowerPriority);
      controlGroup =
          startGroup(controlThreadCount, "sluice-control", KernelScheduling::requestShortQuantum);
    }
  }

  private static EventLoopGroup startGroup(
      int threadCount, String name, Runnable threadInitializer) {
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory(name, true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
          @Override
          protected IoEventLoop newChild(
              Executor executor, IoHandlerFactory handlers, Object... arguments) {
            return new ReportingEventLoop(this, executor, handlers);
          }
        };
    // Netty starts a thread on first use; starting them now keeps the thread count constant.
    group.forEach(loop -> loop.execute(threadInitializer));
    return group;
  }

  /**
   * Bounds the unsent bytes of {@code channel} in the kernel, which lie outside the memory cap and
   * which an urgent message cannot overtake.
   */
  public static void limitUnsentBytes(Channel channel) {
    if (channel instanceof EpollSocketChannel epollChannel) {
      epollChannel.config().setTcpNotSentLowAt(MAX_UNSENT_BYTES);
    }
  }

  /**
   * Keeps TCP from doubling its retransmission timeout. Otherwise four consecutive losses on a
   * congested network silence a link for longer than its heartbeats allow (journal/scale.md).
   */
  static void limitRetransmissionBackoff(Channel channel) {
    if (channel instanceof EpollSocketChannel) {
      try {
        channel.config().setOption(TCP_THIN_LINEAR_TIMEOUTS, 1);
        channel.config().setOption(TCP_RTO_MAX_MS, MAX_RETRANSMISSION_MILLIS);
      } catch (ChannelException _) {
        // Linux before 6.15 lacks the second option. The first covers links with little in flight.
      }
    }
  }

  public EventLoopGroup getGroup() {
    return group;
  }

  EventLoopGroup getControlGroup() {
    return controlGroup;
  }

  public Class<? extends ServerChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /** Returns one of the threads, for timers and serial work. */
  public EventLoop chooseEventLoop() {
    return EventLoop.wrapExecutor(controlGroup.next());
  }

  @Override
  public void close() {
    for (EventLoopGroup loops : List.of(controlGroup, group)) {
      loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }
}
