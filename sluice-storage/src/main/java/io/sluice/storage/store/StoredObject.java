package io.sluice.storage.store;

import org.jspecify.annotations.Nullable;

/**
 * One version of an object.
 *
 * @param location an absolute path or a URI, with {@code /} as the separator
 * @param version changes whenever the content does: a {@link LocalVersion} or an entity tag. It
 *     starts with {@code =} if a table format guarantees that the location is never written again,
 *     and then ends with {@code @} and the credential scope if a catalog may vend credentials for
 *     it
 */
public record StoredObject(String location, long size, String version) {

  private static final String IMMUTABLE_PREFIX = "=";
  private static final char SCOPE_SEPARATOR = '@';

  public static StoredObject createImmutable(String location, long size) {
    return new StoredObject(location, size, IMMUTABLE_PREFIX);
  }

  /** The {@code generation} tells the object from those that had its location before. */
  public static StoredObject createImmutable(String location, long size, long generation) {
    return new StoredObject(location, size, IMMUTABLE_PREFIX + LocalVersion.formatHash(generation));
  }

  public boolean isImmutable() {
    return version.startsWith(IMMUTABLE_PREFIX);
  }

  /** Returns this immutable object as a file of the table with {@code credentialScope}, if any. */
  public StoredObject withCredentialScope(@Nullable String credentialScope) {
    return credentialScope == null
        ? this
        : new StoredObject(location, size, version + SCOPE_SEPARATOR + credentialScope);
  }

  /**
   * Returns the {@linkplain CredentialRegistry#computeScope scope}, or null for the node's
   * identity.
   */
  @Nullable String findCredentialScope() {
    int separatorIndex = isImmutable() ? version.indexOf(SCOPE_SEPARATOR) : -1;
    return separatorIndex < 0 ? null : version.substring(separatorIndex + 1);
  }
}
