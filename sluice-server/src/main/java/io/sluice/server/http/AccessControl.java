package io.sluice.server.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.security.ClusterSecurity;
import io.sluice.server.security.TokenVerifier;
import io.sluice.server.security.User;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates the requests of one connection, and refuses cross-origin ones, unless they have a
 * token and an allowed origin.
 */
final class AccessControl {
  private static final String BASIC_PREFIX = "Basic ";
  private static final String BEARER_PREFIX = "Bearer ";
  private static final CompletableFuture<User> DEFAULT_USER =
      CompletableFuture.completedFuture(new User(User.DEFAULT_NAME, null));

  private final Channel channel;
  private final @Nullable ClusterSecurity security;
  private @Nullable String checkedHost;

  AccessControl(Channel channel, @Nullable ClusterSecurity security) {
    this.channel = channel;
    this.security = security;
  }

  /** Returns the request's user. Without security, Basic credentials only name the user. */
  CompletableFuture<User> authenticateRequest(HttpRequest request) {
    if (security != null && channel.pipeline().get(SslHandler.class) == null) {
      throw new QueryException(SqlState.INSUFFICIENT_PRIVILEGE, "this server requires https");
    }
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (security != null
        && security.tokens() instanceof TokenVerifier tokens
        && hasToken(request)) {
      if (findAllowedOrigin(request) == null) {
        checkOrigin(request);
      }
      return tokens
          .authenticateToken(header.substring(BEARER_PREFIX.length()).strip())
          .thenApply(TokenVerifier.Grant::user);
    }
    // A browser adds stored Basic credentials by itself, so no other origin may use them.
    checkOrigin(request);
    if (header == null && security == null) {
      return DEFAULT_USER;
    }
    String credentials = decodeCredentials(header);
    int separator = credentials.indexOf(':');
    if (separator < 0 || (separator == 0 && security == null)) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the request needs Basic credentials");
    }
    return security == null
        ? CompletableFuture.completedFuture(new User(credentials.substring(0, separator), null))
        : security
            .users()
            .authenticateUser(
                ((InetSocketAddress) channel.remoteAddress()).getAddress(), credentials);
  }

  /** Returns the origin of {@code request} if it is one of {@code --allowed-origins}. */
  @Nullable String findAllowedOrigin(HttpRequest request) {
    return security != null
            && security.tokens() instanceof TokenVerifier tokens
            && request.headers().get(HttpHeaderNames.ORIGIN) instanceof String origin
            && tokens.isAllowedOrigin(origin)
        ? origin
        : null;
  }

  static boolean hasToken(HttpRequest request) {
    return request
        .headers()
        .get(HttpHeaderNames.AUTHORIZATION, "")
        .regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
  }

  /**
   * Refuses requests that a page of another origin made a browser send. Without passwords, it also
   * refuses host names other than localhost, which such a page could have rebound to loopback.
   */
  private void checkOrigin(HttpRequest request) {
    String host = request.headers().get(HttpHeaderNames.HOST, "localhost");
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !origin.equalsIgnoreCase((security == null ? "http://" : "https://") + host)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE, "requests from origin " + origin + " are refused");
    }
    if (security == null && !host.equals(checkedHost)) {
      String name = host.replaceFirst(":\\d*$", "").toLowerCase(Locale.ROOT);
      if (!name.equals("localhost")
          && !NetUtil.isValidIpV4Address(name)
          && !NetUtil.isValidIpV6Address(name)) {
        throw new QueryException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "without --security-directory, Host must be localhost or an address, not " + host);
      }
      checkedHost = host;
    }
  }

  /** Returns {@code user:password}, or an empty string if the header holds no such thing. */
  private static String decodeCredentials(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
      return "";
    }
    try {
      byte[] bytes = Base64.getDecoder().decode(header.substring(BASIC_PREFIX.length()).strip());
      return new String(bytes, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
