package io.sluice.server.node;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.EventLoops;
import io.sluice.server.config.ConfigPart;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.http.HttpConnection;
import io.sluice.server.http.HttpContext;
import io.sluice.server.monitoring.QueryLog;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.net.CloseReasons;
import io.sluice.server.net.Deadlines;
import io.sluice.server.postgres.PostgresConnection;
import io.sluice.server.security.ClusterSecurity;
import io.sluice.server.security.NodeCertificates;
import io.sluice.server.session.IngestGateway;
import io.sluice.server.session.PinnedSnapshots;
import io.sluice.server.session.QueryGateway;
import io.sluice.server.session.QueryRateLimiter;
import io.sluice.server.session.ServerContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A node's HTTP port, and a coordinator's PostgreSQL port, on the node's network threads. */
public final class ClientPorts implements AutoCloseable {
  /**
   * Has room for the largest token of the PostgreSQL port beside the other headers of a browser.
   */
  private static final int MAX_HTTP_HEADER_BYTES = 16 << 10;

  private static final int ACCEPT_BACKLOG = 8192;
  private static final int PARSING_THREAD_COUNT = 2;

  /** Each turn also starts a TLS handshake, so a burst must be accepted in few turns. */
  private static final int ACCEPTS_PER_TURN = 128;

  @FunctionalInterface
  private interface PipelineBuilder {
    void addHandlers(Channel channel, boolean isOverLimit);
  }

  private final EventLoops eventLoops;
  private final InetAddress listenAddress;
  private final ClientLimits limits;
  private final QueryLog queryLog;
  private final @Nullable ClusterSecurity security;
  private final ChannelGroup channels;
  private final List<Channel> listeners = new CopyOnWriteArrayList<>();

  /** A coordinator has series for each tenant, which take too long for a network thread. */
  private final ExecutorService metricsExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("sluice-metrics").daemon().factory());

  /** Parses the requests that take too long for a network thread. */
  private final ThreadPoolExecutor parsingExecutor =
      new ThreadPoolExecutor(
          PARSING_THREAD_COUNT,
          PARSING_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("sluice-parsing").daemon().factory());

  private @Nullable QueryGateway gateway;
  private @Nullable IngestGateway ingest;
  private @Nullable Future<?> sampling;
  private int pgPort;
  private int httpPort;

  private ClientPorts(
      NodeOptions options,
      @Nullable ConfigPart users,
      @Nullable Supplier<NodeCertificates> certificates,
      EventLoops eventLoops,
      MemoryPool pool) {
    this.eventLoops = eventLoops;
    this.listenAddress = options.common.listenAddress;
    this.limits = new ClientLimits(options, pool);
    this.queryLog = new QueryLog(options.common.hasQueryLog);
    this.channels = new DefaultChannelGroup(eventLoops.getGroup().next(), true);
    this.security =
        certificates == null
            ? null
            : ClusterSecurity.loadSecurity(
                Objects.requireNonNull(users),
                options.getTokenOptions(),
                options.common.maxCredentialStaleness,
                certificates,
                (int) StreamSupport.stream(eventLoops.getGroup().spliterator(), false).count(),
                // A queued handshake keeps its state after its connection has closed.
                Math.ceilDiv(options.getMaxConnections(), 4));
  }

  /** Starts listening. {@code service} is null on a worker, which opens only the HTTP port. */
  public static ClientPorts openPorts(
      NodeOptions options,
      @Nullable ConfigPart users,
      @Nullable Supplier<NodeCertificates> certificates,
      EventLoops eventLoops,
      MemoryPool pool,
      NodeMonitor monitor,
      @Nullable QueryService service) {
    ClientPorts ports = new ClientPorts(options, users, certificates, eventLoops, pool);
    try {
      ports.bindPorts(options, pool, monitor, service);
      return ports;
    } catch (RuntimeException e) {
      ports.close();
      throw e;
    }
  }

  /** Returns the bound PostgreSQL port, or 0 on a worker. */
  public int getPgPort() {
    return pgPort;
  }

  public int getHttpPort() {
    return httpPort;
  }

  /** Refuses further logins. */
  public void startDraining() {
    limits.startDraining();
  }

  /** See {@link ClientLimits#pollRequests}. */
  boolean pollRequests() {
    return limits.pollRequests();
  }

  /** Returns whether every client has received the results of its queries. */
  public boolean isIdle() {
    return (gateway == null || gateway.countOpenResults() == 0)
        && (ingest == null || ingest.isIdle())
        && limits.getWriteWaits().countCurrentWaits() == 0;
  }

  /** Returns whether every open result waits for its client. */
  public boolean isClientBlocked() {
    return gateway == null
        || gateway.countOpenResults() <= gateway.getResultWaits().countCurrentWaits();
  }

  /** Returns a count that grows while a client reads a result that has had to wait for it. */
  public long countClientProgress() {
    return limits.getWriteWaits().countTransitions()
        + (gateway == null ? 0 : gateway.getResultWaits().countTransitions());
  }

  /** Closes the ports and every client connection. */
  @Override
  public void close() {
    QueryException reason =
        new QueryException(
            SqlState.ADMIN_SHUTDOWN, "canceling statement because the node is stopping");
    channels.forEach(channel -> CloseReasons.setReason(channel, reason));
    channels.forEach(ClientPorts::closeChannel);
    channels.close().awaitUninterruptibly();
    queryLog.stopDeferringWrites();
    if (sampling != null) {
      sampling.cancel(false);
    }
    if (ingest != null) {
      ingest.close();
    }
    metricsExecutor.shutdown();
    parsingExecutor.shutdown();
    if (security != null) {
      security.close();
    }
  }

  /** Closes {@code channel} even if its TLS close_notify is queued behind unread rows. */
  static void closeChannel(Channel channel) {
    ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
    channel.close();
    if (tlsContext != null) {
      tlsContext.close();
    }
  }

  private void bindPorts(
      NodeOptions options, MemoryPool pool, NodeMonitor monitor, @Nullable QueryService service) {
    QueryStatistics statistics = service == null ? new QueryStatistics() : service.getStatistics();

    if (service != null) {
      // All threads start with the node.
      metricsExecutor.execute(() -> {});
      sampling =
          eventLoops.getGroup().scheduleAtFixedRate(statistics::takeSample, 0, 1, TimeUnit.SECONDS);
      parsingExecutor.prestartAllCoreThreads();
      gateway =
          new QueryGateway(
              service,
              limits.getRequestMemory(),
              parsingExecutor,
              new QueryRateLimiter(options.common.maxQueryRate),
              options.common.clientReadTimeout,
              statistics,
              queryLog);
      ingest = options.common.ingests ? new IngestGateway(options, pool, service) : null;
      ServerContext server =
          new ServerContext(gateway, limits, new PinnedSnapshots(pool), ingest, security);
      pgPort =
          bindPort(
              "--pg-port",
              options.pgPort,
              (channel, isOverLimit) ->
                  channel.pipeline().addLast(new PostgresConnection(channel, server, isOverLimit)));
    }
    HttpContext http =
        new HttpContext(
            options.getNodeId(),
            options.role,
            monitor,
            statistics,
            service == null ? Runnable::run : metricsExecutor,
            limits,
            security,
            gateway,
            ingest);
    httpPort =
        bindPort(
            "--http-port",
            options.httpPort,
            (channel, isOverLimit) -> {
              if (security != null) {
                // Health checks may come without TLS; all other requests are then refused.
                channel.pipeline().addLast(createOptionalTlsHandler(security));
              }
              channel
                  .pipeline()
                  .addLast(
                      new HttpRequestDecoder(
                          new HttpDecoderConfig().setMaxHeaderSize(MAX_HTTP_HEADER_BYTES)),
                      new HttpConnection(channel, http, isOverLimit));
            });
  }

  private static OptionalSslHandler createOptionalTlsHandler(ClusterSecurity security) {
    NodeCertificates certificates = security.certificates().get();
    return new OptionalSslHandler(certificates.clientPortContext()) {
      @Override
      protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext tlsContext) {
        return security.createTlsHandler(certificates, context.alloc());
      }
    };
  }

  private int bindPort(String optionName, int port, PipelineBuilder pipelineBuilder) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops.getGroup())
            .channel(eventLoops.getServerChannelClass())
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                // Netty's guess whether more is readable would end each turn after one accept.
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(ACCEPTS_PER_TURN))
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            // One read bounds what a connection buffers beyond its read-ahead.
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(64, 2 << 10, 16 << 10))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    EventLoops.limitUnsentBytes(channel);
                    acceptConnection(channel, pipelineBuilder);
                  }
                })
            .bind(listenAddress, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new ConfigurationException(
          "cannot listen on %s with %s=%d: %s"
              .formatted(
                  listenAddress.getHostAddress(), optionName, port, binding.cause().getMessage()));
    }
    channels.add(binding.channel());
    listeners.add(binding.channel());
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  private void acceptConnection(Channel channel, PipelineBuilder pipelineBuilder) {
    boolean isOverLimit = !limits.admitConnection();
    channels.add(channel);
    channel
        .closeFuture()
        .addListener(_ -> {
          limits.releaseConnection();
          updateAccepting();
        });
    if (isOverLimit) {
      Deadlines.scheduleUnlessClosed(channel, ClientLimits.OVERFLOW_TIMEOUT, channel::close);
      updateAccepting();
    }
    pipelineBuilder.addHandlers(channel, isOverLimit);
  }

  /** Pauses the ports rather than closing excess connections, so that each gets its refusal. */
  private synchronized void updateAccepting() {
    listeners.forEach(listener -> listener.config().setAutoRead(limits.canAcceptConnections()));
  }
}
