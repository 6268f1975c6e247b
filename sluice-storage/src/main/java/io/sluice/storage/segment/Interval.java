package io.sluice.storage.segment;

/** The rows, bytes or codes in {@code [start, end)}. */
public record Interval(int start, int end) {
  public int getLength() {
    return end - start;
  }
}
