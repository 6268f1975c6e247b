package io.sluice.storage.source;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.function.Supplier;

/** Gives all concurrent users of a key one instance, and retains none itself. Thread-safe. */
final class SharedInstances<K, V> {
  private final Map<K, V> instances =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().<K, V>build().asMap();

  /** The {@code factory} runs without a lock, because it may block or be canceled. */
  V getInstance(K key, Supplier<V> factory) {
    V instance = instances.get(key);
    return instance != null ? instance : instances.merge(key, factory.get(), (first, _) -> first);
  }
}
