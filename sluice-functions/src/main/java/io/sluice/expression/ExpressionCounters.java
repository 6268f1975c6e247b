package io.sluice.expression;

import java.util.concurrent.atomic.LongAdder;

/** The uses in this process of the paths that evaluators choose by their data. */
public final class ExpressionCounters {
  public static final LongAdder INTEGER_RANGE_DICTIONARIES = new LongAdder();

  public static final LongAdder DAY_TEXT_DICTIONARIES = new LongAdder();
  public static final LongAdder COMBINED_BOOLEAN_BATCHES = new LongAdder();
  public static final LongAdder ROW_MAPPING_HITS = new LongAdder();
  public static final LongAdder DICTIONARY_MAPPING_HITS = new LongAdder();
  public static final LongAdder REJECTED_DICTIONARY_MAPPINGS = new LongAdder();

  public static final LongAdder UNPACKED_NUMERIC_BATCHES = new LongAdder();
  public static final LongAdder REJECTED_NUMERIC_BATCHES = new LongAdder();

  private ExpressionCounters() {}
}
