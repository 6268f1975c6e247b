package io.sluice.server.config;

import io.sluice.storage.store.ObjectStore;

/** Tells a file system with content from a new one. */
public final class Volumes {
  private Volumes() {}

  /** Returns whether a volume without any content of its user may have the entry {@code name}. */
  public static boolean isSystemEntry(String name) {
    return ObjectStore.isHiddenName(name) || name.equals("lost+found");
  }
}
