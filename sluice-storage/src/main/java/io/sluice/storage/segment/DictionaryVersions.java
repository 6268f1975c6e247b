package io.sluice.storage.segment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Dictionary;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/**
 * The version of each shared dictionary with which one query reads. Operators cache their work by
 * code for as long as they see the same {@link Dictionary}, so a query keeps a version while the
 * domain grows, unless it meets a column with later codes. Thread-safe.
 */
public final class DictionaryVersions {
  /** Bounds the map in a scan of many tenants. */
  private static final int MAX_DOMAIN_COUNT = 64;

  /**
   * By domain id. The references are weak because the cache releases the reservation of a domain
   * that it evicts. An operator that caches work for a version keeps that version reachable.
   */
  @GuardedBy("this")
  private final Map<Long, WeakReference<Dictionary>> versions = new HashMap<>();

  /** Returns a version of {@code domain} that has {@code maxCode}. */
  synchronized Dictionary getVersion(DictionaryDomain domain, int maxCode) {
    WeakReference<Dictionary> reference = versions.get(domain.getId());
    Dictionary version = reference == null ? null : reference.get();
    if (version == null || version.getEntryCount() <= maxCode) {
      if (versions.size() == MAX_DOMAIN_COUNT) {
        versions.clear();
      }
      version = domain.getDictionary();
      versions.put(domain.getId(), new WeakReference<>(version));
    }
    return version;
  }
}
