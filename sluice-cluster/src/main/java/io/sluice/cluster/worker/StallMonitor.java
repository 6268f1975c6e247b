package io.sluice.cluster.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Checks the {@link StallDetector}s of a worker's attempts, until all are stalled. Thread-safe. */
final class StallMonitor {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Timer timer;

  @GuardedBy("this")
  private final Set<StallDetector> detectors = new LinkedHashSet<>();

  @GuardedBy("this")
  private boolean isTimerScheduled;

  StallMonitor(Timer timer) {
    this.timer = timer;
  }

  synchronized void addDetector(StallDetector detector) {
    detectors.add(detector);
    resumeChecks();
  }

  synchronized void removeDetector(StallDetector detector) {
    detectors.remove(detector);
  }

  synchronized void resumeChecks() {
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      timer.scheduleAction(CHECK_INTERVAL_NANOS, this::checkDetectors);
    }
  }

  private void checkDetectors() {
    List<StallDetector> checkedDetectors;
    synchronized (this) {
      isTimerScheduled = false;
      checkedDetectors = List.copyOf(detectors);
    }
    boolean isAnyRunning = false;
    for (StallDetector detector : checkedDetectors) {
      isAnyRunning |= !detector.checkStalled();
    }
    if (isAnyRunning) {
      resumeChecks();
    }
  }
}
