package io.sluice.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The vended credentials that a node knows. A coordinator receives them with each table, and a
 * worker requests them from the coordinators for each directory that it reads. Thread-safe.
 */
public final class CredentialRegistry {
  private static final int MAX_DIRECTORY_COUNT = 512;
  private static final Duration REMOTE_LIFETIME = Duration.ofMinutes(1);

  /** Each prefix has the credential of each owner that has set it, from the oldest. */
  @GuardedBy("this")
  private final TreeMap<String, LinkedHashMap<String, VendedCredential>> credentialsByPrefix =
      new TreeMap<>();

  @GuardedBy("this")
  private final Map<String, Set<String>> prefixesByOwner = new HashMap<>();

  private final Cache<String, Optional<VendedCredential>> remoteCredentials =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_DIRECTORY_COUNT)
          .expireAfterWrite(REMOTE_LIFETIME)
          .build();

  private volatile @Nullable Function<String, Optional<VendedCredential>> remoteSource;

  private final List<String> nodePrefixes;

  /** Only a prefix within one of {@code dataLocations} replaces the node's own identity there. */
  CredentialRegistry(Collection<String> dataLocations) {
    this.nodePrefixes =
        dataLocations.stream().map(location -> normalizeScheme(location) + "/").toList();
  }

  /** Sets the blocking source of the credential for a location that no local prefix matches. */
  public void setRemoteSource(Function<String, Optional<VendedCredential>> source) {
    remoteSource = source;
  }

  /** Replaces the credentials of {@code owner}, a table. The keys are location prefixes. */
  public synchronized void setCredentials(String owner, Map<String, VendedCredential> credentials) {
    for (String prefix :
        Objects.requireNonNullElse(prefixesByOwner.remove(owner), Set.<String>of())) {
      credentialsByPrefix.computeIfPresent(
          prefix,
          (_, byOwner) -> {
            byOwner.remove(owner);
            return byOwner.isEmpty() ? null : byOwner;
          });
    }
    credentials.forEach((location, credential) -> {
      String prefix = normalizeScheme(location);
      credentialsByPrefix
          .computeIfAbsent(prefix, _ -> new LinkedHashMap<>())
          .put(owner, credential);
      prefixesByOwner.computeIfAbsent(owner, _ -> new HashSet<>()).add(prefix);
    });
  }

  /**
   * Returns the latest credential with the longest prefix of {@code location}. Asks no other node.
   */
  public synchronized Optional<VendedCredential> findLocalCredential(String location) {
    String key = normalizeScheme(location);
    for (var entry = credentialsByPrefix.floorEntry(key);
        entry != null;
        entry = credentialsByPrefix.floorEntry(key)) {
      if (key.startsWith(entry.getKey())) {
        int prefixLength = entry.getKey().length();
        boolean usesNodeIdentity =
            nodePrefixes.stream()
                .filter(key::startsWith)
                .anyMatch(prefix -> prefix.length() > prefixLength);
        return usesNodeIdentity
            ? Optional.empty()
            : Optional.of(entry.getValue().sequencedValues().getLast());
      }
      key = key.substring(0, Arrays.mismatch(key.toCharArray(), entry.getKey().toCharArray()));
    }
    return Optional.empty();
  }

  /** Returns {@code location} with {@code s3} for Hadoop's schemes. */
  public static String normalizeScheme(String location) {
    return location.startsWith("s3a:") || location.startsWith("s3n:")
        ? "s3" + location.substring("s3a".length())
        : location;
  }

  Optional<VendedCredential> findCredential(String location) {
    return findLocalCredential(location)
        .or(() ->
            Objects.requireNonNullElseGet(
                remoteCredentials.getIfPresent(getDirectory(location)),
                () -> requestCredential(location)));
  }

  /** The same as {@link #findCredential}, without the cached replies of other nodes. */
  Optional<VendedCredential> reloadCredential(String location) {
    return findLocalCredential(location).or(() -> requestCredential(location));
  }

  private Optional<VendedCredential> requestCredential(String location) {
    Function<String, Optional<VendedCredential>> source = remoteSource;
    if (source == null) {
      return Optional.empty();
    }
    Optional<VendedCredential> credential = source.apply(location);
    remoteCredentials.put(getDirectory(location), credential);
    return credential;
  }

  private static String getDirectory(String location) {
    return location.substring(0, location.lastIndexOf('/'));
  }
}
