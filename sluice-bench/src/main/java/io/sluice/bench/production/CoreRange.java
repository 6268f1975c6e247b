package io.sluice.bench.production;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The cores from {@code first} to {@code last}, inclusive. */
public record CoreRange(int first, int last) {
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,5})-(\\d{1,5})");
  private static final int STEAL_FIELD_INDEX = 8;
  private static final double TICKS_PER_SECOND = 100;

  public static CoreRange parseRange(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (matcher.matches()) {
      var range =
          new CoreRange(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
      if (range.getCoreCount() > 0) {
        return range;
      }
    }
    throw new IllegalArgumentException("cores=%s is not a range such as 0-7".formatted(text));
  }

  public int getCoreCount() {
    return last - first + 1;
  }

  ProcessBuilder createProcess(List<String> command) {
    List<String> pinned = new ArrayList<>(List.of("taskset", "-c", toString()));
    pinned.addAll(command);
    return new ProcessBuilder(pinned).inheritIO();
  }

  /** Returns the time that the hypervisor has taken from these cores. */
  double readStealSeconds() throws IOException {
    Set<String> names =
        IntStream.rangeClosed(first, last)
            .mapToObj(core -> "cpu" + core)
            .collect(Collectors.toSet());
    return Files.readAllLines(Path.of("/proc/stat")).stream()
        .map(line -> line.split(" +", -1))
        .filter(fields -> names.contains(fields[0]))
        .mapToDouble(fields -> Double.parseDouble(fields[STEAL_FIELD_INDEX]) / TICKS_PER_SECOND)
        .sum();
  }

  @Override
  public String toString() {
    return first + "-" + last;
  }
}
