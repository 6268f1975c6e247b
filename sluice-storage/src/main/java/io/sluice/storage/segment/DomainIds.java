package io.sluice.storage.segment;

import io.sluice.columnar.Dictionary;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the ids of {@link DictionaryDomain}s. A domain that is restored with the entries of an
 * evicted one continues it under the same id, so cached results with its codes stay valid. Only one
 * successor takes an id, so two domains never give a code different values under it. Thread-safe.
 */
public final class DomainIds {
  private static final int SLOT_COUNT = 1 << 14;
  private static final AtomicLong LAST_ID = new AtomicLong(Dictionary.NO_DOMAIN);

  /** A direct-mapped table. An overwritten id is never used again. */
  private static final AtomicReferenceArray<@Nullable RetiredId> RETIRED_IDS =
      new AtomicReferenceArray<>(SLOT_COUNT);

  private record RetiredId(long fingerprint, long id) {}

  private DomainIds() {}

  static long createId() {
    return LAST_ID.incrementAndGet();
  }

  /** Offers the id of a domain that no longer grows, and whose entries have {@code fingerprint}. */
  public static void retireId(long fingerprint, long id) {
    RETIRED_IDS.set(getSlot(fingerprint), new RetiredId(fingerprint, id));
  }

  /** Returns the id for a domain whose entries have {@code fingerprint}. */
  public static long takeId(long fingerprint) {
    int slot = getSlot(fingerprint);
    RetiredId retired = RETIRED_IDS.get(slot);
    return retired != null
            && retired.fingerprint() == fingerprint
            && RETIRED_IDS.compareAndSet(slot, retired, null)
        ? retired.id()
        : createId();
  }

  private static int getSlot(long fingerprint) {
    return (int) fingerprint & (SLOT_COUNT - 1);
  }
}
