package io.sluice.execution.reuse;

import io.sluice.columnar.VectorHasher;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.source.PartIds;
import java.util.List;
import java.util.function.Predicate;

/** Identifies the state of a fragment over some spans. */
final class StateKey {
  /**
   * The rows {@code [startRow, endRow)} of a run, whose codes {@code domainsHash} identifies.
   *
   * @param sides a bit for each of the {@link TimeConditions}, which is set if the rows are later
   *     than its operand
   */
  record Rows(
      Object runIdentity, long domainsHash, long sides, int startRow, int endRow, int hash) {
    Rows(Object runIdentity, long domainsHash, int startRow, int endRow) {
      this(runIdentity, domainsHash, 0, startRow, endRow);
    }

    Rows(Object runIdentity, long domainsHash, long sides, int startRow, int endRow) {
      this(
          runIdentity,
          domainsHash,
          sides,
          startRow,
          endRow,
          Long.hashCode(
              VectorHasher.hashWords(
                  domainsHash + runIdentity.hashCode() + sides,
                  (long) startRow << Integer.SIZE | endRow)));
    }

    Rows withRows(int firstRow, int limitRow) {
      return new Rows(runIdentity, domainsHash, sides, firstRow, limitRow);
    }

    /** Sorting and several keys use it, so it is computed once. */
    @Override
    public int hashCode() {
      return hash;
    }
  }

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

  /** Returns whether the parts of any segment that this key names pass {@code test}. */
  boolean hasSegmentParts(Predicate<PartIds> test) {
    return spans.stream().anyMatch(rows -> hasSegmentParts(rows.runIdentity(), test));
  }

  private static boolean hasSegmentParts(Object identity, Predicate<PartIds> test) {
    return switch (identity) {
      case RowRun.Identity run ->
          run.segment() instanceof Segment.Identity segment && test.test(segment.parts());
      case StateKey base -> base.hasSegmentParts(test);
      case List<?> components ->
          components.stream().anyMatch(component -> hasSegmentParts(component, test));
      default -> false;
    };
  }

  long estimateRetainedBytes() {
    long byteCount = fragment.estimateRetainedBytes() + (long) BYTES_PER_SPAN * spans.size();
    for (Rows rows : spans) {
      // The entry of a base state may be evicted before this one.
      byteCount += rows.runIdentity() instanceof StateKey base ? base.estimateRetainedBytes() : 0;
    }
    return byteCount;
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
