package io.sluice.server.config;

import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.config.TenantPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limits on queries and tenants. All nodes of a cluster need the same values. */
public final class LimitOptions {
  @Option(
      names = "--queue-timeout",
      paramLabel = "DURATION",
      description = "Longest wait for admission. Default: 5min.")
  Duration queueTimeout = QueryLimits.DEFAULT.queueTimeout();

  @Option(
      names = "--max-query-cpu-time",
      paramLabel = "DURATION",
      description = "CPU time of a query on all workers. Default: no limit.")
  @Nullable Duration maxCpuTime;

  @Option(
      names = "--max-query-scanned-rows",
      paramLabel = "N",
      description = "Rows that a query may scan. Default: no limit.")
  long maxScannedRowCount = QueryLimits.NO_LIMIT;

  @Option(
      names = "--max-query-memory",
      paramLabel = "SIZE",
      description = "Memory of a query on each worker. Default: no limit.")
  ByteSize maxMemory = new ByteSize(QueryLimits.NO_LIMIT);

  @Option(
      names = "--max-query-spill",
      paramLabel = "SIZE",
      description = "Spill files of a query on each worker. Default: no limit.")
  ByteSize maxSpill = new ByteSize(QueryLimits.NO_LIMIT);

  @Option(
      names = "--tenant-weight",
      paramLabel = "TENANT=WEIGHT",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "A tenant's share of the CPU. Default: 1.")
  Map<String, Double> tenantWeights = new HashMap<>();

  @Option(
      names = "--tenant-concurrency",
      paramLabel = "TENANT=N",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Queries that a tenant may run at once; * is any tenant. Default: no limit.")
  Map<String, Long> tenantConcurrencyLimits = new HashMap<>();

  @Option(
      names = "--tenant-memory",
      paramLabel = "TENANT=SIZE",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "A tenant's memory on each worker; * is any tenant. Default: no limit.")
  Map<String, ByteSize> tenantMemoryLimits = new HashMap<>();

  @Option(
      names = "--tenant-limits",
      paramLabel = "FILE",
      description = "JSON with tenants' weights and limits, which is reloaded when it changes.")
  public @Nullable Path tenantLimitsFile;

  public QueryLimits createQueryLimits() {
    return new QueryLimits(
        queueTimeout,
        maxCpuTime == null ? QueryLimits.NO_LIMIT : maxCpuTime.toNanos(),
        maxScannedRowCount,
        maxMemory.bytes(),
        maxSpill.bytes());
  }

  /** Returns the validated policy of the options and of the current {@code --tenant-limits}. */
  public TenantPolicy createTenantPolicy() {
    return createTenantPolicy(
        findLimitSource() instanceof ConfigSource source ? source.readFiles() : Map.of());
  }

  /** The same, with the content of each limit file by its location. */
  public TenantPolicy createTenantPolicy(Map<String, String> files) {
    Map<String, Long> memoryLimits = new HashMap<>();
    tenantMemoryLimits.forEach((tenant, size) -> memoryLimits.put(tenant, size.bytes()));
    TenantPolicy policy =
        new TenantPolicy(
            Map.copyOf(tenantWeights),
            Map.copyOf(tenantConcurrencyLimits),
            Map.copyOf(memoryLimits));
    for (Map.Entry<String, String> file : files.entrySet()) {
      policy = TenantLimitsFile.overridePolicy(policy, file.getKey(), file.getValue());
    }
    validatePolicy(policy);
    return policy;
  }

  @Nullable ConfigSource findLimitSource() {
    return tenantLimitsFile == null
        ? null
        : new LocalSource("--tenant-limits", tenantLimitsFile, null);
  }

  void validateOptions() {
    ConfigurationException.checkRange(
        "--max-query-scanned-rows", maxScannedRowCount, 1, Long.MAX_VALUE);
    createTenantPolicy();
  }

  private static void validatePolicy(TenantPolicy policy) {
    if (policy.weights().containsKey(TenantPolicy.ANY_TENANT)) {
      throw new ConfigurationException(
          "--tenant-weight: \"*\" takes no weight; weights are relative to 1");
    }
    policy
        .concurrencyLimits()
        .forEach((tenant, count) ->
            ConfigurationException.checkRange(
                "--tenant-concurrency=" + tenant, count, 1, Integer.MAX_VALUE));
    policy
        .weights()
        .forEach((tenant, weight) -> {
          if (!(weight >= 0.001 && weight <= 1000)) {
            throw new ConfigurationException(
                "--tenant-weight=%s=%s is outside the range 0.001 to 1000"
                    .formatted(tenant, weight));
          }
        });
  }
}
