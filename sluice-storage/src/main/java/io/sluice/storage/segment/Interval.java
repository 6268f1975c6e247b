package io.sluice.storage.segment;

/** The rows or bytes in {@code [start, end)}. */
public record Interval(int start, int end) {
  public int getLength() {
    return end - start;
  }
}
