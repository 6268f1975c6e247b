package io.sluice.runtime.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on a fixed number of threads that share one {@link RunQueue}.
 *
 * <p>A thread takes the queue's monitor once per run, to charge the last task and take the next. A
 * thread without work joins a stack of idle threads and parks; each enqueued task unparks the most
 * recently idle one, whose caches are warmest. If none is idle, every running task of a less urgent
 * level sees its slice end, and the first to return takes the new task.
 */
public final class ThreadPoolScheduler extends AbstractScheduler implements AutoCloseable {
  public static final long DEFAULT_QUANTUM_NANOS = 1_000_000;

  private final long quantumNanos;
  private final List<ComputeThread> threads = new ArrayList<>();

  @GuardedBy("runQueue")
  private final ArrayDeque<ComputeThread> idleThreads = new ArrayDeque<>();

  private volatile boolean closed;

  /** Starts {@code threadCount} compute threads. */
  public ThreadPoolScheduler(int threadCount) {
    this(threadCount, DEFAULT_QUANTUM_NANOS);
  }

  public ThreadPoolScheduler(int threadCount, long quantumNanos) {
    super(threadCount, quantumNanos);
    this.quantumNanos = quantumNanos;
    for (int index = 0; index < threadCount; index++) {
      threads.add(new ComputeThread(index));
    }
    threads.forEach(Thread::start);
  }

  /** Stops each thread after its current run. Queued tasks never run. */
  @Override
  public void close() {
    closed = true;
    threads.forEach(LockSupport::unpark);
  }

  @Override
  long getCurrentRunNanos(ScheduledGroup group) {
    return Thread.currentThread() instanceof ComputeThread thread
            && thread.turn.task != null
            && thread.turn.task.group == group
        ? System.nanoTime() - (thread.deadlineNanos - quantumNanos)
        : 0;
  }

  @Override
  void enqueueTask(ScheduledTask task) {
    ComputeThread idleThread;
    synchronized (runQueue) {
      runQueue.addTask(task);
      idleThread = idleThreads.pollLast();
    }
    if (idleThread != null) {
      idleThread.idle = false;
      LockSupport.unpark(idleThread);
    }
  }

  private final class ComputeThread extends Thread implements TimeSlice {
    private final RunQueue.Turn turn = new RunQueue.Turn();
    private long deadlineNanos;
    private volatile boolean idle;

    ComputeThread(int index) {
      super("sluice-compute-" + index);
      setDaemon(true);
    }

    @Override
    public boolean shouldYield() {
      return runQueue.getUrgentLevel() < turn.urgentLevel || System.nanoTime() - deadlineNanos > 0;
    }

    @Override
    public void run() {
      KernelScheduling.lowerPriority();
      long elapsedNanos = 0;
      boolean requeue = false;
      while (!closed) {
        ScheduledTask task = exchangeTask(elapsedNanos, requeue);
        if (task == null) {
          while (idle && !closed) {
            LockSupport.park(this);
          }
          continue;
        }
        long startNanos = System.nanoTime();
        deadlineNanos = startNanos + quantumNanos;
        requeue = task.runOnce(this);
        elapsedNanos = System.nanoTime() - startNanos;
      }
    }

    /** Ends the current turn, if any, and returns the next task or marks this thread idle. */
    private @Nullable ScheduledTask exchangeTask(long elapsedNanos, boolean requeue) {
      synchronized (runQueue) {
        if (turn.task != null) {
          runQueue.finishTurn(turn, elapsedNanos, requeue);
        }
        if (!runQueue.startTurn(turn)) {
          idle = true;
          idleThreads.addLast(this);
        }
        return turn.task;
      }
    }
  }
}
