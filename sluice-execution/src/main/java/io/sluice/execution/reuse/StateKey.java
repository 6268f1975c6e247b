package io.sluice.execution.reuse;

import java.util.List;

/** Identifies the state of a fragment over some spans. */
final class StateKey {
  /** The rows {@code [startRow, endRow)} of a run, whose codes {@code domainsHash} identifies. */
  record Rows(Object runIdentity, long domainsHash, int startRow, int endRow) {}

  private static final int BYTES_PER_SPAN = 128;

  private final FragmentKey fragment;
  private final List<Rows> spans;
  private final int hashCode;

  StateKey(FragmentKey fragment, int fragmentHashCode, List<Rows> spans) {
    this.fragment = fragment;
    this.spans = spans;
    this.hashCode = 31 * fragmentHashCode + spans.hashCode();
  }

  FragmentKey getFragmentKey() {
    return fragment;
  }

  FragmentDefinition getDefinition() {
    return fragment.definition();
  }

  long estimateRetainedBytes() {
    return fragment.estimateRetainedBytes() + (long) BYTES_PER_SPAN * spans.size();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StateKey that
        && spans.equals(that.spans)
        && fragment.equals(that.fragment);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }
}
