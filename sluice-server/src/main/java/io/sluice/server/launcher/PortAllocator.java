package io.sluice.server.launcher;

import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses free ports below Linux's ephemeral range, where no outgoing connection can take them
 * before the node starts or while it restarts.
 */
final class PortAllocator {
  private static final int FIRST_PORT = 23_000;
  private static final int PORT_COUNT = 9_000;

  private final InetAddress address;
  private final int startOffset = ThreadLocalRandom.current().nextInt(PORT_COUNT);
  private int probedCount;

  PortAllocator(InetAddress address) {
    this.address = address;
  }

  /**
   * Returns {@code firstPort + index}, which must be free, or any port if {@code firstPort} is 0.
   */
  int allocatePort(String optionName, int firstPort, int index) {
    if (firstPort == 0) {
      return allocatePort();
    }
    ConfigurationException.checkRange(optionName, firstPort, 0, 65535 - index);
    if (!isFree(firstPort + index)) {
      throw new ConfigurationException(
          "%s=%d: port %d on %s is in use or cannot be bound"
              .formatted(optionName, firstPort, firstPort + index, address.getHostAddress()));
    }
    return firstPort + index;
  }

  private int allocatePort() {
    while (probedCount < PORT_COUNT) {
      int port = FIRST_PORT + (startOffset + probedCount++) % PORT_COUNT;
      if (isFree(port)) {
        return port;
      }
    }
    throw new ConfigurationException(
        "no port from %d to %d on %s is free"
            .formatted(FIRST_PORT, FIRST_PORT + PORT_COUNT - 1, address.getHostAddress()));
  }

  private boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, address)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
