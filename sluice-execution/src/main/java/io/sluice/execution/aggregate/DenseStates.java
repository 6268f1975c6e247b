package io.sluice.execution.aggregate;

import io.sluice.execution.aggregate.dense.DenseReader;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;

/**
 * The dense table that has all input of one instance of a PARTIAL step, with each key in one slot.
 * It may outlive that instance in a {@link TableCombiner}.
 *
 * @param estimatedGroupCount decides whether the groups are worth merging with other tables
 */
record DenseStates(
    DenseReader reader, long estimatedGroupCount, StateArena arena, MemoryAccount memory) {
  void close() {
    arena.releaseAll();
    memory.releaseAll();
  }
}
