/**
 * Sorting, top-N, limits and the merge of sorted streams.
 *
 * <p>Rows stay where they were appended. The sorter permutes row numbers by one order-preserving
 * 64-bit word at a time, and reads further words only for rows that tie. Rows that exceed memory
 * become sorted runs on disk.
 */
package io.sluice.execution.sort;
