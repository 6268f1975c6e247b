package io.sluice.cluster;

import io.sluice.runtime.transport.NodeAddress;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the configured coordinators to addresses. A look-up blocks, so it runs in the background
 * and callers get the last result. Thread-safe.
 */
final class CoordinatorResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorResolver.class);
  private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final List<String> names;
  private final Executor executor;
  private final Map<String, List<NodeAddress>> addressesByName = new ConcurrentHashMap<>();
  private final AtomicBoolean isResolving = new AtomicBoolean();
  private volatile long resolvedNanos;

  /** Resolves {@code names}, each of the form {@code HOST:PORT}, before it returns. */
  CoordinatorResolver(List<String> names, Executor executor) {
    this.names = names;
    this.executor = executor;
    resolveNames();
  }

  List<NodeAddress> getAddresses() {
    if (System.nanoTime() - resolvedNanos > REFRESH_NANOS
        && isResolving.compareAndSet(false, true)) {
      executor.execute(this::resolveNames);
    }
    return addressesByName.values().stream().flatMap(List::stream).distinct().toList();
  }

  /** A name that does not resolve keeps its previous addresses. */
  private void resolveNames() {
    for (String name : names) {
      int separatorIndex = name.lastIndexOf(':');
      int port = Integer.parseInt(name.substring(separatorIndex + 1));
      try {
        addressesByName.put(
            name,
            Arrays.stream(InetAddress.getAllByName(name.substring(0, separatorIndex)))
                .map(address -> new NodeAddress(address.getHostAddress(), port))
                .toList());
      } catch (UnknownHostException exception) {
        LOGGER.warn("Cannot resolve coordinator {}: {}", name, exception.getMessage());
      }
    }
    resolvedNanos = System.nanoTime();
    isResolving.set(false);
  }
}
