package io.sluice.storage.store;

/**
 * One version of an object.
 *
 * @param location an absolute path or a URI, with {@code /} as the separator
 * @param version changes whenever the content does: a modification time or an entity tag. It is
 *     empty if a table format guarantees that the location is never written again
 */
public record StoredObject(String location, long size, String version) {

  public static StoredObject createImmutable(String location, long size) {
    return new StoredObject(location, size, "");
  }

  public boolean isImmutable() {
    return version.isEmpty();
  }
}
