package io.sluice.server.config;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A number of bytes. Units are powers of 1,024, as in PostgreSQL. */
public record ByteSize(long bytes) {
  public static final long MEBIBYTE = 1L << 20;
  public static final long GIBIBYTE = 1L << 30;

  private static final Pattern SYNTAX =
      Pattern.compile("(\\d{1,15}(?:\\.\\d{1,6})?) ?(?:([KMGT])I?)?B?");

  /** Parses a size such as {@code 256MB}, {@code 1.5GB} or {@code 4096}. */
  public static ByteSize parseSize(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (matcher.matches()) {
      int shift = matcher.group(2) == null ? 0 : 10 * ("KMGT".indexOf(matcher.group(2)) + 1);
      BigDecimal bytes = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(1L << shift));
      if (bytes.toBigInteger().bitLength() < 60) {
        return new ByteSize(bytes.longValue());
      }
    }
    throw new IllegalArgumentException("'" + text + "' is not a size such as 256MB or 8GB");
  }

  @Override
  public String toString() {
    return bytes % MEBIBYTE == 0 ? bytes / MEBIBYTE + "MB" : bytes + "B";
  }
}
