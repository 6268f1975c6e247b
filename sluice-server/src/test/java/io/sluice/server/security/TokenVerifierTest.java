package io.sluice.server.security;

import static io.sluice.server.node.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.sun.net.httpserver.HttpServer;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.TokenOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TokenVerifierTest {
  private static final Duration MAX_STALENESS = Duration.ofHours(1);

  private final ECKey key = new ECKeyGenerator(Curve.P_256).generate();
  private final String keySet = new JWKSet(key).toString();
  private final TokenOptions options = new TokenOptions();

  @TempDir private Path directory;

  TokenVerifierTest() throws JOSEException {
    options.issuer = "app";
    options.audience = "sluice";
  }

  @Test
  void acceptsEachSpellingOfItsMediaTypes() throws Exception {
    try (TokenVerifier verifier = createFileVerifier()) {
      for (String type :
          List.of("JWT", "jwt", "application/JWT", "JOSE", "at+JWT", "application/at+jwt")) {
        assertThat(verifier.verifyToken(createToken(type, "\"exp\": 4e9")).user().tenant())
            .isEqualTo("1");
      }
      assertThatThrownBy(() -> verifier.verifyToken(createToken("logout+jwt", "\"exp\": 4e9")))
          .hasMessageContaining("header typ");
    }
  }

  /** Multiplied by 1,000, several of these times wrap around to the other side of the present. */
  @Test
  void refusesTimesOutsideTheirValidity() throws Exception {
    List<String> claims =
        new ArrayList<>(
            List.of("\"exp\": null", "\"exp\": \"4000000000\"", "\"exp\": 1e999", "\"nbf\": 0"));
    for (String seconds :
        List.of(
            "9223372036854776",
            "18446744073709552",
            "18446740073709552",
            "9223372036854775807",
            "9223372036854775808",
            "1e16",
            "1e19",
            "1e300")) {
      claims.add("\"exp\": -" + seconds);
      claims.add("\"exp\": 4e9, \"nbf\": " + seconds);
    }
    claims.add("\"exp\": -9223372036854775");
    claims.add("\"exp\": 4e9, \"nbf\": 9223372036854775");
    claims.add("\"exp\": 4e9, \"nbf\": 9223372036854770");
    claims.add("\"exp\": 4e9, \"nbf\": 1e999");
    try (TokenVerifier verifier = createFileVerifier()) {
      for (String claim : claims) {
        assertThatThrownBy(() -> verifier.verifyToken(createToken("JWT", claim)), claim)
            .hasMessageContaining("the token is refused");
      }
    }
  }

  @Test
  void abandonsEndlessReplyAndReportsMissingKeysAsRetryable() throws Exception {
    AtomicBoolean isHealthy = new AtomicBoolean();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            while (!isHealthy.get()) {
              exchange.getResponseBody().write(' ');
              exchange.getResponseBody().flush();
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
            exchange.getResponseBody().write(keySet.getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    String token = createToken("JWT", "\"exp\": 4e9");
    try (TokenVerifier verifier =
        new TokenVerifier(
            "http://127.0.0.1:%d/".formatted(server.getAddress().getPort()),
            options,
            MAX_STALENESS)) {
      assertThatThrownBy(() -> verifier.verifyToken(token))
          .isInstanceOfSatisfying(
              QueryException.class,
              error -> assertThat(error.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
      assertThatThrownBy(verifier::checkKeysLoaded).isInstanceOf(ConfigurationException.class);
      isHealthy.set(true);
      waitUntil(() -> verifier.authenticateToken(token).handle((_, error) -> error == null).join());
    } finally {
      isHealthy.set(true);
      server.stop(0);
    }
  }

  private TokenVerifier createFileVerifier() throws IOException {
    return new TokenVerifier(
        Files.writeString(directory.resolve("keys"), keySet).toString(), options, MAX_STALENESS);
  }

  private String createToken(String type, String timeClaims) throws JOSEException {
    JWSObject token =
        new JWSObject(
            new JWSHeader.Builder(JWSAlgorithm.ES256).type(new JOSEObjectType(type)).build(),
            new Payload(
                "{\"iss\": \"app\", \"aud\": \"sluice\", \"tenant\": 1, %s}"
                    .formatted(timeClaims)));
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }
}
