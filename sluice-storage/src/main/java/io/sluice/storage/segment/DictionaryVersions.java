package io.sluice.storage.segment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Dictionary;
import java.util.HashMap;
import java.util.Map;

/**
 * The version of each shared dictionary with which one query reads. Operators cache their work by
 * code for as long as they see the same {@link Dictionary}, so a query keeps a version while the
 * domain grows, unless it meets a column with later codes. Thread-safe.
 */
public final class DictionaryVersions {
  /** A scan of many tenants must not retain all their dictionaries. */
  private static final int MAX_DOMAIN_COUNT = 64;

  @GuardedBy("this")
  private final Map<DictionaryDomain, Dictionary> versions = new HashMap<>();

  /** Returns a version of {@code domain} that has {@code maxCode}. */
  synchronized Dictionary getVersion(DictionaryDomain domain, int maxCode) {
    Dictionary version = versions.get(domain);
    if (version == null || version.getEntryCount() <= maxCode) {
      if (versions.size() == MAX_DOMAIN_COUNT) {
        versions.clear();
      }
      version = domain.getDictionary();
      versions.put(domain, version);
    }
    return version;
  }
}
