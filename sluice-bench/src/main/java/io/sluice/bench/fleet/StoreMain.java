package io.sluice.bench.fleet;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;

/**
 * Starts one process of the store.
 *
 * <pre>
 * StoreMain LISTEN_ADDRESS PORT server DIRECTORY
 * StoreMain LISTEN_ADDRESS PORT gateway DELAY_MILLIS SERVER_HOST:PORT...
 * </pre>
 */
public final class StoreMain {
  private static final int STRIPE_BYTES = 4 << 20;
  private static final int CONNECTION_BACKLOG = 4096;

  private StoreMain() {}

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "20000");
    System.setProperty("sun.net.httpserver.idleInterval", "900");
    System.setProperty("http.maxConnections", "16");
    System.setProperty("http.keepAlive.time.server", "600");
    InetSocketAddress address = new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1]));
    if (arguments[2].equals("server")) {
      var _ = startServer(address, Path.of(arguments[3]));
    } else {
      List<String> servers = List.of(arguments).subList(4, arguments.length);
      Duration delay = Duration.ofMillis(Long.parseLong(arguments[3]));
      var _ = startGateway(address, new StripeClient(servers, STRIPE_BYTES), delay);
    }
  }

  static HttpServer startServer(InetSocketAddress address, Path directory) throws IOException {
    HttpServer server = createHttpServer(address);
    IndexServer index = new IndexServer();
    HttpCalls.addHandler(
        server, StripeServer.PATH, new StripeServer(Files.createDirectories(directory)));
    HttpCalls.addHandler(server, IndexServer.ENTRY_PATH, index::serveEntry);
    HttpCalls.addHandler(server, IndexServer.LISTING_PATH, index::serveListing);
    server.start();
    return server;
  }

  static HttpServer startGateway(InetSocketAddress address, StripeClient stripes, Duration delay)
      throws IOException {
    HttpServer server = createHttpServer(address);
    HttpCalls.addHandler(server, "/", new S3Gateway(stripes, delay));
    server.start();
    return server;
  }

  private static HttpServer createHttpServer(InetSocketAddress address) throws IOException {
    HttpServer server = HttpServer.create(address, CONNECTION_BACKLOG);
    server.setExecutor(Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()));
    return server;
  }
}
