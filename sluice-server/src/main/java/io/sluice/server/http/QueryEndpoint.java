package io.sluice.server.http;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.api.SessionState;
import io.sluice.columnar.DataType;
import io.sluice.columnar.text.ParsingMemory;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.ReservedBytes;
import io.sluice.server.security.User;
import io.sluice.server.session.ParameterValue;
import io.sluice.server.session.QueryGateway;
import io.sluice.server.session.RequestSizes;
import io.sluice.server.session.ResultStream;
import io.sluice.server.session.SessionSettings;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.ast.Statement.QueryText;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** {@code POST /v1/query} on one connection. */
final class QueryEndpoint {
  private final HttpConnection connection;
  private final QueryGateway gateway;

  /** The previous request's settings, which the next one usually repeats. */
  private @Nullable SessionSettings cachedSettings;

  private Map<String, String> cachedOptions = Map.of();

  /** The size of the current request, without its bound parameters. */
  private long requestBytes;

  QueryEndpoint(HttpConnection connection, QueryGateway gateway) {
    this.connection = connection;
    this.gateway = gateway;
  }

  void handleQuery(User user, String traceparent, byte[] content, Response response) {
    requestBytes = RequestSizes.estimateJsonBytes(content);
    connection.awaitValue(
        gateway.runParser(
            user.getMemoryOwner(), requestBytes, () -> QueryBody.parseBody(content, traceparent)),
        body -> splitStatements(user, body, response));
  }

  private void splitStatements(User user, QueryBody body, Response response) {
    SessionSettings settings;
    try {
      response.setFormat(body.format(), body.isCompressed());
      requestBytes += RequestSizes.estimateStatementBytes(body.sql());
      connection.reserveRequestBytes(user.getMemoryOwner(), requestBytes);
      settings = resolveSettings(user, body.settings());
    } catch (QueryException e) {
      refuseStatement(resolveSettings(user, Map.of()).getState(), body, response, e);
      return;
    }
    SessionState state = settings.getState();
    awaitStep(
        gateway.splitStatements(state, body.sql()),
        state,
        body,
        response,
        statements -> startStatement(settings, statements, body, response));
  }

  /** Records and sends {@code error}, which is that of the statement and not an HTTP error. */
  private void refuseStatement(
      SessionState state, QueryBody body, Response response, QueryException error) {
    gateway.recordRefusal(state, body.sql(), error);
    response.sendQueryError(error);
  }

  /** Runs {@code next} after {@code step}, whose own failure the gateway has recorded. */
  private <T> void awaitStep(
      CompletableFuture<T> step,
      SessionState state,
      QueryBody body,
      Response response,
      Consumer<T> next) {
    connection.awaitValue(
        step.handle((_, _) -> step),
        completed -> {
          if (completed.isCompletedExceptionally()) {
            response.sendQueryError(QueryException.wrapFailure(completed.exceptionNow()));
            return;
          }
          try {
            next.accept(completed.resultNow());
          } catch (QueryException e) {
            refuseStatement(state, body, response, e);
          }
        });
  }

  SessionSettings resolveSettings(User user, Map<String, String> options) {
    if (cachedSettings == null
        || !cachedSettings.getUser().equals(user)
        || !cachedOptions.equals(options)) {
      SessionSettings settings = SessionSettings.createSettings(user, options);
      if (RequestSizes.estimateSettingsBytes(options) > ReservedBytes.UNRESERVED_BYTES) {
        return settings;
      }
      cachedSettings = settings;
      cachedOptions = options;
    }
    return cachedSettings;
  }

  private void startStatement(
      SessionSettings settings, List<Statement> statements, QueryBody body, Response response) {
    if (statements.size() != 1) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "\"sql\" has %d statements; a request takes one".formatted(statements.size()));
    }
    switch (statements.getFirst()) {
      case QueryText query -> resolveTypes(settings.getState(), query, body, response);
      case Statement.ShowSetting show -> {
        ResultStream stream =
            gateway.showSetting(settings, show.name(), response.getFormat(), getEventLoop());
        connection.streamQuery(QueryResponder.create(stream, response, null, new RequestContext()));
      }
      default ->
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "session statements are not supported over HTTP; pass \"settings\" instead");
    }
  }

  private void resolveTypes(
      SessionState state, QueryText query, QueryBody body, Response response) {
    List<DataType> declaredTypes = body.listDeclaredTypes();
    if (!declaredTypes.contains(DataType.UNKNOWN)) {
      bindParameters(state, query, body, declaredTypes, response);
      return;
    }
    awaitStep(
        gateway
            .describeStatement(state, query.sql(), declaredTypes, getEventLoop())
            .exceptionally(failure -> {
              throw query.relocateError(
                  QueryException.wrapFailure(
                      failure instanceof CompletionException && failure.getCause() != null
                          ? failure.getCause()
                          : failure));
            }),
        state,
        body,
        response,
        description -> bindParameters(state, query, body, description.parameterTypes(), response));
  }

  private void bindParameters(
      SessionState state,
      QueryText query,
      QueryBody body,
      List<DataType> types,
      Response response) {
    long parsingBytes = 0;
    for (int index = 0; index < Math.min(types.size(), body.parameters().size()); index++) {
      JsonNode value = body.parameters().get(index);
      parsingBytes +=
          ParsingMemory.estimateBytes(
              types.get(index), value.isString() ? value.asString() : value.toString());
    }
    awaitStep(
        gateway.runStatementParser(
            state, body.sql(), parsingBytes, () -> body.bindParameters(types, state.timeZone())),
        state,
        body,
        response,
        parameters -> startQuery(state, query, parameters, response));
  }

  private void startQuery(
      SessionState state, QueryText query, List<ParameterValue> parameters, Response response) {
    connection.reserveRequestBytes(
        ClientMemory.findOwner(state), requestBytes + RequestSizes.estimateValueBytes(parameters));
    RequestContext context = new RequestContext();
    ResultStream stream;
    try {
      stream =
          gateway.startQuery(
              state.withStatement(context),
              query.sql(),
              parameters,
              response.getFormat(),
              getEventLoop(),
              connection.getWakeUpAction());
    } catch (QueryException e) {
      gateway.recordRefusal(state, query.sql(), e);
      throw new HttpException(HttpResponseStatus.TOO_MANY_REQUESTS, e);
    }
    connection.streamQuery(QueryResponder.create(stream, response, query, context));
  }

  private EventLoop getEventLoop() {
    return connection.getChannel().eventLoop();
  }
}
