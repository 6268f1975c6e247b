package io.sluice.execution.exchange;

/** Consecutive rows, at most a batch of them, for one queue of an inbox. */
record Section(int queueIndex, int startRow, int rowCount) {}
