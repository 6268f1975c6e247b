package io.sluice.server.config;

import io.sluice.cluster.config.NodeSettings;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code cluster start} passes unchanged to every node. */
public final class CommonOptions extends DataOptions {
  @Mixin public LimitOptions limits = new LimitOptions();

  @Mixin public TokenOptions tokens = new TokenOptions();

  @Option(
      names = "--shared-tables",
      paramLabel = "NAME",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Tables without the tenant column that tenant-restricted sessions may read.")
  public List<String> sharedTables = List.of();

  @Option(
      names = "--views",
      paramLabel = "DIR",
      description = "A directory in which each file NAME.sql holds the query of a view.")
  public @Nullable Path viewDirectory;

  @Option(
      names = "--shared-config",
      paramLabel = "LOCATION",
      description =
          "A directory or s3://bucket/prefix with views/, users.json and tenant-limits.json.")
  public @Nullable String sharedConfigLocation;

  /**
   * Lets coordinators take rows and maintain their tables. Off by default because a node then
   * writes to its data locations (journal/ingestion.md); turn it on for tables of {@code sluice
   * table}.
   */
  @Option(
      names = "--ingest",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description = "Lets coordinators write the tables that 'sluice table' has created.")
  public boolean ingests;

  @Option(
      names = "--refresh-interval",
      paramLabel = "DURATION",
      description = "Interval between listings of the data files. Default: 5s.")
  public Duration refreshInterval = Duration.ofSeconds(5);

  @Option(
      names = "--max-staleness",
      paramLabel = "DURATION",
      description = "How long a table's snapshot serves after its refresh was due. Default: 30s.")
  public Duration maxStaleness = Duration.ofSeconds(30);

  @Option(
      names = "--listen-address",
      paramLabel = "ADDRESS",
      description = "Address of all ports. Default: 127.0.0.1. Others need --security-directory.")
  public InetAddress listenAddress = InetAddress.getLoopbackAddress();

  @Option(
      names = "--advertise-address",
      paramLabel = "HOST",
      description = "Address at which other nodes reach this one. Default: the listen address.")
  public @Nullable String advertiseAddress;

  @Option(
      names = "--security-directory",
      paramLabel = "DIR",
      description =
          "Certificates and users from 'sluice security init'. Enables TLS and passwords.")
  public @Nullable Path securityDirectory;

  @Option(
      names = "--max-credential-staleness",
      paramLabel = "DURATION",
      description =
          "How long users and token keys are accepted while they cannot be reloaded."
              + " Default: 15min.")
  public Duration maxCredentialStaleness = Duration.ofMinutes(15);

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description = "Client connections per coordinator. Default: one per 64KB of --memory.")
  public @Nullable Integer maxConnections;

  @Option(
      names = "--max-message-size",
      paramLabel = "SIZE",
      description = "Largest PostgreSQL message or HTTP request body. Default: 4MB.")
  public ByteSize maxMessageSize = new ByteSize(4 * ByteSize.MEBIBYTE);

  @Option(
      names = "--max-query-rate",
      paramLabel = "N",
      description =
          "Queries per second per user and tenant on a coordinator. Default: 0, no limit.")
  public int maxQueryRate;

  @Option(
      names = "--client-read-timeout",
      paramLabel = "DURATION",
      description = "Cancels a query whose client takes no rows for this long. Default: 5min.")
  public Duration clientReadTimeout = Duration.ofMinutes(5);

  @Option(
      names = "--max-spill-size",
      paramLabel = "SIZE",
      description = "All spill files of a worker. Default: half of the free disk space.")
  public @Nullable ByteSize maxSpillSize;

  @Option(
      names = "--rows-per-partition",
      paramLabel = "N",
      description =
          "Scanned rows for which the planner adds a partition; 8 times as many for one tenant.")
  public long rowsPerPartition = NodeSettings.DEFAULT_ROWS_PER_PARTITION;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      description = "Time that running queries get after SIGTERM. Default: 5min.")
  public Duration drainTimeout = Duration.ofMinutes(5);

  @Option(
      names = "--stalled-drain-timeout",
      paramLabel = "DURATION",
      description = "Part of a drain that waits for clients that do not read. Default: 25s.")
  public Duration stalledDrainTimeout = Duration.ofSeconds(25);

  /**
   * Spares clients the error of a stopping coordinator, but only if their pools replace connections
   * within this time. Any other session just delays the stop, so by default only a roll or an
   * upgrade has one (journal/upgrades.md).
   */
  @Option(
      names = "--session-drain-timeout",
      paramLabel = "DURATION",
      description =
          "Part of a drain in which open sessions may start queries. Default: 40s in `cluster roll` and `cluster upgrade`, else 0s.")
  public @Nullable Duration sessionDrainTimeout;

  /**
   * Gives a durable record of every query. Off by default because it stores statement texts, which
   * may hold personal data (journal/operation.md); turn it on for billing or audits.
   */
  @Option(
      names = "--query-log",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description = "Writes a line per query to queries.jsonl in a coordinator's state directory.")
  public boolean hasQueryLog;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "standard (default), or small for hundreds of nodes on one machine.")
  public Profile profile = Profile.STANDARD;

  /** What the JVM's options favor. */
  public enum Profile {
    /** Throughput and short collection pauses. */
    STANDARD,
    /** Few threads and little resident memory. */
    SMALL
  }

  /** Returns the host name or address that other nodes connect to. */
  public String getAdvertisedHost() {
    if (advertiseAddress != null) {
      return advertiseAddress;
    }
    if (listenAddress.isAnyLocalAddress()) {
      throw new ConfigurationException(
          "--listen-address=%s needs --advertise-address"
              .formatted(listenAddress.getHostAddress()));
    }
    return listenAddress.getHostAddress();
  }

  /** Throws a {@link ConfigurationException} for the first invalid option. */
  public void validateOptions() {
    validateLocations();
    limits.validateOptions();
    tokens.validateOptions(securityDirectory != null);
    if (sharedConfigLocation != null) {
      checkReplacedSources();
    }
    ConfigurationException.checkRange("--rows-per-partition", rowsPerPartition, 1, Long.MAX_VALUE);
    if (!listenAddress.isLoopbackAddress() && securityDirectory == null) {
      throw new ConfigurationException(
          "--listen-address=%s is not a loopback address, so it needs --security-directory;"
                  .formatted(listenAddress.getHostAddress())
              + " create one with 'sluice security init'");
    }
    if (maxConnections != null) {
      ConfigurationException.checkRange("--max-connections", maxConnections, 1, 1_000_000);
    }
    ConfigurationException.checkRange(
        "--max-message-size", maxMessageSize.bytes(), 1024, ByteSize.GIBIBYTE);
    ConfigurationException.checkRange("--max-query-rate", maxQueryRate, 0, 1_000_000_000);
    ConfigurationException.checkRange(
        "--client-read-timeout", clientReadTimeout.toMillis(), 1, Integer.MAX_VALUE);
    ConfigurationException.checkRange(
        "--refresh-interval", refreshInterval.toMillis(), 1, Integer.MAX_VALUE);
    ConfigurationException.checkRange(
        "--max-staleness", maxStaleness.toMillis(), 1000, Integer.MAX_VALUE);
    ConfigurationException.checkRange(
        "--max-credential-staleness", maxCredentialStaleness.toMillis(), 1000, Integer.MAX_VALUE);
  }

  /**
   * A file that nodes ignore would accept changes, such as the removal of a user, without effect.
   */
  private void checkReplacedSources() {
    if (viewDirectory != null || limits.tenantLimitsFile != null) {
      throw new ConfigurationException(
          "--shared-config replaces --views and --tenant-limits; move their files to "
              + sharedConfigLocation);
    }
    if (securityDirectory != null
        && Files.exists(securityDirectory.resolve(LiveConfig.USER_FILE_NAME))) {
      throw new ConfigurationException(
          "--shared-config replaces %s; move that file to %s"
              .formatted(
                  securityDirectory.resolve(LiveConfig.USER_FILE_NAME), sharedConfigLocation));
    }
  }
}
