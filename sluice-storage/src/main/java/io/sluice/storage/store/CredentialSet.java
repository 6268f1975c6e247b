package io.sluice.storage.store;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The credentials that a catalog has vended for one table.
 *
 * @param credentialsByPrefix the empty prefix applies to all files that no other covers
 */
public record CredentialSet(Map<String, VendedCredential> credentialsByPrefix) {
  static final CredentialSet EMPTY = new CredentialSet(Map.of());

  private static final Pattern HADOOP_SCHEME = Pattern.compile("^s3[an](?=:|$)");

  /** Returns the credential with the longest prefix of {@code location}. */
  Optional<VendedCredential> findCredential(String location) {
    String key = normalizeScheme(location);
    return credentialsByPrefix.entrySet().stream()
        .filter(entry -> key.startsWith(normalizeScheme(entry.getKey())))
        .max(Comparator.comparingInt(entry -> normalizeScheme(entry.getKey()).length()))
        .map(Map.Entry::getValue);
  }

  private static String normalizeScheme(String location) {
    return HADOOP_SCHEME.matcher(location).replaceFirst("s3");
  }
}
