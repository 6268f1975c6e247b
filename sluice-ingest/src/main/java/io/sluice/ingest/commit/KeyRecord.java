package io.sluice.ingest.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * What a table remembers of a committed batch that had an idempotency key.
 *
 * @param contentHash the first 8 bytes of the SHA-256 of the batch's layout and uncompressed
 *     content
 * @param expirySeconds the Unix time from which the record no longer counts
 */
public record KeyRecord(Key key, long contentHash, long rowCount, long expirySeconds) {
  /** The first 16 bytes of a SHA-256, in the order of signed numbers. */
  public record Key(long high, long low) implements Comparable<Key> {
    /**
     * Hashes the length of the tenant as 4 bytes, the tenant, and the key. Each tenant thus has its
     * own keys, and unrestricted sessions, with the length -1, share theirs.
     */
    public static Key hashKey(@Nullable String tenant, String idempotencyKey) {
      byte[] tenantBytes = tenant == null ? new byte[0] : tenant.getBytes(UTF_8);
      MessageDigest digest = createDigest();
      digest.update(
          ByteBuffer.allocate(Integer.BYTES)
              .putInt(tenant == null ? -1 : tenantBytes.length)
              .array());
      digest.update(tenantBytes);
      ByteBuffer hash = ByteBuffer.wrap(digest.digest(idempotencyKey.getBytes(UTF_8)));
      return new Key(hash.getLong(), hash.getLong());
    }

    int getPrefix() {
      return (int) (high >> Integer.SIZE);
    }

    @Override
    public int compareTo(Key other) {
      return high == other.high ? Long.compare(low, other.low) : Long.compare(high, other.high);
    }
  }

  public static long hashContent(String layout, byte[] content, int length) {
    MessageDigest digest = createDigest();
    digest.update(layout.getBytes(UTF_8));
    digest.update(content, 0, length);
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException("every JDK has SHA-256", failure);
    }
  }
}
