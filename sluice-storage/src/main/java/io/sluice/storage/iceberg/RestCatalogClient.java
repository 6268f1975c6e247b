package io.sluice.storage.iceberg;

import com.fasterxml.jackson.core.JsonParser;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.CredentialRegistry;
import io.sluice.storage.store.NodeCredentials;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import io.sluice.storage.store.TransientMemory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NoSuchWarehouseException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.exceptions.ServiceFailureException;
import org.apache.iceberg.exceptions.ServiceUnavailableException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.auth.AuthProperties;

/**
 * One namespace of an Iceberg REST catalog, at {@code iceberg+https://host/path?namespace=NAME}.
 * Other query parameters are catalog properties. Secrets come from {@code ICEBERG_TOKEN} or {@code
 * ICEBERG_CREDENTIAL}, to keep them out of command lines. Calls block.
 */
public final class RestCatalogClient implements AutoCloseable {
  public static final String SCHEME_PREFIX = "iceberg+";

  private static final String TIMEOUT_MILLIS = "10000";

  /** iceberg-core has no exception class for the status 419 of the specification. */
  private static final String EXPIRED_TOKEN_MESSAGE = "Unable to process (code: 419,";

  /** Nor has it one for these. */
  private static final String THROTTLED_MESSAGE = "Unable to process (code: 429,";

  private static final Pattern GATEWAY_ERROR_MESSAGE =
      Pattern.compile("Unable to process \\(code: (408|502|504),");

  private static final List<Duration> RETRY_DELAYS =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(5), Duration.ofSeconds(15));

  private final RequestPacer pacer = new RequestPacer(System::nanoTime, LockSupport::parkNanos);
  private final String uri;
  private final Namespace namespace;
  private final RoutingObjectStore store;
  private final String namePrefix;

  @GuardedBy("scopesByTable")
  private final Map<String, String> scopesByTable = new HashMap<>();

  private final Map<String, Instant> renewalTimesByTable = new ConcurrentHashMap<>();
  private final Map<String, String> properties;
  private final SessionCatalog.SessionContext session = SessionCatalog.SessionContext.createEmpty();
  private volatile RESTSessionCatalog catalog;

  /** Creates a client whose tables have {@code namePrefix} before their names in SQL. */
  public RestCatalogClient(String location, String namePrefix, RoutingObjectStore store) {
    this.properties = createProperties(location, store.getS3Config());
    this.uri = Objects.requireNonNull(properties.get(CatalogProperties.URI));
    this.namespace = getNamespace(properties);
    this.store = store;
    this.namePrefix = namePrefix;
    try {
      this.catalog = sendRequest(this::openCatalog);
    } catch (RuntimeException failure) {
      throw ObjectStore.createIoError(uri, failure);
    }
  }

  /** Returns the modifiable properties of the catalog at {@code location}, secrets included. */
  public static Map<String, String> createProperties(String location, S3Config s3Config) {
    Map<String, String> properties = new HashMap<>();
    String[] parts = location.substring(SCHEME_PREFIX.length()).split("\\?", 2);
    properties.put("rest.client.connection-timeout-ms", TIMEOUT_MILLIS);
    properties.put("rest.client.socket-timeout-ms", TIMEOUT_MILLIS);
    // The least that iceberg-core accepts. Its retries bypass the pacer.
    properties.put("rest.client.max-retries", "1");
    // The history of a table would only be skipped.
    properties.put("snapshot-loading-mode", "refs");
    // Every OAuth server renews a token for client credentials, but few support token exchange.
    properties.put(
        "token-exchange-enabled", Boolean.toString(System.getenv("ICEBERG_TOKEN") != null));
    properties.putAll(NodeCredentials.createSigningProperties(s3Config));
    if (parts.length > 1) {
      properties.putAll(RESTUtil.decodeFormData(parts[1]));
    }
    properties.put(CatalogProperties.URI, parts[0]);
    addSecrets(properties, System.getenv());
    return properties;
  }

  public static Namespace getNamespace(Map<String, String> properties) {
    return Namespace.of(properties.getOrDefault("namespace", "default").split("\\."));
  }

  /**
   * Adds the secrets of {@code environment} unless the location names another way to authenticate.
   */
  static void addSecrets(Map<String, String> properties, Map<String, String> environment) {
    String type =
        properties.getOrDefault(AuthProperties.AUTH_TYPE, AuthProperties.AUTH_TYPE_OAUTH2);
    if (type.equalsIgnoreCase(AuthProperties.AUTH_TYPE_SIGV4)
        || Boolean.parseBoolean(properties.get("rest.sigv4-enabled"))) {
      type =
          properties.getOrDefault(
              AuthProperties.SIGV4_DELEGATE_AUTH_TYPE, AuthProperties.AUTH_TYPE_NONE);
    }
    if (type.equalsIgnoreCase(AuthProperties.AUTH_TYPE_OAUTH2)
        && !properties.containsKey("token")
        && !properties.containsKey("credential")) {
      properties.computeIfAbsent("token", _ -> environment.get("ICEBERG_TOKEN"));
      properties.computeIfAbsent("credential", _ -> environment.get("ICEBERG_CREDENTIAL"));
    }
  }

  /** Returns whether a catalog has rejected the credentials or the namespace. */
  public static boolean isRejection(QueryException failure) {
    return (failure.getCause() instanceof RESTException reply && isTokenRejected(reply))
        || failure.getCause() instanceof ForbiddenException
        || failure.getCause() instanceof BadRequestException
        || isMissingNamespace(failure);
  }

  public static boolean isTokenRejected(RESTException failure) {
    return failure instanceof NotAuthorizedException
        || String.valueOf(failure.getMessage()).startsWith(EXPIRED_TOKEN_MESSAGE);
  }

  /** Returns whether a catalog has answered that the namespace or its warehouse does not exist. */
  public static boolean isMissingNamespace(QueryException failure) {
    return failure.getCause() instanceof NoSuchNamespaceException
        || failure.getCause() instanceof NoSuchWarehouseException;
  }

  public Set<String> listTableNames() {
    try {
      Set<String> names =
          callCatalog(current -> current.listTables(session, namespace)).stream()
              .map(TableIdentifier::name)
              .collect(Collectors.toSet());
      for (String name : Set.copyOf(renewalTimesByTable.keySet())) {
        if (!names.contains(name)) {
          renewalTimesByTable.remove(name);
          removeCredentials(name);
        }
      }
      return names;
    } catch (RuntimeException failure) {
      throw ObjectStore.createIoError(uri, failure);
    }
  }

  /**
   * Returns a supplier of the table's current metadata. It fails with 42501 if access is denied,
   * with 42P01 if the table is gone, with 53200 if the metadata does not fit, and else with 58030.
   *
   * @param retainedBytesListener receives the size of metadata before it is kept, and may refuse it
   */
  public Supplier<TableMetadata> createLoader(
      String tableName, TransientMemory parseMemory, LongConsumer retainedBytesListener) {
    MetadataReader reader = new MetadataReader(store, parseMemory);
    return () -> loadMetadata(tableName, reader, retainedBytesListener);
  }

  private TableMetadata loadMetadata(
      String tableName, MetadataReader reader, LongConsumer retainedBytesListener) {
    try {
      return reader.runAttempts(
          uri + "/" + tableName,
          attempt -> requestMetadata(tableName, attempt, retainedBytesListener));
    } catch (QueryException failure) {
      throw failure;
    } catch (ForbiddenException | NotAuthorizedException | NoSuchTableException failure) {
      throw new QueryException(
          failure instanceof NoSuchTableException
              ? SqlState.UNDEFINED_TABLE
              : SqlState.INSUFFICIENT_PRIVILEGE,
          "the Iceberg catalog refuses table \"%s\": %s".formatted(tableName, failure.getMessage()),
          failure);
    } catch (NotFoundException failure) {
      throw describeUnreadableCommit(failure);
    } catch (RuntimeException failure) {
      throw StoreFileIo.describeFailure(uri, failure);
    }
  }

  /** A reply that is cut off or is no JSON fails with an I/O error, and counts as an outage. */
  private MetadataReader.ParsedMetadata parseReply(
      MetadataReader.Attempt attempt, JsonParser parser) {
    try {
      return attempt.parseMetadata(parser);
    } catch (IllegalArgumentException | ValidationException failure) {
      throw describeUnreadableCommit(failure);
    }
  }

  private QueryException describeUnreadableCommit(RuntimeException failure) {
    return UnreadableCommitException.markFailure(StoreFileIo.describeFailure(uri, failure), false);
  }

  @Override
  public void close() {
    closeCatalog(catalog);
  }

  /** Memory is reserved once the reply has begun, so that a silent catalog holds none. */
  private TableMetadata requestMetadata(
      String tableName, MetadataReader.Attempt attempt, LongConsumer retainedBytesListener) {
    TableIdentifier identifier = TableIdentifier.of(namespace, tableName);
    if (Instant.now().isAfter(renewalTimesByTable.getOrDefault(tableName, Instant.MAX))) {
      catalog.invalidateTable(session, identifier);
    }
    Table table =
        TableReplyDeserializer.runRequest(
            parser ->
                attempt.runRemoteStep(() -> {
                  MetadataReader.ParsedMetadata parsed = parseReply(attempt, parser);
                  retainedBytesListener.accept(parsed.retainedBytes());
                  return parsed.metadata();
                }),
            credentials -> {
              registerCredentials(tableName, credentials);
              renewalTimesByTable.put(tableName, credentials.renewalTime());
            },
            () -> callCatalog(current -> current.loadTable(session, identifier)));
    return ((HasTableOperations) table).operations().current();
  }

  /**
   * Returns the scope that the files of {@code metadata} need to be read with their credentials.
   */
  public String computeCredentialScope(TableMetadata metadata) {
    return computeCredentialScope(TableCredentials.identifyTable(metadata));
  }

  private String computeCredentialScope(String tableIdentity) {
    return CredentialRegistry.computeScope(namePrefix + tableIdentity);
  }

  private void registerCredentials(String tableName, TableCredentials reply) {
    String scope = computeCredentialScope(reply.tableIdentity());
    synchronized (scopesByTable) {
      if (!scope.equals(scopesByTable.get(tableName))) {
        removeCredentials(tableName);
        scopesByTable.put(tableName, scope);
      }
      store.getCredentials().setCredentials(scope, reply.credentials());
    }
  }

  private void removeCredentials(String tableName) {
    synchronized (scopesByTable) {
      if (scopesByTable.remove(tableName) instanceof String scope
          && !scopesByTable.containsValue(scope)) {
        store.getCredentials().retireCredentials(scope);
      }
    }
  }

  private <T> T callCatalog(Function<RESTSessionCatalog, T> call) {
    return sendRequest(() -> callSession(call));
  }

  /**
   * Only a first attempt lowers the rate, so that one table that is always refused cannot stop the
   * others.
   */
  private <T> T sendRequest(Supplier<T> request) {
    long startNanos = pacer.awaitFirstAttempt();
    for (int retryCount = 0; ; retryCount++) {
      try {
        T result = request.get();
        pacer.recordSuccess();
        return result;
      } catch (RESTException failure) {
        String message = String.valueOf(failure.getMessage());
        boolean isThrottled =
            failure instanceof ServiceUnavailableException || message.startsWith(THROTTLED_MESSAGE);
        if (isThrottled && retryCount == 0) {
          pacer.recordThrottling(startNanos);
        }
        boolean isTransient =
            isThrottled
                || failure instanceof ServiceFailureException
                || GATEWAY_ERROR_MESSAGE.matcher(message).lookingAt();
        if (!isTransient || retryCount == RETRY_DELAYS.size()) {
          throw failure;
        }
      }
      LockSupport.parkNanos(RETRY_DELAYS.get(retryCount).toNanos());
      pacer.awaitRetry();
    }
  }

  /**
   * iceberg-core never renews a token again once a renewal has failed, so it gets a new session.
   */
  private <T> T callSession(Function<RESTSessionCatalog, T> call) {
    RESTSessionCatalog current = catalog;
    try {
      return call.apply(current);
    } catch (RESTException failure) {
      if (!isTokenRejected(failure)) {
        throw failure;
      }
      return call.apply(replaceCatalog(current));
    }
  }

  private synchronized RESTSessionCatalog replaceCatalog(RESTSessionCatalog rejected) {
    if (catalog == rejected) {
      catalog = openCatalog();
      closeCatalog(rejected);
    }
    return catalog;
  }

  private RESTSessionCatalog openCatalog() {
    RESTSessionCatalog opened =
        new RESTSessionCatalog(
            config ->
                HTTPClient.builder(config)
                    .uri(config.get(CatalogProperties.URI))
                    .withObjectMapper(TableReplyDeserializer.MAPPER)
                    .withHeaders(RESTUtil.configHeaders(config))
                    .build(),
            (_, _) -> new StoreFileIo(store));
    try {
      opened.initialize("sluice", properties);
    } catch (RuntimeException failure) {
      closeCatalog(opened);
      throw failure;
    }
    return opened;
  }

  private void closeCatalog(RESTSessionCatalog opened) {
    try {
      opened.close();
    } catch (IOException failure) {
      throw ObjectStore.createIoError(uri, failure);
    }
  }
}
