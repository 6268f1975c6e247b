import io.sluice.runtime.scheduler.KernelScheduling;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how long a thread that blocks on a socket waits for a core that busy threads occupy.
 * Arguments: "server PORT BUSY_THREAD_COUNT default|short" or "client PORT". Pin them to different
 * cores.
 */
public final class KernelWakeLatency {
  private static final int SAMPLE_COUNT = 2_000;
  private static final long SERVICE_NANOS = 40_000;

  public static void main(String[] arguments) throws Exception {
    int port = Integer.parseInt(arguments[1]);
    if (arguments[0].equals("client")) {
      runClient(port);
    } else {
      runServer(port, Integer.parseInt(arguments[2]), arguments[3].equals("short"));
    }
  }

  private static void runServer(int port, int busyCount, boolean shortSlice) throws Exception {
    for (int index = 0; index < busyCount; index++) {
      Thread.ofPlatform().daemon().start(() -> spinFor(Long.MAX_VALUE));
    }
    if (shortSlice) {
      KernelScheduling.requestShortQuantum();
    }
    try (ServerSocket server = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        Socket socket = server.accept()) {
      socket.setTcpNoDelay(true);
      while (socket.getInputStream().read() >= 0) {
        spinFor(SERVICE_NANOS);
        socket.getOutputStream().write(1);
      }
    }
  }

  private static void runClient(int port) throws Exception {
    long[] micros = new long[SAMPLE_COUNT];
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setTcpNoDelay(true);
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1_000_000));
        long startNanos = System.nanoTime();
        socket.getOutputStream().write(1);
        socket.getInputStream().read();
        micros[index] = (System.nanoTime() - startNanos) / 1_000;
      }
    }
    Arrays.sort(micros);
    System.out.printf(
        "round trip: p50=%d us, p90=%d us, p99=%d us%n",
        micros[SAMPLE_COUNT / 2], micros[SAMPLE_COUNT * 9 / 10], micros[SAMPLE_COUNT * 99 / 100]);
  }

  private static void spinFor(long nanos) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < nanos) {
      Thread.onSpinWait();
    }
  }
}
