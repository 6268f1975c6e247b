package io.sluice.execution.operator;

import io.sluice.runtime.scheduler.WaitReason;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * What a query spends its elapsed time on. An array of times by reason is indexed by the ordinal.
 * The lowercase names are public: docs/monitoring.md defines them.
 */
public enum TimeReason {
  CATALOG,
  PLANNING,
  QUEUE,
  RETRY,
  NETWORK,
  SETUP,
  RUN_QUEUE,
  COMPUTING,
  DESCHEDULED,
  STORAGE,
  SPILL,
  MEMORY,
  CREDIT,
  EXCHANGE_INPUT,
  /** A wait for another instance of the query on the same worker. */
  LOCAL_INPUT,
  PARTIAL_RESULT,
  /** Time in an attempt that no report of a worker explains. */
  EXECUTION,
  CLIENT;

  private static final TimeReason[] VALUES = values();

  private final String label = name().toLowerCase(Locale.ROOT);

  public static long[] createTimes() {
    return new long[VALUES.length];
  }

  public static long sumTimes(long[] nanosByReason) {
    long totalNanos = 0;
    for (long nanos : nanosByReason) {
      totalNanos += nanos;
    }
    return totalNanos;
  }

  /** Returns the times that round to a microsecond or more, in milliseconds by label. */
  public static Map<String, Double> convertToMillis(long[] nanosByReason) {
    Map<String, Double> millis = new LinkedHashMap<>();
    for (TimeReason reason : VALUES) {
      long micros = Math.round(reason.getNanos(nanosByReason) / 1e3);
      if (micros > 0) {
        millis.put(reason.label, micros / 1e3);
      }
    }
    return millis;
  }

  /** Adds the elements of {@code addedNanos}, times {@code factor}, to {@code nanosByReason}. */
  public static void addTimes(long[] nanosByReason, long[] addedNanos, double factor) {
    Arrays.setAll(
        nanosByReason, index -> nanosByReason[index] + Math.round(addedNanos[index] * factor));
  }

  static TimeReason classifyWait(WaitReason reason) {
    return switch (reason) {
      case EXCHANGE_DATA -> EXCHANGE_INPUT;
      case EXCHANGE_CREDIT -> CREDIT;
      case EXCHANGE_ACKNOWLEDGEMENT -> NETWORK;
      case RESULT_CREDIT -> CLIENT;
      case STORAGE_READ -> STORAGE;
      case SPILL -> SPILL;
      case JOIN_BUILD, SPOOL, IDLE_THREAD -> LOCAL_INPUT;
      case PARTIAL_RESULT -> PARTIAL_RESULT;
      case MEMORY -> MEMORY;
    };
  }

  public String getLabel() {
    return label;
  }

  public long getNanos(long[] nanosByReason) {
    return nanosByReason[ordinal()];
  }

  public void addNanos(long[] nanosByReason, long nanos) {
    nanosByReason[ordinal()] += nanos;
  }

  /** Sets this reason's element to 0, and returns its previous value. */
  public long removeNanos(long[] nanosByReason) {
    long nanos = getNanos(nanosByReason);
    addNanos(nanosByReason, -nanos);
    return nanos;
  }
}
