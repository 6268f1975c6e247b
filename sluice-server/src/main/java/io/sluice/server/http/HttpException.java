package io.sluice.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** The refusal of a request before any statement runs. Its body is one {@code error} line. */
final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;
  private final QueryException error;

  HttpException(HttpResponseStatus status, QueryException error) {
    super(error.getMessage(), null, false, false);
    this.statusCode = status.code();
    this.error = error;
  }

  HttpException(HttpResponseStatus status, SqlState sqlState, String message) {
    this(status, new QueryException(sqlState, message));
  }

  static HttpException createBadRequest(String message) {
    return new HttpException(HttpResponseStatus.BAD_REQUEST, SqlState.PROTOCOL_VIOLATION, message);
  }

  static HttpException createNotFound(String message) {
    return new HttpException(HttpResponseStatus.NOT_FOUND, SqlState.UNDEFINED_OBJECT, message);
  }

  /** Returns {@code failure} as a refusal, with the status that fits its SQLSTATE. */
  static HttpException wrapFailure(Throwable failure) {
    if (failure instanceof HttpException exception) {
      return exception;
    }
    QueryException error = QueryException.wrapFailure(failure);
    HttpResponseStatus status =
        switch (error.getSqlState()) {
          case INVALID_PASSWORD, INVALID_AUTHORIZATION_SPECIFICATION ->
              HttpResponseStatus.UNAUTHORIZED;
          case INSUFFICIENT_PRIVILEGE -> HttpResponseStatus.FORBIDDEN;
          case PROGRAM_LIMIT_EXCEEDED -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
          case CONNECTION_FAILURE,
              CANNOT_CONNECT_NOW,
              TOO_MANY_CONNECTIONS,
              INSUFFICIENT_RESOURCES,
              OUT_OF_MEMORY ->
              HttpResponseStatus.SERVICE_UNAVAILABLE;
          case INTERNAL_ERROR -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
          default -> HttpResponseStatus.BAD_REQUEST;
        };
    return new HttpException(status, error);
  }

  HttpResponseStatus getStatus() {
    return HttpResponseStatus.valueOf(statusCode);
  }

  QueryException getError() {
    return error;
  }
}
