package io.sluice.storage.cache.group;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Remembers which of a range of indexes have been used recently. Thread-safe. */
final class RecentUses {
  private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(2);

  private record Period(long startNanos, BitSet current, BitSet previous) {}

  private volatile Period period;

  RecentUses(long nanos) {
    this.period = new Period(nanos, new BitSet(), new BitSet());
  }

  /** Takes a lock only for the first use of {@code index} in a period. */
  void recordUse(int index, long nanos) {
    Period known = period;
    if (nanos - known.startNanos() > PERIOD_NANOS || !known.current().get(index)) {
      synchronized (this) {
        Period latest = advancePeriod(nanos);
        BitSet extended = copyBits(latest.current());
        extended.set(index);
        period = new Period(latest.startNanos(), extended, latest.previous());
      }
    }
  }

  /** Returns a new set of the indexes of the last two periods in which any was used. */
  BitSet listIndexes() {
    Period known = period;
    BitSet indexes = copyBits(known.current());
    indexes.or(known.previous());
    return indexes;
  }

  private Period advancePeriod(long nanos) {
    Period known = period;
    return nanos - known.startNanos() > PERIOD_NANOS
        ? new Period(nanos, new BitSet(), known.current())
        : known;
  }

  /** Unlike {@link BitSet#clone}, this never modifies {@code bits}. */
  private static BitSet copyBits(BitSet bits) {
    return bits.get(0, bits.length());
  }
}
