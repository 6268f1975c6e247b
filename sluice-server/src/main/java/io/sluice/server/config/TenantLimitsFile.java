package io.sluice.server.config;

import io.sluice.cluster.config.TenantPolicy;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Parses a file of tenant limits: a JSON object with the limits of each tenant. */
final class TenantLimitsFile {
  private static final ObjectReader READER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build()
          .readerFor(new TypeReference<Map<String, Entry>>() {});

  /** One tenant's values. A null one leaves the option's value in effect. */
  record Entry(@Nullable Double weight, @Nullable Long concurrency, @Nullable String memory) {}

  private TenantLimitsFile() {}

  /** Returns {@code base} with the values in {@code content}, which is that of {@code file}. */
  static TenantPolicy overridePolicy(TenantPolicy base, String file, String content) {
    Map<String, Double> weights = new HashMap<>(base.weights());
    Map<String, Long> concurrencyLimits = new HashMap<>(base.concurrencyLimits());
    Map<String, Long> memoryLimits = new HashMap<>(base.memoryLimits());
    try {
      parseEntries(content)
          .forEach((tenant, entry) -> {
            if (entry.weight() != null) {
              weights.put(tenant, entry.weight());
            }
            if (entry.concurrency() != null) {
              concurrencyLimits.put(tenant, entry.concurrency());
            }
            if (entry.memory() != null) {
              memoryLimits.put(tenant, ByteSize.parseSize(entry.memory()).bytes());
            }
          });
    } catch (JacksonException | IllegalArgumentException e) {
      throw new ConfigurationException(file + " is not a valid --tenant-limits file", e);
    }
    return new TenantPolicy(
        Map.copyOf(weights), Map.copyOf(concurrencyLimits), Map.copyOf(memoryLimits));
  }

  private static Map<String, Entry> parseEntries(String content) {
    Map<String, Entry> entries = READER.readValue(content);
    if (entries == null || entries.containsValue(null)) {
      throw new IllegalArgumentException("expected an object for each tenant, not null");
    }
    Entry defaults = entries.get(TenantPolicy.ANY_TENANT);
    if (defaults != null && defaults.weight() != null) {
      throw new IllegalArgumentException("\"*\" takes no weight; weights are relative to 1");
    }
    return entries;
  }
}
