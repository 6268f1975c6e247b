package io.sluice.execution.operator;

import io.sluice.expression.ExpressionCounters;
import io.sluice.storage.segment.ColumnCounters;
import java.util.concurrent.atomic.LongAdder;

/**
 * The paths that operators choose by their data, each with a count of its uses in this process.
 * Tests and the fuzzer read the counts to show that they reach every path.
 */
public enum FastPath {
  DENSE_ROWS,
  DENSE_STATES,
  DENSE_MASKED_SUMS,
  DENSE_FILTERED_ROWS,
  DENSE_DECIMAL_FRACTIONS,
  DENSE_MASKED_INT_SUMS,
  DENSE_OMITTED_WEIGHTS,
  DENSE_MEASURED_WEIGHTS,
  DENSE_ADDED_CODES,
  DENSE_EXTENDED_KEYS,
  DENSE_WIDENED_KEYS,
  DENSE_WIDENED_FIELDS,
  DENSE_RESULTS,
  DENSE_COMPLETE_STATES,

  DENSE_FLUSH_FOR_KEYS,
  DENSE_FLUSH_FOR_VALUES,

  VECTOR_PARTITIONS,
  DECIMAL_FRACTION_RUNS,
  DENSE_FLUSH_FOR_MEMORY,
  DENSE_UNMERGED_STATES,
  DENSE_NARROW_WORDS,
  DENSE_WIDENED_WORDS,
  STORED_BLOCK_SUMS,
  SORTED_EXTREMA,
  SHARED_ELEMENTS,
  PADDED_CODES,
  WINDOW_PREFIX_SUMS,
  WINDOW_SLIDING_MOMENTS,
  PACKED_SORT_WORDS,
  DICTIONARY_MAPPING_HITS(ExpressionCounters.DICTIONARY_MAPPING_HITS),
  ROW_MAPPING_HITS(ExpressionCounters.ROW_MAPPING_HITS),
  REJECTED_DICTIONARY_MAPPINGS(ExpressionCounters.REJECTED_DICTIONARY_MAPPINGS),
  INTEGER_RANGE_DICTIONARIES(ExpressionCounters.INTEGER_RANGE_DICTIONARIES),
  UNPACKED_NUMERIC_BATCHES(ExpressionCounters.UNPACKED_NUMERIC_BATCHES),
  REJECTED_NUMERIC_BATCHES(ExpressionCounters.REJECTED_NUMERIC_BATCHES),
  STORED_SUBSTRING_SEARCHES,
  DEFERRED_STRINGS(ColumnCounters.DEFERRED_STRINGS),
  DEFERRED_SORTED_ROWS(ColumnCounters.DEFERRED_SORTED_ROWS),
  EXCLUDED_ENTRY_LOOKUPS(ColumnCounters.EXCLUDED_ENTRY_LOOKUPS),
  INDEXED_BLOCKS,
  BLOCKS_SKIPPED_BY_INDEX,
  JOIN_UNIQUE_GROUPS,
  JOIN_CODE_SLOTS,
  JOIN_TABLE_HITS,
  SWAPPED_JOINS,
  TOP_N_SKIPPED_GROUPS,
  TOP_N_SKIPPED_TIES,
  SPILLS_BY_KEY,
  SPILLED_INPUT_ROWS,
  STORED_SPANS,
  RESTORED_STATES,
  JOINED_STATES,
  EXTENDED_STATES,
  SUBTRACTED_STATES,
  PRECOMPUTED_STATES,
  BASE_STATE_GROUPS,
  BASE_STATE_KEY_RANGES,
  BASE_STATE_PAIRS;

  @SuppressWarnings("ImmutableEnumChecker")
  private final LongAdder useCount;

  FastPath() {
    this(new LongAdder());
  }

  FastPath(LongAdder useCount) {
    this.useCount = useCount;
  }

  public void recordUse() {
    useCount.increment();
  }

  public long getUseCount() {
    return useCount.sum();
  }
}
