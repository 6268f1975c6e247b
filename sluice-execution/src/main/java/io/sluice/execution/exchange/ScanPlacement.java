package io.sluice.execution.exchange;

import java.util.BitSet;

/**
 * The workers that have splits of one scan.
 *
 * @param workerIndexes positions among the attempt's workers; nobody may modify the set
 * @param isReplicated whether each of them has all splits. The scan then feeds a broadcast, and its
 *     rows stay on their worker
 */
public record ScanPlacement(BitSet workerIndexes, boolean isReplicated) {}
