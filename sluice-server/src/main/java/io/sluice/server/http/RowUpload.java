package io.sluice.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sluice.ingest.AppendRequest;
import io.sluice.ingest.AppendResult;
import io.sluice.ingest.BatchBuffer;
import io.sluice.ingest.row.RowFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.security.User;
import io.sluice.server.session.IngestGateway;
import java.nio.charset.Charset;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One request to {@code /v1/tables/NAME/rows}, from its headers to the end of its content. */
final class RowUpload {
  private static final String PATH_PREFIX = "/v1/tables/";
  private static final Pattern URI = Pattern.compile(PATH_PREFIX + "([^/?]+)/rows(?:\\?(.*))?");
  private static final Pattern CHARSET = Pattern.compile("(?i);\\s*charset=\"?([^\";\\s]+)");
  private static final String KEY_HEADER = "Idempotency-Key";
  private static final String WAIT_PARAMETER = "wait=visible";

  /** The body of a successful response. */
  record Receipt(long rowCount, boolean duplicate) {}

  private final IngestGateway gateway;
  private final AppendRequest request;
  private final BatchBuffer buffer;
  private final boolean awaitsVisibility;

  /** Checks {@code head}, for which {@link #matchesUri} holds, and the size of its content. */
  RowUpload(HttpRequest head, User user, @Nullable IngestGateway optionalGateway) {
    try {
      this.gateway = IngestGateway.requireAccess(optionalGateway, user);
      Matcher uri = URI.matcher(head.uri());
      String parameters = uri.matches() ? Objects.toString(uri.group(2), "") : "";
      this.awaitsVisibility = parameters.equals(WAIT_PARAMETER);
      if (!parameters.isEmpty() && !awaitsVisibility) {
        throw HttpException.createBadRequest(
            "the only parameter of this path is " + WAIT_PARAMETER);
      }
      this.request =
          new AppendRequest(
              decodeName(uri.group(1)),
              chooseFormat(head),
              isGzipped(head),
              findKey(head),
              user.tenant(),
              ZoneOffset.UTC);
      this.buffer = gateway.createBuffer(user);
      buffer.expectContent(HttpUtil.getContentLength(head, 0L));
    } catch (QueryException error) {
      throw createRefusal(error);
    }
  }

  static boolean matchesUri(String uri) {
    return uri.startsWith(PATH_PREFIX) && URI.matcher(uri).matches();
  }

  void appendContent(ByteBuf content) {
    try {
      buffer.appendBytes(content.nioBuffer());
    } catch (QueryException error) {
      throw createRefusal(error);
    }
  }

  /** Commits the content. The result fails with an {@link HttpException}. */
  CompletableFuture<Receipt> commitRows() {
    CompletableFuture<AppendResult> commit = gateway.getService().appendBatch(request, buffer);
    return (awaitsVisibility
            ? commit.thenCompose(
                result -> gateway.awaitVisibility(request.table()).thenApply(_ -> result))
            : commit)
        .handle((result, failure) -> {
          if (failure != null) {
            throw createRefusal(
                QueryException.wrapFailure(
                    failure instanceof CompletionException && failure.getCause() != null
                        ? failure.getCause()
                        : failure));
          }
          return new Receipt(result.rowCount(), result.isDuplicate());
        });
  }

  /** Drops a content that will not be committed. */
  void abandonUpload() {
    buffer.close();
  }

  private static String decodeName(String encoded) {
    try {
      return QueryStringDecoder.decodeComponent(encoded);
    } catch (IllegalArgumentException failure) {
      throw HttpException.createBadRequest(
          "the table's name is malformed: " + failure.getMessage());
    }
  }

  private static RowFormat chooseFormat(HttpRequest head) {
    String header = head.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    return switch (header.split(";", -1)[0].strip().toLowerCase(Locale.ROOT)) {
      // The first three are the defaults of curl and of browsers.
      case "",
          "application/x-www-form-urlencoded",
          "text/plain",
          "application/json",
          "application/jsonl",
          "application/ndjson",
          "application/x-jsonlines",
          Response.JSON_LINES ->
          new RowFormat.Json(findCharset(header));
      case "text/csv", "text/tab-separated-values" -> new RowFormat.Csv(findCharset(header));
      case "application/vnd.apache.arrow.stream", "application/vnd.apache.arrow.file" ->
          new RowFormat.Arrow();
      case "application/vnd.apache.parquet" -> new RowFormat.Parquet();
      default ->
          throw createMediaError(
              "Content-Type: %s is none of application/x-ndjson, text/csv, application/vnd.apache.arrow.stream and application/vnd.apache.parquet"
                  .formatted(header));
    };
  }

  private static Charset findCharset(String contentType) {
    Matcher parameter = CHARSET.matcher(contentType);
    try {
      return parameter.find() ? Charset.forName(parameter.group(1)) : UTF_8;
    } catch (IllegalArgumentException _) {
      throw createMediaError("charset=%s is unknown".formatted(parameter.group(1)));
    }
  }

  private static boolean isGzipped(HttpRequest head) {
    String encoding = head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    if (!encoding.equalsIgnoreCase("gzip") && !encoding.equalsIgnoreCase("identity")) {
      throw createMediaError("Content-Encoding: %s is not gzip".formatted(encoding));
    }
    return encoding.equalsIgnoreCase("gzip");
  }

  /** The header's specification puts the key in quotes, and most clients do not. */
  private static @Nullable String findKey(HttpRequest head) {
    List<String> keys = head.headers().getAll(KEY_HEADER);
    if (keys.size() > 1) {
      throw HttpException.createBadRequest("the request has several headers " + KEY_HEADER);
    }
    return keys.isEmpty() ? null : keys.getFirst().replaceFirst("^\"(.*)\"$", "$1");
  }

  private static HttpException createMediaError(String message) {
    return new HttpException(
        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, SqlState.FEATURE_NOT_SUPPORTED, message);
  }

  private static HttpException createRefusal(QueryException error) {
    return switch (error.getSqlState()) {
      case UNDEFINED_TABLE -> new HttpException(HttpResponseStatus.NOT_FOUND, error);
      case UNIQUE_VIOLATION -> new HttpException(HttpResponseStatus.UNPROCESSABLE_ENTITY, error);
      case INSUFFICIENT_RESOURCES, OUT_OF_MEMORY ->
          new HttpException(HttpResponseStatus.TOO_MANY_REQUESTS, error);
      case STATEMENT_COMPLETION_UNKNOWN, SERIALIZATION_FAILURE, IO_ERROR, DATA_CORRUPTED ->
          new HttpException(HttpResponseStatus.SERVICE_UNAVAILABLE, error);
      default -> HttpException.wrapFailure(error);
    };
  }
}
