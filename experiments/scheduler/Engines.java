import io.sluice.runtime.scheduler.Task;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.TaskStatus;
import io.sluice.runtime.scheduler.ThreadPoolScheduler;
import io.sluice.runtime.scheduler.Quantum;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Sluice's scheduler and its alternatives. A task is woken only while it is idle. */
final class Engines {
  private static final long QUANTUM_NANOS = 1_000_000;

  /** Creates a query that has already used {@code ageNanos}, as a factory of its tasks. */
  interface Engine {
    Function<Task, Waker> createQuery(String tenant, long ageNanos);
  }

  private Engines() {}

  static Engine createEngine(String name, int threadCount) {
    return switch (name.split(":")[0]) {
      case "sluice" -> createSluice(threadCount, Long.parseLong(name.split(":")[1]) * 1_000);
      case "fifo" -> createRoundRobin(Executors.newFixedThreadPool(threadCount));
      case "per-thread" ->
          createRoundRobin(
              new ForkJoinPool(
                  threadCount, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true));
      case "feedback" -> new PolicyEngine(threadCount, new FeedbackPolicy());
      case "stride" -> new PolicyEngine(threadCount, new StridePolicy());
      case "platform" -> createThreadPerTask(Thread.ofPlatform().daemon().stackSize(256 << 10));
      case "virtual" -> createThreadPerTask(Thread.ofVirtual());
      case "polled" -> createPolled(threadCount);
      default -> throw new IllegalArgumentException("unknown engine=" + name);
    };
  }

  private static Engine createSluice(int threadCount, long quantumNanos) {
    ThreadPoolScheduler scheduler = new ThreadPoolScheduler(threadCount, quantumNanos);
    return (tenant, ageNanos) -> {
      TaskGroup group = scheduler.createGroup(tenant);
      group.setRemoteCpuNanos(ageNanos);
      return group::createTask;
    };
  }

  private static Engine createRoundRobin(Executor executor) {
    return (tenant, ageNanos) -> task -> () -> submitQuantum(executor, task);
  }

  private static void submitQuantum(Executor executor, Task task) {
    Runnable quantum =
        () -> {
          if (runQuantum(task) == TaskStatus.YIELDED) {
            submitQuantum(executor, task);
          }
        };
    executor.execute(quantum);
  }

  /** Virtual threads are not preempted, so they yield after each quantum. */
  private static Engine createThreadPerTask(Thread.Builder builder) {
    return (tenant, ageNanos) ->
        task -> {
          Semaphore wakeUps = new Semaphore(0);
          builder.start(() -> {
            TaskStatus status = TaskStatus.BLOCKED;
            while (status != TaskStatus.FINISHED) {
              if (status == TaskStatus.BLOCKED) {
                wakeUps.acquireUninterruptibly();
              } else if (Thread.currentThread().isVirtual()) {
                Thread.yield();
              }
              status = runQuantum(task);
            }
          });
          return wakeUps::release;
        };
  }

  /**
   * Each thread polls its own mailboxes in turn, and sleeps for 100 microseconds if all are empty.
   */
  private static Engine createPolled(int threadCount) {
    record Mailbox(Task task, AtomicBoolean ready) {}
    List<Queue<Mailbox>> arrivals = new ArrayList<>();
    for (int index = 0; index < threadCount; index++) {
      Queue<Mailbox> added = new ConcurrentLinkedQueue<>();
      arrivals.add(added);
      Runnable loop =
          () -> {
            List<Mailbox> mailboxes = new ArrayList<>();
            while (true) {
              while (!added.isEmpty()) {
                mailboxes.add(added.remove());
              }
              boolean idle = true;
              int keptCount = 0;
              for (Mailbox mailbox : mailboxes) {
                TaskStatus status = TaskStatus.BLOCKED;
                if (mailbox.ready().get()) {
                  idle = false;
                  status = runQuantum(mailbox.task());
                  mailbox.ready().set(status == TaskStatus.YIELDED);
                }
                if (status != TaskStatus.FINISHED) {
                  mailboxes.set(keptCount++, mailbox);
                }
              }
              mailboxes.subList(keptCount, mailboxes.size()).clear();
              if (idle) {
                LockSupport.parkNanos(100_000);
              }
            }
          };
      Thread.ofPlatform().daemon().start(loop);
    }
    AtomicInteger taskCount = new AtomicInteger();
    return (tenant, ageNanos) ->
        task -> {
          Mailbox mailbox = new Mailbox(task, new AtomicBoolean());
          arrivals.get(taskCount.getAndIncrement() % threadCount).add(mailbox);
          return () -> mailbox.ready().set(true);
        };
  }

  private static TaskStatus runQuantum(Task task) {
    long deadlineNanos = System.nanoTime() + QUANTUM_NANOS;
    Quantum quantum = () -> System.nanoTime() > deadlineNanos;
    return task.run(quantum);
  }

  private static final class Query {
    long cpuNanos;
    double pass;
  }

  private record Entry(Query query, Task task, double pass) {}

  private interface Policy {
    void addTask(Query query, Task task);

    Entry pollEntry();

    void chargeRun(Query query, long elapsedNanos);
  }

  /** Five levels at 0, 1, 10, 100 and 1,000 ms, each with half the share of the one before. */
  private static final class FeedbackPolicy implements Policy {
    private final List<Queue<Entry>> levels = new ArrayList<>();
    private final double[] passes = new double[5];
    private double currentPass;

    FeedbackPolicy() {
      for (int level = 0; level < passes.length; level++) {
        levels.add(new ArrayDeque<>());
      }
    }

    @Override
    public void addTask(Query query, Task task) {
      int level = computeLevel(query);
      passes[level] = Math.max(passes[level], currentPass);
      levels.get(level).add(new Entry(query, task, 0));
    }

    @Override
    public Entry pollEntry() {
      int chosen = -1;
      for (int level = 0; level < passes.length; level++) {
        if (!levels.get(level).isEmpty() && (chosen < 0 || passes[level] < passes[chosen])) {
          chosen = level;
        }
      }
      currentPass = passes[chosen];
      return levels.get(chosen).remove();
    }

    @Override
    public void chargeRun(Query query, long elapsedNanos) {
      int level = computeLevel(query);
      passes[level] += (double) (elapsedNanos << level);
    }

    private static int computeLevel(Query query) {
      return Math.clamp((long) Math.floor(Math.log10(query.cpuNanos + 1.0)) - 5, 0, 4);
    }
  }

  /** A query's priority starts at 10,000 and loses 10% for each millisecond, down to 100. */
  private static final class StridePolicy implements Policy {
    private final Queue<Entry> entries = new PriorityQueue<>(Comparator.comparing(Entry::pass));
    private double currentPass;

    @Override
    public void addTask(Query query, Task task) {
      query.pass = Math.max(query.pass, currentPass);
      entries.add(new Entry(query, task, query.pass));
    }

    @Override
    public Entry pollEntry() {
      Entry entry = entries.remove();
      currentPass = Math.max(currentPass, entry.pass());
      return entry;
    }

    @Override
    public void chargeRun(Query query, long elapsedNanos) {
      query.pass += elapsedNanos / Math.max(100, 10_000 * Math.pow(0.9, query.cpuNanos / 1e6));
    }
  }

  /** Runs a policy from one shared queue, without preemption inside a quantum. */
  private static final class PolicyEngine implements Engine {
    private final Policy policy;
    private final Semaphore queuedCount = new Semaphore(0);

    PolicyEngine(int threadCount, Policy policy) {
      this.policy = policy;
      for (int index = 0; index < threadCount; index++) {
        Thread.ofPlatform().daemon().start(this::runTasks);
      }
    }

    @Override
    public Function<Task, Waker> createQuery(String tenant, long ageNanos) {
      Query query = new Query();
      query.cpuNanos = ageNanos;
      return task -> () -> addTask(query, task);
    }

    private void addTask(Query query, Task task) {
      synchronized (policy) {
        policy.addTask(query, task);
      }
      queuedCount.release();
    }

    private void runTasks() {
      while (true) {
        queuedCount.acquireUninterruptibly();
        Entry entry;
        synchronized (policy) {
          entry = policy.pollEntry();
        }
        long startNanos = System.nanoTime();
        TaskStatus status = runQuantum(entry.task());
        long elapsedNanos = System.nanoTime() - startNanos;
        synchronized (policy) {
          policy.chargeRun(entry.query(), elapsedNanos);
          entry.query().cpuNanos += elapsedNanos;
        }
        if (status == TaskStatus.YIELDED) {
          addTask(entry.query(), entry.task());
        }
      }
    }
  }
}
