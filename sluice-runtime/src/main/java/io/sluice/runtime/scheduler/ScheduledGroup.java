package io.sluice.runtime.scheduler;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A task group and its queued tasks. The run queue's lock guards the non-volatile fields. */
final class ScheduledGroup implements TaskGroup {
  final AbstractScheduler scheduler;

  /** The queue that holds this group; null exactly when the group has no queued task. */
  volatile @Nullable TenantQueue queue;

  /** The position in {@link #queue}. */
  long sortKey;

  /** The run queue's clock when the group was first queued, or -1 before that. */
  long arrivalNanos = -1;

  /** The element of {@link TenantState#queuedCounts} that includes the queued group, or -1. */
  int countedLevel;

  /** Whether the queued group is marked as light, and has passed the foreground levels. */
  boolean isLargeLight;

  /** Whether the queued group is at a foreground level only because it is marked as light. */
  boolean isKept;

  /** How many of the group's queued tasks one turn takes. */
  int burstLength = 1;

  private final String tenant;
  private @Nullable ScheduledTask firstTask;
  private @Nullable ScheduledTask lastTask;
  private final AtomicLong cpuNanos = new AtomicLong();
  private volatile long remoteCpuNanos;
  private volatile long initialCpuNanos;
  private volatile boolean expedited;
  private volatile boolean backlogged;
  private volatile boolean markedLight;
  private volatile boolean markedWide;

  ScheduledGroup(AbstractScheduler scheduler, String tenant) {
    this.scheduler = scheduler;
    this.tenant = tenant;
  }

  @Override
  public TaskHandle createTask(Task task) {
    return new ScheduledTask(this, task);
  }

  @Override
  public String getTenant() {
    return tenant;
  }

  @Override
  public int countIdleThreads() {
    return scheduler.countIdleThreads();
  }

  @Override
  public long getCpuNanos() {
    return cpuNanos.get() + scheduler.getCurrentRunNanos(this);
  }

  @Override
  public long getTotalCpuNanos() {
    return Math.max(initialCpuNanos, cpuNanos.get() + remoteCpuNanos);
  }

  @Override
  public boolean hasQueuedTasks() {
    return queue != null;
  }

  @Override
  public void addCpuNanos(long addedNanos) {
    cpuNanos.addAndGet(addedNanos);
  }

  @Override
  public void setRemoteCpuNanos(long remoteCpuNanos) {
    this.remoteCpuNanos = Math.max(this.remoteCpuNanos, remoteCpuNanos);
  }

  @Override
  public void setInitialCpuNanos(long initialCpuNanos) {
    this.initialCpuNanos = initialCpuNanos;
  }

  @Override
  public int getPriority() {
    return PriorityLevels.computeLevel(getTotalCpuNanos());
  }

  @Override
  public boolean tryStartLongStep() {
    return scheduler.tryStartLongStep() && !expedited;
  }

  @Override
  public void expediteTasks() {
    expedited = true;
    scheduler.requeueGroup(this);
  }

  @Override
  public void markBacklogged() {
    backlogged = true;
  }

  @Override
  public void markWide() {
    markedWide = true;
  }

  @Override
  public void markLight() {
    markedLight = true;
  }

  @Override
  public boolean isLight() {
    return markedLight && getTotalCpuNanos() < PriorityLevels.MAX_LIGHT_CPU_NANOS;
  }

  boolean isWide() {
    return markedWide;
  }

  boolean isBacklogged() {
    return backlogged;
  }

  boolean isExpedited() {
    return expedited;
  }

  void addTask(ScheduledTask task) {
    if (lastTask == null) {
      firstTask = task;
    } else {
      lastTask.next = task;
    }
    lastTask = task;
  }

  ScheduledTask removeTask() {
    ScheduledTask task = Objects.requireNonNull(firstTask);
    firstTask = task.next;
    task.next = null;
    if (firstTask == null) {
      lastTask = null;
    }
    return task;
  }

  boolean hasTasks() {
    return firstTask != null;
  }
}
