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
  private static final int MAX_CACHED_SCOPE_COUNT = 512;
  private static final Duration REMOTE_LIFETIME = Duration.ofMinutes(1);
  private static final Duration RETIRED_LIFETIME = Duration.ofHours(1);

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
          .maximumSize(MAX_CACHED_SCOPE_COUNT)
          .expireAfterWrite(REMOTE_LIFETIME)
          .build();

  private final Cache<String, CredentialSet> retiredCredentials =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_CACHED_SCOPE_COUNT)
          .expireAfterWrite(RETIRED_LIFETIME)
          .build();

  private volatile RemoteSource remoteSource = (_, _) -> Optional.empty();

  /**
   * Returns the scope of the table that {@code tableIdentity} tells from all others, on any node.
   */
  public static String computeScope(String tableIdentity) {
    byte[] bytes = tableIdentity.getBytes(StandardCharsets.UTF_8);
    return LocalVersion.formatHash(VectorHasher.computeFingerprint(bytes, 0, bytes.length));
  }

  public void setRemoteSource(RemoteSource source) {
    remoteSource = source;
  }

  public void setCredentials(String scope, CredentialSet credentials) {
    localCredentials.put(scope, credentials);
  }

  /**
   * Keeps the credentials of a table that has left its catalog for a while, for its open snapshots.
   */
  public void retireCredentials(String scope) {
    if (localCredentials.get(scope) instanceof CredentialSet credentials) {
      retiredCredentials.put(scope, credentials);
      localCredentials.remove(scope);
    }
  }

  /** Returns what this node has received from the catalog. Asks no other node. */
  public Optional<CredentialSet> findLocalCredentials(String scope) {
    return Optional.ofNullable(localCredentials.get(scope))
        .or(() -> Optional.ofNullable(retiredCredentials.getIfPresent(scope)));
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
