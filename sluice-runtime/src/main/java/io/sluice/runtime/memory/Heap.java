package io.sluice.runtime.memory;

/** The heap of a process, as {@link HeapGuard} measures it. Thread-safe. */
interface Heap {
  /**
   * The spaces of a heap at one time. Garbage counts as used. An array must fit in one space.
   *
   * @param oldFreeBytes the free bytes of the old generation, or of an undivided heap
   * @param edenFreeBytes the free bytes of eden, or 0 for an undivided heap
   * @param survivorBytes the bytes in survivor spaces, for which the other spaces need room
   * @param retainedBytes the used bytes, without those that no collection has examined yet
   * @param hasOverflowed whether the last collection left objects in eden
   */
  record Usage(
      long oldFreeBytes,
      long edenFreeBytes,
      long survivorBytes,
      long retainedBytes,
      boolean hasOverflowed) {
    long computeFreeBytes() {
      return oldFreeBytes + edenFreeBytes - survivorBytes;
    }

    /** Returns what an array of {@code arrayBytes} lacks to fit and leave {@code marginBytes}. */
    long computeMissingBytes(long arrayBytes, long marginBytes) {
      long missingBytes = arrayBytes + marginBytes - computeFreeBytes();
      return arrayBytes > edenFreeBytes
          ? Math.max(missingBytes, arrayBytes - oldFreeBytes)
          : missingBytes;
    }
  }

  long getMaxBytes();

  Usage measureUsage();

  /**
   * Collects the whole heap, and returns the usage of its live objects.
   *
   * @param isExact whether to also remove the garbage that a collection leaves to save copying
   */
  Usage collectGarbage(boolean isExact);

  /** Returns all that the calling thread has allocated since its start. */
  long getThreadAllocatedBytes();
}
