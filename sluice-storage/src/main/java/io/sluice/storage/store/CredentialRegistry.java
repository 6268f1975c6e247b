package io.sluice.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.columnar.VectorHasher;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The vended credentials that a node knows, by scope. A scope is one table, so a credential never
 * signs another table's request. A coordinator receives them with each table, and a worker requests
 * them from the coordinators. Thread-safe.
 */
public final class CredentialRegistry {
  private static final int MAX_REMOTE_SCOPE_COUNT = 512;
  private static final Duration REMOTE_LIFETIME = Duration.ofMinutes(1);

  /** The other nodes that know credentials. */
  @FunctionalInterface
  public interface RemoteSource {
    /** Blocks, and returns any node's credentials of {@code scope} that pass {@code filter}. */
    Optional<CredentialSet> requestCredentials(String scope, Predicate<CredentialSet> filter);
  }

  private final Map<String, CredentialSet> localCredentials = new ConcurrentHashMap<>();
  private final Cache<String, CredentialSet> remoteCredentials =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_REMOTE_SCOPE_COUNT)
          .expireAfterWrite(REMOTE_LIFETIME)
          .build();

  private volatile RemoteSource remoteSource = (_, _) -> Optional.empty();

  /**
   * Returns the scope of the catalog's table {@code qualifiedName}, which is equal on all nodes.
   */
  public static String computeScope(String qualifiedName) {
    byte[] bytes = qualifiedName.getBytes(StandardCharsets.UTF_8);
    return LocalVersion.formatHash(VectorHasher.computeFingerprint(bytes, 0, bytes.length));
  }

  public void setRemoteSource(RemoteSource source) {
    remoteSource = source;
  }

  public void setCredentials(String scope, CredentialSet credentials) {
    localCredentials.put(scope, credentials);
  }

  public void removeCredentials(String scope) {
    localCredentials.remove(scope);
  }

  /** Returns what this node has received from the catalog. Asks no other node. */
  public Optional<CredentialSet> findLocalCredentials(String scope) {
    return Optional.ofNullable(localCredentials.get(scope));
  }

  CredentialSet findCredentials(String scope) {
    return findCredentials(scope, _ -> true).orElse(CredentialSet.EMPTY);
  }

  /** Returns credentials of {@code scope} that pass {@code filter}, if any node has some. */
  Optional<CredentialSet> findCredentials(String scope, Predicate<CredentialSet> filter) {
    return findLocalCredentials(scope)
        .filter(filter)
        .or(() -> Optional.ofNullable(remoteCredentials.getIfPresent(scope)).filter(filter))
        .or(() -> {
          Optional<CredentialSet> reply = remoteSource.requestCredentials(scope, filter);
          reply.ifPresent(credentials -> remoteCredentials.put(scope, credentials));
          return reply;
        });
  }
}
