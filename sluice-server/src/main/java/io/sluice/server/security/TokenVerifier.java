package io.sluice.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.TokenOptions;
import java.text.ParseException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Authenticates signed JSON Web Tokens, each as a user that is bound to a tenant. Thread-safe. */
public final class TokenVerifier implements AutoCloseable {
  /** The PostgreSQL user whose password is a token. */
  public static final String USER_NAME = "token";

  private static final int MAX_PENDING_CHECK_COUNT = 4096;
  private static final int MAX_CACHE_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 256;
  private static final Pattern CLAIM_TEXT = Pattern.compile("\\P{Cntrl}{1,256}");

  /** RFC 7515 lets a media type omit "application/". */
  private static final Pattern TOKEN_TYPE =
      Pattern.compile("(?i)(application/)?(jwt|jose|at\\+jwt)");

  /** What a verified token permits, until it expires or {@code key} is withdrawn. */
  public record Grant(User user, long expirationMillis, JWK key) {}

  private final TokenOptions options;
  private final TokenKeys keys;
  private final Semaphore checkPermits = new Semaphore(MAX_PENDING_CHECK_COUNT);
  private final ExecutorService checkExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("sluice-tokens").daemon().factory());
  private final Cache<String, Grant> grants =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHE_BYTES)
          .<String, Grant>weigher((token, _) -> ENTRY_BYTES + token.length())
          .build();

  TokenVerifier(String keyLocation, TokenOptions options, Duration maxStaleness) {
    this.options = options;
    this.keys = new TokenKeys(keyLocation, maxStaleness);
    // All threads start with the node.
    checkExecutor.execute(() -> {});
  }

  public boolean isAllowedOrigin(String origin) {
    return options.allowedOrigins.contains(origin);
  }

  /** Verifies {@code token} in the background, or at once if it is known. A refusal is 28000. */
  public CompletableFuture<Grant> authenticateToken(String token) {
    return keys.pauses.runAfterReload(() -> checkToken(token));
  }

  /**
   * Returns what must be done before {@link #verifyToken} and {@link #checkStillValid} are current.
   */
  public CompletableFuture<?> getReload() {
    return keys.pauses.getReload();
  }

  public void checkKeysLoaded() {
    try {
      keys.getKeySet();
    } catch (QueryException e) {
      throw new ConfigurationException(e.getMessage());
    }
  }

  private CompletableFuture<Grant> checkToken(String token) {
    if (grants.getIfPresent(token) instanceof Grant grant && isValid(grant)) {
      return CompletableFuture.completedFuture(grant);
    }
    if (!checkPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new QueryException(
              SqlState.INSUFFICIENT_RESOURCES,
              "more than %d token checks are pending".formatted(MAX_PENDING_CHECK_COUNT)));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          checkPermits.release();
          return verifyToken(token);
        },
        checkExecutor);
  }

  /** The same as {@link #authenticateToken}, on the calling thread. */
  public Grant verifyToken(String token) {
    if (grants.getIfPresent(token) instanceof Grant known && isValid(known)) {
      return known;
    }
    Grant grant = parseToken(token);
    checkStillValid(grant);
    grants.put(token, grant);
    return grant;
  }

  /** Throws 28000 if {@code grant} has ended. */
  public void checkStillValid(Grant grant) {
    if (!isValid(grant)) {
      throw createRefusal("it has expired, or its key was withdrawn");
    }
  }

  @Override
  public void close() {
    keys.close();
    checkExecutor.shutdownNow();
  }

  private boolean isValid(Grant grant) {
    return System.currentTimeMillis() < grant.expirationMillis()
        && keys.getKeySet().getKeys().contains(grant.key());
  }

  private Grant parseToken(String token) {
    try {
      SignedJWT parsed = SignedJWT.parse(token);
      for (JWK key : keys.getKeySet().getKeys()) {
        if (verifyClaims(parsed, key) instanceof JWTClaimsSet claims) {
          String name =
              claims.getSubject() == null ? USER_NAME : USER_NAME + ":" + readClaim(claims, "sub");
          return new Grant(
              new User(
                  name,
                  readClaim(claims, options.tenantClaim),
                  Boolean.TRUE.equals(claims.getClaim("ingest"))),
              claims.getExpirationTime().toInstant().toEpochMilli(),
              key);
        }
      }
      throw createRefusal("no key of --token-keys has signed it");
    } catch (QueryException refusal) {
      throw refusal;
    } catch (ParseException | RuntimeException _) {
      // The parser throws unchecked exceptions too, such as for a header that is a JSON null.
      throw createRefusal("it is not a signed JSON Web Token");
    }
  }

  /**
   * Returns null unless {@code key} has signed {@code token}, with an algorithm of the key's type.
   */
  private @Nullable JWTClaimsSet verifyClaims(SignedJWT token, JWK key) {
    DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    processor.setJWSTypeVerifier((type, _) -> checkType(type));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            token.getHeader().getAlgorithm(), new ImmutableJWKSet<>(new JWKSet(key))));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            options.audience,
            new JWTClaimsSet.Builder().issuer(options.issuer).build(),
            Set.of("exp")));
    try {
      JWTClaimsSet claims = processor.process(token, null);
      if (claims.getExpirationTime() == null) {
        throw createRefusal("claim exp is null");
      }
      checkTimeRange(token, "exp");
      checkTimeRange(token, "nbf");
      return claims;
    } catch (BadJWTException e) {
      throw createRefusal(String.valueOf(e.getMessage()));
    } catch (BadJOSEException | JOSEException _) {
      return null;
    }
  }

  /** Refuses tokens for other purposes, such as {@code logout+jwt}. */
  private static void checkType(@Nullable JOSEObjectType type) {
    if (type != null && !TOKEN_TYPE.matcher(type.getType()).matches()) {
      throw createRefusal("header typ must be absent, JWT, JOSE or at+jwt");
    }
  }

  /** The library converts seconds to milliseconds without a check for overflow. */
  private static void checkTimeRange(SignedJWT token, String name) {
    if (token.getPayload().toJSONObject().get(name) instanceof Number seconds
        && Math.abs(seconds.doubleValue()) >= Long.MAX_VALUE / 1000.0) {
      throw createRefusal("claim %s is out of range".formatted(name));
    }
  }

  private static String readClaim(JWTClaimsSet claims, String name) {
    Object value = claims.getClaim(name);
    if ((value instanceof String || value instanceof Long)
        && CLAIM_TEXT.matcher(value.toString()).matches()) {
      return value.toString();
    }
    throw createRefusal(
        "claim %s must be an integer or a string of 1 to 256 characters".formatted(name));
  }

  private static QueryException createRefusal(String reason) {
    return new QueryException(
        SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the token is refused: " + reason);
  }
}
