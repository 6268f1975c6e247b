package io.sluice.columnar.time;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/**
 * Converts between UTC and the local time of one zone. It caches the periods between offset
 * transitions that it has seen last, so a conversion is a table look-up. Not thread-safe.
 */
public final class ZoneConverter {
  private static final int SLOT_COUNT = 256;

  /** A slot covers about 13 days, so the table covers 9 years without a collision. */
  private static final int SLOT_SHIFT = 40;

  /** The instants from {@code start} up to {@code end}, which have one offset. */
  private record Period(long start, long end, long offset) {
    boolean contains(long instant) {
      return instant >= start && instant < end;
    }
  }

  /** Whether the rules are those of an abbreviation, whose offset is the one at the instant. */
  private final boolean abbreviated;

  private final ZoneRules rules;
  private Period period = new Period(0, 0, 0);
  private @Nullable Period @Nullable [] slots;

  public ZoneConverter(ZoneId zone) {
    this(zone.getRules(), false);
  }

  ZoneConverter(ZoneRules rules, boolean abbreviated) {
    this.rules = rules;
    this.abbreviated = abbreviated;
  }

  public boolean isFixedOffset() {
    return rules.isFixedOffset();
  }

  /** Returns the microseconds by which local time is ahead of UTC at {@code instant}. */
  public long getOffset(long instant) {
    if (!period.contains(instant)) {
      period = findPeriod(instant);
    }
    return period.offset();
  }

  public long convertToLocal(long instant) {
    return instant + getOffset(instant);
  }

  /**
   * As in PostgreSQL, a skipped local time has the offset before the transition, and a repeated one
   * the offset after it.
   */
  public long convertToInstant(long localTime) {
    long offsetBefore = getOffset(localTime - Dates.MICROS_PER_DAY);
    long transition = period.end();
    if (localTime + Dates.MICROS_PER_DAY < transition) {
      return localTime - offsetBefore;
    }
    long instantAfter = localTime - getOffset(transition);
    return instantAfter >= transition || (abbreviated && localTime - offsetBefore >= transition)
        ? instantAfter
        : localTime - offsetBefore;
  }

  private Period findPeriod(long instant) {
    if (rules.isFixedOffset()) {
      return new Period(Long.MIN_VALUE, Long.MAX_VALUE, getOffsetMicros(Instant.EPOCH));
    }
    if (slots == null) {
      slots = new Period[SLOT_COUNT];
    }
    int slot = (int) (instant >> SLOT_SHIFT) & (SLOT_COUNT - 1);
    // A slot with a transition has two periods; the later one is also in the next slot.
    for (int probe = 0; probe < 2; probe++) {
      Period cached = slots[(slot + probe) & (SLOT_COUNT - 1)];
      if (cached != null && cached.contains(instant)) {
        return cached;
      }
    }
    Instant time = Instant.ofEpochSecond(Math.floorDiv(instant, Dates.MICROS_PER_SECOND));
    Period found =
        new Period(
            getMicros(rules.previousTransition(time.plusSeconds(1)), Long.MIN_VALUE),
            getMicros(rules.nextTransition(time), Long.MAX_VALUE),
            getOffsetMicros(time));
    boolean startsInSlot = found.start() >> SLOT_SHIFT == instant >> SLOT_SHIFT;
    slots[(startsInSlot ? slot + 1 : slot) & (SLOT_COUNT - 1)] = found;
    return found;
  }

  private long getOffsetMicros(Instant time) {
    return rules.getOffset(time).getTotalSeconds() * Dates.MICROS_PER_SECOND;
  }

  private static long getMicros(@Nullable ZoneOffsetTransition transition, long absentValue) {
    return transition == null ? absentValue : transition.toEpochSecond() * Dates.MICROS_PER_SECOND;
  }
}
