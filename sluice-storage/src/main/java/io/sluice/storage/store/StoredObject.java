package io.sluice.storage.store;

/**
 * One version of an object.
 *
 * @param location an absolute path or a URI, with {@code /} as the separator
 * @param version changes whenever the content does: a {@link LocalVersion} or an entity tag. It
 *     starts with {@code =} if a table format guarantees that the location is never written again
 */
public record StoredObject(String location, long size, String version) {

  private static final String IMMUTABLE_PREFIX = "=";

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
}
