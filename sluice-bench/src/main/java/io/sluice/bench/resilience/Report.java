package io.sluice.bench.resilience;

import java.util.ArrayList;
import java.util.List;

/** The measured figures, each beside its bound. */
public final class Report {
  private final List<String> lines = new ArrayList<>();
  private int missCount;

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
    return missCount == 0;
  }

  private void addCheck(String name, double value, String relation, double bound, boolean isMet) {
    missCount += isMet ? 0 : 1;
    addLine(
        "%-72s %9.2f  %s %7.1f  %s"
            .formatted(name, value, relation, bound, isMet ? "ok" : "MISSED"));
  }

  private void addLine(String line) {
    lines.add(line);
    IO.println(line);
  }
}
