package io.sluice.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.sluice.cluster.api.ClusterReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.PartialList;
import io.sluice.cluster.api.QueryFilter;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.monitoring.PrometheusExporter;
import io.sluice.server.net.SocketWriter;
import io.sluice.server.security.User;
import io.sluice.server.session.QueryGateway;
import io.sluice.server.session.Setting;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Maps one connection's requests to endpoints. Only health and readiness need no user. */
final class RequestRouter {
  private static final String QUERY_PATH = "/v1/query";
  private static final String QUERY_ID_PREFIX = QUERY_PATH + "/";

  private static final int MAX_SHAPE_COUNT = 50;

  private final HttpConnection connection;
  private final HttpContext context;
  private final boolean isOverLimit;
  private final AccessControl accessControl;
  private @Nullable QueryEndpoint queryEndpoint;

  RequestRouter(HttpConnection connection, HttpContext context, boolean isOverLimit) {
    this.connection = connection;
    this.context = context;
    this.isOverLimit = isOverLimit;
    this.accessControl = new AccessControl(connection.getChannel(), context.security());
  }

  CompletableFuture<User> authenticateRequest(HttpRequest request) {
    return accessControl.authenticateRequest(request);
  }

  Response createResponse(SocketWriter socket, HttpRequest request) {
    return new Response(socket, request, accessControl.findAllowedOrigin(request));
  }

  /** Checks the headers of a request that {@link RowUpload#matchesUri}. */
  RowUpload startUpload(HttpRequest request, User user) {
    requireMethod(request, HttpMethod.POST);
    if (isOverLimit) {
      throw context.limits().createConnectionLimitError();
    }
    context.limits().recordRequest();
    return new RowUpload(request, user, context.ingest());
  }

  void finishUpload(RowUpload upload, Response response) {
    if (context.limits().isDraining()) {
      response.disableKeepAlive();
    }
    connection.awaitValue(
        upload.commitRows(),
        receipt -> JsonResponses.sendJson(response, HttpResponseStatus.OK, receipt));
  }

  void routeRequest(HttpRequest request, byte[] content, Response response) {
    int queryStart = request.uri().indexOf('?');
    String path = queryStart < 0 ? request.uri() : request.uri().substring(0, queryStart);
    if (isOverLimit || context.limits().isDraining()) {
      response.disableKeepAlive();
    }
    if (request.method().equals(HttpMethod.OPTIONS)
        && accessControl.findAllowedOrigin(request) != null) {
      response.sendPreflight();
      return;
    }
    if (path.equals("/health") || path.equals("/ready")) {
      requireMethod(request, HttpMethod.GET);
      sendHealth(path.equals("/ready"), response);
      return;
    }
    connection.awaitValue(
        accessControl.authenticateRequest(request),
        user -> routeAuthenticated(request, path, user, content, response));
  }

  private void routeAuthenticated(
      HttpRequest request, String path, User user, byte[] content, Response response) {
    if (path.equals(QUERY_PATH)) {
      requireMethod(request, HttpMethod.POST);
      if (isOverLimit) {
        throw context.limits().createConnectionLimitError();
      }
      if (request.uri().toLowerCase(Locale.ROOT).contains(Setting.TENANT)) {
        throw HttpException.createBadRequest(
            Setting.TENANT + " belongs in the body's \"settings\", not in the URL");
      }
      context.limits().recordRequest();
      getQueryEndpoint()
          .handleQuery(user, request.headers().get("traceparent", ""), content, response);
      return;
    }
    if (path.startsWith(QUERY_ID_PREFIX) && request.method().equals(HttpMethod.DELETE)) {
      cancelQuery(user, path.substring(QUERY_ID_PREFIX.length()), response);
      return;
    }
    requireMethod(request, HttpMethod.GET);
    if (path.startsWith(QUERY_ID_PREFIX)) {
      sendQuery(user, path.substring(QUERY_ID_PREFIX.length()), response);
    } else if (path.equals("/v1/status")) {
      connection.awaitValue(
          ConsoleStatus.collectStatus(
              context.nodeId(),
              getService(),
              getSessionState(user),
              StatusParameters.parseParameters(request.uri())),
          status -> JsonResponses.sendJson(response, HttpResponseStatus.OK, status));
    } else if (path.equals("/v1/history")) {
      sendHistory(user, request.uri(), response);
    } else if (path.equals("/v1/shapes")) {
      sendShapes(user, request.uri(), response);
    } else if (path.equals("/v1/waits")) {
      requireOperator(user, "the wait-for graph");
      JsonResponses.sendJson(response, HttpResponseStatus.OK, context.monitor().listWaits());
    } else if (path.equals("/metrics")) {
      sendMetrics(user, response);
    } else {
      ConsoleFiles.sendFile(path, response);
    }
  }

  private record Health(
      String nodeId,
      String role,
      boolean ready,
      boolean catalogLoaded,
      int activeWorkerCount,
      int fillPercent,
      int halvedPercent,
      int degradedPercent,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> refusedConfigParts,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String clusterId) {}

  private void sendHealth(boolean requiresReadiness, Response response) {
    NodeMonitor.Health health = context.monitor().getHealth();
    JsonResponses.sendJson(
        response,
        requiresReadiness && !health.isReady()
            ? HttpResponseStatus.SERVICE_UNAVAILABLE
            : HttpResponseStatus.OK,
        new Health(
            context.nodeId(),
            context.role().toString(),
            health.isReady(),
            health.isCatalogLoaded(),
            health.activeWorkerCount(),
            health.fillPercent(),
            health.halvedPercent(),
            context.statistics().getDegradedPercent(),
            health.refusedConfigParts(),
            System.getProperty(NodeOptions.CLUSTER_ID_PROPERTY)));
  }

  private static void requireOperator(User user, String resourceName) {
    if (user.tenant() != null) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "user \"" + user.name() + "\" is bound to a tenant and cannot read " + resourceName);
    }
  }

  private void sendMetrics(User user, Response response) {
    requireOperator(user, "metrics");
    PrometheusExporter exporter =
        new PrometheusExporter(
            context.monitor(),
            context.statistics(),
            context.limits(),
            context.ingest() == null ? List.of() : context.ingest().collectMetrics());
    connection.awaitValue(
        CompletableFuture.supplyAsync(
            () -> exporter.renderMetrics().getBytes(UTF_8), context.metricsExecutor()),
        metrics ->
            response.sendBody(HttpResponseStatus.OK, PrometheusExporter.CONTENT_TYPE, metrics));
  }

  private void sendHistory(User user, String uri, Response response) {
    requireOperator(user, "the cluster's history");
    String since =
        StatusParameters.decodeValues(uri, Map.of("since", "\\d{1,15}")).getOrDefault("since", "0");
    connection.awaitValue(
        getService().listIntervals(Long.parseLong(since)),
        intervals -> JsonResponses.sendJson(response, HttpResponseStatus.OK, intervals));
  }

  private void sendShapes(User user, String uri, Response response) {
    String tenant =
        StatusParameters.decodeValues(uri, Map.of("tenant", StatusParameters.ANY_TEXT))
            .get("tenant");
    connection.awaitValue(
        getService().listShapes(getSessionState(user).getScope(), tenant),
        shapes ->
            JsonResponses.sendJson(
                response,
                HttpResponseStatus.OK,
                new PartialList<>(
                    shapes.rows().stream().limit(MAX_SHAPE_COUNT).toList(),
                    shapes.unreachableCoordinators())));
  }

  private void cancelQuery(User user, String queryId, Response response) {
    connection.awaitValue(
        getService().cancelQuery(getSessionState(user), queryId),
        isCanceled -> {
          if (!isCanceled) {
            throw HttpException.createNotFound("query \"" + queryId + "\" is not running");
          }
          JsonResponses.sendJson(response, HttpResponseStatus.OK, Map.of("canceled", true));
        });
  }

  private void sendQuery(User user, String queryId, Response response) {
    QueryFilter filter = QueryFilter.matchId(queryId);
    connection.awaitValue(
        getService()
            .inspectCluster(
                new Inspection(getSessionState(user).getScope(), filter, false, false), false),
        report -> {
          List<QuerySnapshot> queries = report.mergeQueries(filter);
          if (queries.isEmpty()) {
            throw report.unreachableIds().isEmpty()
                ? HttpException.createNotFound("no coordinator retains query \"" + queryId + "\"")
                : ClusterReport.createUnreachableError(report.unreachableIds());
          }
          JsonResponses.sendJson(response, HttpResponseStatus.OK, queries.getFirst());
        });
  }

  private SessionState getSessionState(User user) {
    return getQueryEndpoint().resolveSettings(user, Map.of()).getState();
  }

  private QueryEndpoint getQueryEndpoint() {
    if (queryEndpoint == null) {
      queryEndpoint = new QueryEndpoint(connection, getGateway());
    }
    return queryEndpoint;
  }

  private QueryService getService() {
    return getGateway().getService();
  }

  private QueryGateway getGateway() {
    if (context.gateway() == null) {
      throw HttpException.createNotFound("node " + context.nodeId() + " is not a coordinator");
    }
    return context.gateway();
  }

  private static void requireMethod(HttpRequest request, HttpMethod expected) {
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    if (!method.equals(expected)) {
      throw new HttpException(
          HttpResponseStatus.METHOD_NOT_ALLOWED,
          SqlState.PROTOCOL_VIOLATION,
          "this path takes %s, not %s".formatted(expected, request.method()));
    }
  }
}
