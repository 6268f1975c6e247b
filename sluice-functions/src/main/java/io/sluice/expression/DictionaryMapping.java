package io.sluice.expression;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.StoredRows;
import io.sluice.plan.Expression;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The results of one expression for the first entries of a dictionary's domain. Queries share it,
 * and each extends it. Thread-safe.
 */
public final class DictionaryMapping {
  /** Where the mappings of a worker outlive queries. */
  public interface Cache {
    /** Returns null if the mapping is not worth building yet. */
    @Nullable Entry findEntry(Expression expression, long domainId);

    /** Like {@link #findEntry}, for a column without a dictionary. */
    @Nullable RowMapping findRowMapping(Expression expression, StoredRows rows);
  }

  /**
   * A mapping in a cache.
   *
   * @param resizeAction accounts for a change of {@link #getRetainedBytes}
   */
  public record Entry(DictionaryMapping mapping, long maxBytes, Runnable resizeAction) {}

  /**
   * The results at one time.
   *
   * @param resultCodes the code in {@code results} of each source code, or null if the two are
   *     equal
   * @param lowerBound with {@code upperBound}, the bounds of 64-bit results as longs
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(
      int sourceCount,
      int @Nullable [] resultCodes,
      Dictionary results,
      long lowerBound,
      long upperBound,
      long byteCount) {}

  private static final int OVERHEAD_BYTES = 512;

  @GuardedBy("this")
  private @Nullable Builder builder;

  private volatile @Nullable Snapshot snapshot;

  public DictionaryMapping(DataType resultType) {
    builder = new Builder(resultType);
    snapshot = new Snapshot(0, null, new Dictionary(resultType.createVector(), true), 0, -1, 0);
  }

  public int getSourceCount() {
    return snapshot instanceof Snapshot current ? current.sourceCount() : 0;
  }

  public long getRetainedBytes() {
    return OVERHEAD_BYTES + (snapshot instanceof Snapshot current ? current.byteCount() : 0);
  }

  public boolean isRejected() {
    return snapshot == null;
  }

  /** Returns null if the mapping is rejected. */
  @Nullable Snapshot findSnapshot() {
    return snapshot;
  }

  /** Drops the results for good, because an entry raised an error or they are too large. */
  synchronized void rejectResults() {
    builder = null;
    snapshot = null;
  }

  /** Adds the results of the codes from {@code startCode} on, unless another query has. */
  synchronized void appendResults(int startCode, FlatVector values) {
    if (builder != null
        && snapshot instanceof Snapshot current
        && current.sourceCount() == startCode) {
      snapshot = builder.appendResults(current, values);
    }
  }

  /** Only appends to its arrays, so that snapshots can share them. */
  private static final class Builder {
    /** Strings are stored once each, so that grouping by them hashes nothing. */
    private final ResultInterner strings;

    private final FlatVector words;
    private int[] resultCodes = {};
    private long lowerBound = Long.MAX_VALUE;
    private long upperBound = Long.MIN_VALUE;

    Builder(DataType type) {
      this.strings = new ResultInterner(type);
      this.words = type.createVector();
    }

    Snapshot appendResults(Snapshot previous, FlatVector values) {
      int sourceCount = previous.sourceCount() + values.getRowCount();
      Dictionary results;
      if (values instanceof BytesVector) {
        if (resultCodes.length < sourceCount) {
          resultCodes = Arrays.copyOf(resultCodes, sourceCount + sourceCount / 4);
        }
        for (int row = 0; row < values.getRowCount(); row++) {
          resultCodes[previous.sourceCount() + row] = strings.internValue(values, row);
        }
        results = strings.shareDictionary();
      } else {
        words.appendRange(values, 0, values.getRowCount());
        extendBounds(values);
        results = new Dictionary(words.shareRows(), false);
      }
      return new Snapshot(
          sourceCount,
          results.getEntryCount() == sourceCount ? null : resultCodes,
          results,
          lowerBound,
          upperBound,
          strings.getRetainedBytes()
              + words.getRetainedBytes()
              + (long) Integer.BYTES * resultCodes.length);
    }

    private void extendBounds(FlatVector values) {
      for (int row = 0; values instanceof Int64Vector longs && row < longs.getRowCount(); row++) {
        if (!longs.isNull(row)) {
          lowerBound = Math.min(lowerBound, longs.getLong(row));
          upperBound = Math.max(upperBound, longs.getLong(row));
        }
      }
    }
  }
}
