package io.sluice.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/**
 * Computes each expected result once, one at a time. It holds no monitor, which the lock check of
 * {@code BlockingCalls} would attribute to the simulated nodes on the same thread.
 */
final class ReferenceCache<V> {
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<String, V> results = new HashMap<>();

  V getResult(String key, Function<String, V> computation) {
    lock.lock();
    try {
      return results.computeIfAbsent(key, computation);
    } finally {
      lock.unlock();
    }
  }
}
