package io.sluice.cluster.api;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryPool;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A limit on bytes that a node holds for as long as its clients choose. Thread-safe.
 *
 * <p>An owner, which is a tenant or a user, may hold a multiple of what remains free. No owner can
 * therefore exhaust the limit, and small reservations still fit when large ones are refused.
 */
public final class ClientMemory {
  private static final int POOL_DIVISOR = 2;
  private static final int OWNER_BYTES_PER_FREE_BYTE = 8;

  /** The multiple for an account of up to {@link #SMALL_ACCOUNT_BYTES}. */
  private static final int SMALL_OWNER_BYTES_PER_FREE_BYTE = 32;

  private static final int SMALL_ACCOUNT_BYTES = 16 << 10;

  private final String description;
  private final long limitBytes;
  private final @Nullable MemoryAccount poolMemory;

  @GuardedBy("this")
  private final Map<String, Long> ownerBytes = new HashMap<>();

  @GuardedBy("this")
  private long totalBytes;

  /** Creates the limit on results and requests, which are reserved from {@code pool}. */
  public ClientMemory(MemoryPool pool) {
    this("unread results and open requests", pool.getCapacityBytes() / POOL_DIVISOR, pool);
  }

  /** Creates another limit whose bytes are reserved from {@code pool}. */
  public ClientMemory(String description, long limitBytes, MemoryPool pool) {
    this.description = description;
    this.limitBytes = limitBytes;
    this.poolMemory = pool.createQueryMemory().createAccount();
  }

  /** Creates a limit outside the pool; {@code description} is the subject of its error message. */
  public ClientMemory(String description, long limitBytes) {
    this.description = description;
    this.limitBytes = limitBytes;
    this.poolMemory = null;
  }

  /** Returns the owner of what {@code session} reserves. */
  public static String findOwner(SessionState session) {
    return Objects.requireNonNullElse(session.tenant(), session.user());
  }

  public Account createAccount(String owner) {
    return new Account(owner, OWNER_BYTES_PER_FREE_BYTE);
  }

  /** Creates an account that refuses to grow once its owner holds as much as remains free. */
  public Account createHalfAccount(String owner) {
    return new Account(owner, 1);
  }

  public synchronized long getReservedBytes() {
    return totalBytes;
  }

  /** The bytes of one result or object. It holds the larger of its used bytes and its minimum. */
  public final class Account {
    private final int bytesPerFreeByte;

    // All other fields are guarded by the enclosing object.
    private String owner;
    private long usedBytes;
    private long minimumBytes;
    private long chargedBytes;

    private Account(String owner, int bytesPerFreeByte) {
      this.bytesPerFreeByte = bytesPerFreeByte;
      this.owner = owner;
    }

    /** Charges further reservations to {@code newOwner}, if the account is still empty. */
    public void assignOwner(String newOwner) {
      synchronized (ClientMemory.this) {
        if (chargedBytes == 0) {
          owner = newOwner;
        }
      }
    }

    /** Adds {@code bytes} to the used bytes, or throws 53200. A negative value releases them. */
    public void addBytes(long bytes) {
      synchronized (ClientMemory.this) {
        chargeBytes(Math.max(usedBytes + bytes, minimumBytes));
        usedBytes += bytes;
      }
    }

    /** Adds {@code bytes} to the minimum, or throws 53200. A negative value lowers it. */
    public void addMinimumBytes(long bytes) {
      synchronized (ClientMemory.this) {
        chargeBytes(Math.max(usedBytes, minimumBytes + bytes));
        minimumBytes += bytes;
      }
    }

    /** Releases {@code bytes} so that {@code receiver}, but no other account, can take them. */
    public void transferBytes(long bytes, Runnable receiver) {
      synchronized (ClientMemory.this) {
        usedBytes -= bytes;
      }
      try {
        receiver.run();
      } finally {
        addBytes(0);
      }
    }

    /** Returns whether {@code bytes} more would leave three quarters of the limit free. */
    public boolean hasSpareBytes(long bytes) {
      return getReservedBytes() + bytes <= limitBytes / 4;
    }

    private void chargeBytes(long targetBytes) {
      long addedBytes = targetBytes - chargedBytes;
      if (addedBytes != 0) {
        chargeOwner(
            owner,
            addedBytes,
            targetBytes <= SMALL_ACCOUNT_BYTES
                ? SMALL_OWNER_BYTES_PER_FREE_BYTE / OWNER_BYTES_PER_FREE_BYTE * bytesPerFreeByte
                : bytesPerFreeByte);
        chargedBytes = targetBytes;
      }
    }
  }

  private synchronized void chargeOwner(String owner, long addedBytes, int bytesPerFreeByte) {
    long heldBytes = ownerBytes.getOrDefault(owner, 0L) + addedBytes;
    if (addedBytes > 0 && heldBytes > bytesPerFreeByte * (limitBytes - totalBytes - addedBytes)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "%s exceed their memory: limit_bytes=%d, tenant_bytes=%d, requested_bytes=%d"
              .formatted(description, limitBytes, heldBytes - addedBytes, addedBytes));
    }
    if (poolMemory != null) {
      poolMemory.resizeReservation(totalBytes + addedBytes);
    }
    totalBytes += addedBytes;
    if (heldBytes == 0) {
      ownerBytes.remove(owner);
    } else {
      ownerBytes.put(owner, heldBytes);
    }
  }
}
