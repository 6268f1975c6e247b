package io.sluice.storage.segment;

import java.util.concurrent.atomic.LongAdder;

/** The kinds of work on shared dictionaries, each with a count for this process. */
public enum DictionaryEvent {
  RESTORED_BYTES,
  INDEXED_ENTRIES,
  SEARCHED_ENTRIES,
  TRANSLATED_ROWS,
  REUSED_TRANSLATIONS,
  MERGE_ADOPTED_ROWS,
  VERIFIED_ENTRIES,
  RECODED_ROWS;

  @SuppressWarnings("ImmutableEnumChecker")
  private final LongAdder count = new LongAdder();

  public void addCount(long increment) {
    count.add(increment);
  }

  public long getCount() {
    return count.sum();
  }
}
