package io.sluice.execution.join;

import static io.sluice.execution.state.PagedInts.PAGE_MASK;
import static io.sluice.execution.state.PagedInts.PAGE_SHIFT;

import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** An array with the row of each exact word, after one entry for {@link KeyEncoder#NO_WORD}. */
final class DirectWordIndex implements SlotIndex {
  private static final VarHandle ROWS = MethodHandles.arrayElementVarHandle(int[].class);

  private final PagedInts rowsByWord;
  private final boolean concurrent;

  DirectWordIndex(StateArena arena, boolean concurrent) {
    this.rowsByWord = PagedInts.createUninitialized(arena);
    this.concurrent = concurrent;
  }

  void scheduleAllocation(BuildSchedule schedule, int wordCount) {
    schedule.addSerialPhase(
        wordCount + 1, ALLOCATION_STEP_SIZE, (_, end) -> rowsByWord.ensureLength(end));
    schedule.addParallelPhase(
        wordCount + 1,
        PagedInts.PAGE_LENGTH,
        (start, end) ->
            Arrays.fill(rowsByWord.getPages()[start >>> PAGE_SHIFT], 0, end - start, NO_ROW));
  }

  @Override
  public void insertRows(long[] words, int count, int startRow, int[] replacedRows) {
    int[][] pages = rowsByWord.getPages();
    for (int index = 0; index < count; index++) {
      int slot = (int) words[index] + 1;
      int[] page = pages[slot >>> PAGE_SHIFT];
      if (slot == 0) {
        replacedRows[index] = NO_ROW;
      } else if (concurrent) {
        replacedRows[index] = (int) ROWS.getAndSet(page, slot & PAGE_MASK, startRow + index);
      } else {
        replacedRows[index] = page[slot & PAGE_MASK];
        page[slot & PAGE_MASK] = startRow + index;
      }
    }
  }

  @Override
  public void convertSlots(int[] slots, int count) {
    rowsByWord.gatherElements(slots, count, slots);
  }
}
