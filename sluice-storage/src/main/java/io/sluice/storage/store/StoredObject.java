package io.sluice.storage.store;

/**
 * One version of an object.
 *
 * @param location an absolute path or a URI, with {@code /} as the separator
 * @param version changes whenever the content does: a modification time or an entity tag
 */
public record StoredObject(String location, long size, String version) {}
