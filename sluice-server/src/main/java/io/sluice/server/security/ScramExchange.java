package io.sluice.server.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM-SHA-256 authentication (RFC 5802 and 7677) over TLS. */
public final class ScramExchange {

  private static final String BINDING_HEADER = "p=tls-server-end-point,,";
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("((?:n|y|p=[\\w-]+),,)(n=[^,]*,r=([!-+\\--~]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ScramVerifier verifier;
  private final String expectedBinding;
  private final String nonce;
  private final String clientFirstBare;

  /**
   * Accepts the client's first message. Its user name is ignored, as in PostgreSQL.
   *
   * @param certificateHash the tls-server-end-point data of the connection, if it has any
   */
  public ScramExchange(
      ScramVerifier verifier,
      String mechanism,
      String clientFirst,
      byte @Nullable [] certificateHash) {
    Matcher matcher = CLIENT_FIRST.matcher(clientFirst);
    if (!listMechanisms(certificateHash).contains(mechanism) || !matcher.matches()) {
      throw createMalformedError("invalid mechanism or first message");
    }
    // The flag y claims that the server offered no binding. If it did, that shows a downgrade
    // attack.
    boolean isBound = mechanism.endsWith("-PLUS");
    String header = matcher.group(1);
    if (!header.equals(isBound ? BINDING_HEADER : "n,,")
        && !(header.equals("y,,") && certificateHash == null)) {
      throw createMalformedError("channel binding flag does not fit mechanism " + mechanism);
    }
    byte[] bindingData = isBound ? Objects.requireNonNull(certificateHash) : new byte[0];
    byte[] binding = Arrays.copyOf(header.getBytes(UTF_8), header.length() + bindingData.length);
    System.arraycopy(bindingData, 0, binding, header.length(), bindingData.length);
    this.verifier = verifier;
    this.expectedBinding = Base64.getEncoder().encodeToString(binding);
    this.nonce = matcher.group(3) + ScramFunctions.nonce(24, RANDOM);
    this.clientFirstBare = matcher.group(2);
  }

  /** Returns the mechanisms to offer. Channel binding needs {@code certificateHash}. */
  public static List<String> listMechanisms(byte @Nullable [] certificateHash) {
    return certificateHash == null
        ? List.of("SCRAM-SHA-256")
        : List.of("SCRAM-SHA-256-PLUS", "SCRAM-SHA-256");
  }

  public String createServerFirst() {
    String salt = Base64.getEncoder().encodeToString(verifier.salt());
    return "r=" + nonce + ",s=" + salt + ",i=" + verifier.iterationCount();
  }

  /** Returns the server's final message, or null if the client's proof is wrong. */
  public @Nullable String verifyClientFinal(String clientFinal) {
    Matcher matcher = CLIENT_FINAL.matcher(clientFinal);
    if (!matcher.matches()
        || !matcher.group(2).equals(expectedBinding)
        || !matcher.group(3).equals(nonce)) {
      throw createMalformedError("invalid channel binding, nonce or proof in the final message");
    }
    String authMessage = clientFirstBare + "," + createServerFirst() + "," + matcher.group(1);
    byte[] clientKey =
        ScramFunctions.clientProof(
            Base64.getDecoder().decode(matcher.group(4)),
            ScramFunctions.clientSignature(SCRAM_SHA_256, verifier.storedKey(), authMessage));
    if (!MessageDigest.isEqual(
        ScramFunctions.storedKey(SCRAM_SHA_256, clientKey), verifier.storedKey())) {
      return null;
    }
    byte[] signature =
        ScramFunctions.serverSignature(SCRAM_SHA_256, verifier.serverKey(), authMessage);
    return "v=" + Base64.getEncoder().encodeToString(signature);
  }

  private static QueryException createMalformedError(String detail) {
    return new QueryException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message: " + detail);
  }
}
