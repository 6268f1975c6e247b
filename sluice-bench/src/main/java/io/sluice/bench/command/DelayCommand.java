package io.sluice.bench.command;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Gives a server on loopback, such as an object store, the latency of a remote one. */
@Command(
    name = "delay",
    description = "Forwards a loopback port, delaying each request. Runs until stopped.")
final class DelayCommand implements Callable<Integer> {
  private static final int BUFFER_BYTES = 64 * 1024;

  @Option(names = "--port", required = true, description = "The port to listen on.")
  int port;

  @Option(names = "--server-port", required = true, description = "The port of the server.")
  int serverPort;

  @Option(names = "--millis", description = "The delay of each read from a client.")
  int delayMillis = 30;

  @Override
  public Integer call() throws IOException {
    try (ServerSocket listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.startVirtualThread(() -> forwardBytes(client, server, delayMillis));
        Thread.startVirtualThread(() -> forwardBytes(server, client, 0));
      }
    }
  }

  private static void forwardBytes(Socket source, Socket target, int delayMillis) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        Thread.sleep(delayMillis);
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException _) {
      // Either end has closed the connection, and the other sees that as its end.
    }
  }
}
