package io.sluice.server.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What a server stores to check a SCRAM-SHA-256 password (RFC 5802), in PostgreSQL's notation. */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  static final int DEFAULT_ITERATION_COUNT = 4096;
  static final int SALT_LENGTH = 16;
  static final int KEY_LENGTH = 32;

  private static final Pattern SYNTAX =
      Pattern.compile("SCRAM-SHA-256\\$([1-9]\\d{0,6}):([^$]+)\\$([^:]{44}):(.{44})");

  /** Creates the verifier of a non-empty {@code password}, with a random salt. */
  public static ScramVerifier createVerifier(String password) {
    byte[] salt = ScramFunctions.salt(SALT_LENGTH, new SecureRandom());
    return deriveVerifier(password, salt, DEFAULT_ITERATION_COUNT);
  }

  static ScramVerifier parseVerifier(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("verifier is not of the form SCRAM-SHA-256$...");
    }
    Base64.Decoder base64 = Base64.getDecoder();
    return new ScramVerifier(
        Integer.parseInt(matcher.group(1)),
        base64.decode(matcher.group(2)),
        base64.decode(matcher.group(3)),
        base64.decode(matcher.group(4)));
  }

  /** Checks a plaintext password. This takes milliseconds, so it is not for a network thread. */
  boolean matchesPassword(String password) {
    return !password.isEmpty()
        && MessageDigest.isEqual(
            storedKey, deriveVerifier(password, salt, iterationCount).storedKey);
  }

  String formatVerifier() {
    Base64.Encoder base64 = Base64.getEncoder();
    return "SCRAM-SHA-256$%d:%s$%s:%s"
        .formatted(
            iterationCount,
            base64.encodeToString(salt),
            base64.encodeToString(storedKey),
            base64.encodeToString(serverKey));
  }

  private static ScramVerifier deriveVerifier(String password, byte[] salt, int iterationCount) {
    byte[] saltedPassword;
    try {
      saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(
                  new PBEKeySpec(
                      normalizePassword(password), salt, iterationCount, KEY_LENGTH * Byte.SIZE))
              .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    byte[] clientKey = ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword);
    return new ScramVerifier(
        iterationCount,
        salt,
        ScramFunctions.storedKey(SCRAM_SHA_256, clientKey),
        ScramFunctions.serverKey(SCRAM_SHA_256, saltedPassword));
  }

  /** As in PostgreSQL, a password of which SASLprep leaves nothing is used unchanged. */
  private static char[] normalizePassword(String password) {
    try {
      return StringPreparation.POSTGRESQL_PREPARATION.normalize(password.toCharArray());
    } catch (IllegalArgumentException _) {
      return password.toCharArray();
    }
  }
}
