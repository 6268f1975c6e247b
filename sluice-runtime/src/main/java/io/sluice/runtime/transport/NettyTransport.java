package io.sluice.runtime.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transport over TCP.
 *
 * <p>A node sends to a peer over the first link that it dialed or accepted. Two nodes that dial
 * each other at once keep both connections. When one link to a peer fails, all links to it are
 * closed, so the peer observes the failure too.
 */
public final class NettyTransport implements Transport, AutoCloseable {

  private static final int LOOKUP_THREAD_COUNT = 16;

  private final EventLoops eventLoops;
  private final TransportConfig config;
  private final ThreadPoolExecutor lookupExecutor =
      new ThreadPoolExecutor(
          LOOKUP_THREAD_COUNT,
          LOOKUP_THREAD_COUNT,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("sluice-lookup").daemon().factory());
  private final MessageRouter router = new MessageRouter();
  private final Channel serverChannel;
  private final NodeAddress localAddress;

  /** The open links of each peer, in immutable lists that are replaced under this object's lock. */
  private final Map<NodeAddress, List<Link>> links = new ConcurrentHashMap<>();

  private final LongAdder sentMessageCount = new LongAdder();
  private volatile boolean closed;

  /**
   * Binds the port. Connections are accepted only after {@link #acceptConnections}.
   *
   * @throws IOException if the port cannot be bound
   */
  public NettyTransport(EventLoops eventLoops, TransportConfig config) throws IOException {
    this.eventLoops = eventLoops;
    this.config = config;
    lookupExecutor.allowCoreThreadTimeOut(true);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops.getGroup())
            .channel(eventLoops.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(createInitializer(null, null))
            .bind(config.listenHost(), config.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on host=%s, port=%d: %s"
              .formatted(config.listenHost(), config.port(), binding.cause().getMessage()),
          binding.cause());
    }
    serverChannel = binding.channel();
    int port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
    localAddress = new NodeAddress(config.advertisedHost(), port);
  }

  /** Starts accepting connections. Call it after the handlers are registered. */
  public void acceptConnections() {
    serverChannel.config().setAutoRead(true);
  }

  @Override
  public NodeAddress getLocalAddress() {
    return localAddress;
  }

  @Override
  public <M extends Message> void registerHandler(MessageType<M> type, MessageHandler<M> handler) {
    router.registerHandler(type, handler);
  }

  @Override
  public void addLinkListener(LinkListener listener) {
    router.addLinkListener(listener);
  }

  @Override
  public void send(NodeAddress peer, int priority, Message message) {
    if (peer.equals(localAddress)) {
      message.handleDequeue();
      router.deliverMessage(localAddress, message);
      return;
    }
    sentMessageCount.increment();
    while (!closed) {
      List<Link> peerLinks = links.get(peer);
      Link link = peerLinks != null ? peerLinks.getFirst() : openLink(peer, message);
      if (link.getWriter().tryQueueMessage(priority, message)) {
        return;
      }
    }
    message.handleDequeue();
  }

  /** Returns the number of peers with an open link. */
  public int getPeerCount() {
    return links.size();
  }

  /** Returns the number of messages that were queued for other nodes. */
  public long getSentMessageCount() {
    return sentMessageCount.sum();
  }

  /**
   * Closes the port and every link. Later messages to peers are dropped. Link listeners are not
   * called, because their event loop may terminate before the links have closed.
   */
  @Override
  public void close() {
    closed = true;
    serverChannel.close().awaitUninterruptibly();
    for (List<Link> peerLinks : links.values()) {
      peerLinks.forEach(link -> link.requestFailure("the node is shutting down"));
    }
  }

  TransportConfig getConfig() {
    return config;
  }

  MessageRouter getRouter() {
    return router;
  }

  synchronized void addAcceptedLink(NodeAddress peer, Link link) {
    List<Link> peerLinks = new ArrayList<>(links.getOrDefault(peer, List.of()));
    peerLinks.add(link);
    links.put(peer, List.copyOf(peerLinks));
  }

  /** Removes {@code link}, which takes no more messages, and leaves the peer's other links. */
  synchronized void removeIdleLink(NodeAddress peer, Link link) {
    links.computeIfPresent(
        peer,
        (_, peerLinks) -> {
          List<Link> others = peerLinks.stream().filter(other -> other != link).toList();
          return others.isEmpty() ? null : others;
        });
  }

  /** Closes the failed {@code link} and the peer's other links, and reports the failure once. */
  void removeLink(NodeAddress peer, Link link, String reason) {
    List<Link> peerLinks;
    synchronized (this) {
      peerLinks = links.get(peer);
      if (peerLinks == null || !peerLinks.contains(link)) {
        return;
      }
      links.remove(peer);
    }
    for (Link peerLink : peerLinks) {
      peerLink.getWriter().close();
      if (peerLink != link) {
        peerLink.requestFailure(reason);
      }
    }
    if (!closed) {
      router.reportLinkFailure(peer, reason);
    }
  }

  private synchronized Link openLink(NodeAddress peer, Message firstMessage) {
    List<Link> peerLinks = links.get(peer);
    if (peerLinks != null) {
      return peerLinks.getFirst();
    }
    io.netty.channel.EventLoop eventLoop =
        (firstMessage.opensControlLink() ? eventLoops.getControlGroup() : eventLoops.getGroup())
            .next();
    Link link = new Link(this, eventLoop, peer);
    links.put(peer, List.of(link));
    long timeoutMillis =
        config.heartbeatInterval().toMillis() * TransportConfig.MISSED_HEARTBEAT_LIMIT;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(eventLoops.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(timeoutMillis))
            .handler(createInitializer(link, peer));
    // Dialing from a task keeps an immediate failure's listeners off the sender's stack.
    resolveAddress(peer)
        .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
        .whenCompleteAsync(
            (address, failure) -> {
              if (failure != null) {
                link.failLink("cannot resolve host=%s: %s".formatted(peer.host(), failure));
                return;
              }
              bootstrap
                  .connect(address)
                  .addListener(connection -> {
                    if (!connection.isSuccess()) {
                      link.failLink(String.valueOf(connection.cause().getMessage()));
                    }
                  });
            },
            eventLoop);
    return link;
  }

  /** A lookup blocks while the name server is silent, so it does not run on a network thread. */
  private CompletableFuture<InetSocketAddress> resolveAddress(NodeAddress peer) {
    CompletableFuture<InetSocketAddress> address = new CompletableFuture<>();
    Runnable lookup =
        () -> {
          try {
            if (!address.isDone()) {
              address.complete(
                  new InetSocketAddress(InetAddress.getByName(peer.host()), peer.port()));
            }
          } catch (UnknownHostException e) {
            address.completeExceptionally(e);
          }
        };
    if (NetUtil.createByteArrayFromIpAddressString(peer.host()) != null) {
      lookup.run();
    } else {
      lookupExecutor.execute(lookup);
    }
    return address;
  }

  /** Both arguments are null for accepted connections. */
  private ChannelInitializer<SocketChannel> createInitializer(
      @Nullable Link dialedLink, @Nullable NodeAddress peer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        configureSocket(channel);
        Supplier<SslContext> tlsSource = peer == null ? config.serverTls() : config.clientTls();
        if (tlsSource != null) {
          SslContext tls = tlsSource.get();
          SslHandler handler =
              peer == null
                  ? tls.newHandler(channel.alloc())
                  : tls.newHandler(channel.alloc(), peer.host(), peer.port());
          // The link's own timeout covers the handshake, and survives a pause of this process.
          handler.setHandshakeTimeoutMillis(0);
          channel.pipeline().addLast(handler);
        }
        Link link =
            dialedLink != null
                ? dialedLink
                : new Link(NettyTransport.this, channel.eventLoop(), null);
        channel.pipeline().addLast(link);
      }
    };
  }

  private static void configureSocket(SocketChannel channel) {
    channel
        .config()
        .setTcpNoDelay(true)
        .setWriteBufferWaterMark(new WriteBufferWaterMark(32 << 10, 64 << 10))
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(512, 4 << 10, 256 << 10).maxMessagesPerRead(2));
    EventLoops.limitUnsentBytes(channel);
    EventLoops.limitRetransmissionBackoff(channel);
  }
}
