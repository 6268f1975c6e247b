package io.sluice.execution.join;

/** Enumerates the candidate pairs of one left batch, each once. */
interface PairCursor {
  /** Starts on the rows for which {@code finder} has just written {@code firstRows}. */
  void startChains(int[] firstRows, int rowCount, JoinIndex.Finder finder);

  boolean hasPairs();

  /** Writes the next pairs, from none to {@code maxCount}, and returns their count. */
  int listPairs(int[] pairLeftRows, int[] pairRightRows, int maxCount);

  /** Ends the chains of the left rows whose entry in {@code matches} is a row. */
  void dropMatchedChains(int[] matches);
}
