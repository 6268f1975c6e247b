package io.sluice.columnar.time;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.LongSummaryStatistics;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Converts between UTC and the local time of one zone. It caches the periods between offset
 * transitions that it has seen last, so a conversion is a table look-up. Not thread-safe.
 *
 * <p>Offsets from 1970 on are those of {@link ZoneDatabase}. Earlier ones are the JDK's, which,
 * like PostgreSQL, merges the regions that agree since 1970.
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
  private final @Nullable DateTimeZone history;
  private Period period = new Period(0, 0, 0);
  private @Nullable Period @Nullable [] slots;

  public ZoneConverter(ZoneId zone) {
    rules = zone.getRules();
    history = ZoneDatabase.findHistory(zone);
    abbreviated = false;
  }

  ZoneConverter(ZoneRules abbreviationRules) {
    rules = abbreviationRules;
    history = null;
    abbreviated = true;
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

  /** Returns whether no transition lies between the two instants. */
  public boolean hasOneOffset(long firstInstant, long lastInstant) {
    return findPeriod(firstInstant).contains(lastInstant);
  }

  /** Summarizes the offsets, in microseconds, from {@code firstInstant} to {@code lastInstant}. */
  public LongSummaryStatistics summarizeOffsets(long firstInstant, long lastInstant) {
    LongSummaryStatistics offsets = new LongSummaryStatistics();
    for (long instant = firstInstant; instant <= lastInstant; instant = period.end()) {
      offsets.accept(getOffset(instant));
    }
    return offsets;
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
    Period found = history == null ? readPeriod(instant) : readRegionPeriod(history, instant);
    boolean startsInSlot = found.start() >> SLOT_SHIFT == instant >> SLOT_SHIFT;
    slots[(startsInSlot ? slot + 1 : slot) & (SLOT_COUNT - 1)] = found;
    return found;
  }

  private Period readPeriod(long instant) {
    Instant time = Instant.ofEpochSecond(Math.floorDiv(instant, Dates.MICROS_PER_SECOND));
    return new Period(
        getMicros(rules.previousTransition(time.plusSeconds(1)), Long.MIN_VALUE),
        getMicros(rules.nextTransition(time), Long.MAX_VALUE),
        getOffsetMicros(time));
  }

  private Period readRegionPeriod(DateTimeZone region, long instant) {
    Period early = readPeriod(Math.min(instant, 0));
    if (early.end() <= 0) {
      return early;
    }
    // Joda-Time returns its argument where no transition exists.
    long millis = Math.max(instant, 0) / 1_000;
    long previousEnd = region.previousTransition(millis);
    long end = region.nextTransition(millis);
    return new Period(
        previousEnd == millis || previousEnd < 0 ? early.start() : (previousEnd + 1) * 1_000,
        end == millis || end > Long.MAX_VALUE / 1_000 ? Long.MAX_VALUE : end * 1_000,
        region.getOffset(millis) * 1_000L);
  }

  private long getOffsetMicros(Instant time) {
    return rules.getOffset(time).getTotalSeconds() * Dates.MICROS_PER_SECOND;
  }

  private static long getMicros(@Nullable ZoneOffsetTransition transition, long absentValue) {
    return transition == null ? absentValue : transition.toEpochSecond() * Dates.MICROS_PER_SECOND;
  }
}
