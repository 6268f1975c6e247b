package io.sluice.storage.store;

/**
 * Moving averages of one client's replies. A request is slow only compared with these, so a
 * saturated link or a starved process causes no repeated requests. Thread-safe.
 */
final class UsualTimes {
  private static final double SAMPLE_WEIGHT = 1.0 / 16;

  /** A shorter body arrives with its headers, and shows no rate. */
  private static final long MIN_BODY_BYTES = 64 << 10;

  private double firstByteNanos = 250e6;
  private double nanosPerByte;

  synchronized double getFirstByteNanos() {
    return firstByteNanos;
  }

  synchronized double getNanosPerByte() {
    return nanosPerByte;
  }

  synchronized void recordFirstByte(long nanos) {
    firstByteNanos += SAMPLE_WEIGHT * ((double) nanos - firstByteNanos);
  }

  synchronized void recordBody(long byteCount, long nanos) {
    if (byteCount >= MIN_BODY_BYTES) {
      nanosPerByte += SAMPLE_WEIGHT * ((double) nanos / (double) byteCount - nanosPerByte);
    }
  }
}
