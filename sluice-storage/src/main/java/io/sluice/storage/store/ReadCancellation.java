package io.sluice.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** Aborts the remote requests of reads whose result nobody needs any more. Thread-safe. */
public final class ReadCancellation {
  private static final ScopedValue<ReadCancellation> CURRENT = ScopedValue.newInstance();

  @GuardedBy("this")
  private final Map<Thread, Runnable> abortActions = new HashMap<>(0);

  @GuardedBy("this")
  private boolean isCanceled;

  /** Runs {@code reader}, whose remote requests fail after {@link #cancelReads}. */
  public void runReads(Runnable reader) {
    ScopedValue.where(CURRENT, this).run(reader);
  }

  /** Aborts the running requests, and refuses later ones. Does not block. */
  public void cancelReads() {
    List<Runnable> actions;
    synchronized (this) {
      isCanceled = true;
      actions = List.copyOf(abortActions.values());
    }
    // Closing a TLS connection may wait for its peer.
    actions.forEach(Thread::startVirtualThread);
  }

  /** Returns {@code reader} with the cancellation of the calling thread, to run on another. */
  static <T> Callable<T> inheritCancellation(Callable<T> reader) {
    if (!CURRENT.isBound()) {
      return reader;
    }
    ScopedValue.Carrier carrier = ScopedValue.where(CURRENT, CURRENT.get());
    return () -> carrier.call(reader::call);
  }

  /** Sets what aborts the calling thread's request, and returns false if it must not start. */
  static boolean registerRequest(Runnable abortAction) {
    return !CURRENT.isBound() || CURRENT.get().putAction(abortAction);
  }

  static void unregisterRequest() {
    if (CURRENT.isBound()) {
      CURRENT.get().removeAction();
    }
  }

  private synchronized boolean putAction(Runnable abortAction) {
    abortActions.put(Thread.currentThread(), abortAction);
    return !isCanceled;
  }

  private synchronized void removeAction() {
    abortActions.remove(Thread.currentThread());
  }
}
