package io.sluice.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.IntFunction;

/**
 * Idle arrays of one primitive type. They are held weakly, so they count as garbage and need no
 * reservation. Thread-safe.
 */
public final class ArrayPool<T> {
  private static final int MAX_ARRAY_COUNT = 512;

  private record IdleArray<T>(WeakReference<T> array, int length) {}

  private final IntFunction<T> allocator;

  /** The most recently used first, because it is the most likely to be in a CPU cache. */
  @GuardedBy("this")
  private final Deque<IdleArray<T>> idleArrays = new ArrayDeque<>();

  public ArrayPool(IntFunction<T> allocator) {
    this.allocator = allocator;
  }

  /** Rounds {@code length} up to one of four sizes between two powers of two. */
  static int roundLength(int length) {
    int step = Math.max(1, Integer.highestOneBit(length) / 4);
    return Math.max(length, Math.ceilDiv(length, step) * step);
  }

  /** Returns an array of exactly {@code length} elements, with any content. */
  public T takeArray(int length) {
    return takeArray(length, length);
  }

  /** Returns an idle array within the inclusive bounds, or else a new one of {@code length}. */
  public T takeArray(int length, int maxLength) {
    synchronized (this) {
      for (Iterator<IdleArray<T>> remaining = idleArrays.iterator(); remaining.hasNext(); ) {
        IdleArray<T> idle = remaining.next();
        if (idle.length() >= length && idle.length() <= maxLength) {
          remaining.remove();
          T array = idle.array().get();
          if (array != null) {
            return array;
          }
        }
      }
    }
    return allocator.apply(length);
  }

  public synchronized void releaseArray(T array) {
    idleArrays.addFirst(new IdleArray<>(new WeakReference<>(array), Array.getLength(array)));
    if (idleArrays.size() > MAX_ARRAY_COUNT) {
      idleArrays.removeLast();
    }
  }
}
