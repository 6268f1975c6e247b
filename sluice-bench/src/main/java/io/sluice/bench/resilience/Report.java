package io.sluice.bench.resilience;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** The measured figures, each beside its bound. Thread-safe. */
public final class Report {
  private final List<String> lines = new CopyOnWriteArrayList<>();
  private final AtomicInteger missCount = new AtomicInteger();

  /** Adds a figure that has no bound. */
  public void addFigure(String name, double value) {
    addLine("%-72s %9.2f".formatted(name, value));
  }

  /** Adds a figure that must not exceed {@code maxValue}. NaN misses every bound. */
  public void checkAtMost(String name, double value, double maxValue) {
    addCheck(name, value, "<=", maxValue, value <= maxValue);
  }

  void checkAtLeast(String name, double value, double minValue) {
    addCheck(name, value, ">=", minValue, value >= minValue);
  }

  /** Prints all figures again, and returns whether each has met its bound. */
  public boolean printFigures() {
    IO.println();
    lines.forEach(IO::println);
    IO.println("missed bounds: " + missCount);
    return missCount.get() == 0;
  }

  private void addCheck(String name, double value, String relation, double bound, boolean isMet) {
    missCount.addAndGet(isMet ? 0 : 1);
    addLine(
        "%-72s %9.2f  %s %7.1f  %s"
            .formatted(name, value, relation, bound, isMet ? "ok" : "MISSED"));
  }

  private void addLine(String line) {
    lines.add(line);
    IO.println(line);
  }
}
