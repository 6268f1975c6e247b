package io.sluice.bench.fault;

import io.sluice.bench.fault.ResourceSample.Resource;
import io.sluice.server.config.ByteSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks that resources stay flat. The first third of a process's samples is its warm-up, and the
 * level of the last third may exceed that of the middle third only by noise. A level is the median,
 * or for the memory of queries the minimum.
 */
public final class ResourceChecker {
  /** A younger process still fills its caches in its middle third. */
  private static final Duration MIN_LIFETIME = Duration.ofMinutes(10);

  private static final double RELATIVE_TOLERANCE = 0.1;

  private static final List<Resource> HEAP_OUTSIDE_CACHE =
      List.of(Resource.UNRESERVED_HEAP_BYTES, Resource.QUERY_MEMORY_BYTES);

  private ResourceChecker() {}

  /** Prints each long-lived process's levels, and returns the violations. */
  public static List<String> checkSamples(List<ResourceSample> samples, ByteSize memoryCap) {
    List<String> violations = new ArrayList<>();
    long residentLimit = (long) (1.1 * memoryCap.bytes()) + 200 * ByteSize.MEBIBYTE;
    samples.stream()
        .collect(
            Collectors.groupingBy(
                sample -> sample.nodeId() + " pid=" + sample.pid(),
                TreeMap::new,
                Collectors.toList()))
        .forEach((process, series) -> {
          long residentBytes = findMaximum(series, Resource.RESIDENT_BYTES);
          if (residentBytes > residentLimit) {
            violations.add(
                "memory: %s has resident_bytes=%d, limit=%d"
                    .formatted(process, residentBytes, residentLimit));
          }
          Duration lifetime = Duration.between(series.getFirst().time(), series.getLast().time());
          if (lifetime.compareTo(MIN_LIFETIME) >= 0) {
            IO.println("%s over %d s:".formatted(process, lifetime.toSeconds()));
            for (Resource resource : Resource.values()) {
              checkGrowth(process, series, List.of(resource), violations);
            }
            checkGrowth(process, series, HEAP_OUTSIDE_CACHE, violations);
          }
        });
    for (Resource resource : Resource.values()) {
      IO.println("maximum %s of any node: %d".formatted(resource, findMaximum(samples, resource)));
    }
    return violations;
  }

  /** Checks the sum of the levels of {@code resources}, with the tolerance of the first. */
  private static void checkGrowth(
      String process,
      List<ResourceSample> series,
      List<Resource> resources,
      List<String> violations) {
    if (resources.stream().anyMatch(resource -> listValues(series, resource).size() < 3)) {
      return;
    }
    long first = sumLevels(series, resources, 0);
    long middle = sumLevels(series, resources, 1);
    long last = sumLevels(series, resources, 2);
    String name = resources.stream().map(Resource::name).collect(Collectors.joining(" + "));
    String levels = "%s by third: %d, %d, %d".formatted(name, first, middle, last);
    IO.println("  " + levels);
    long tolerance = resources.getFirst().tolerance;
    // Steady growth that slows down can stay within the absolute tolerance in its last step.
    boolean isSteady = middle - first > tolerance;
    if (last - middle > Math.max(isSteady ? 0 : tolerance, (long) (RELATIVE_TOLERANCE * middle))) {
      violations.add("growth: " + process + " " + levels);
    }
  }

  private static long sumLevels(
      List<ResourceSample> series, List<Resource> resources, int thirdIndex) {
    return resources.stream().mapToLong(resource -> findLevel(series, resource, thirdIndex)).sum();
  }

  private static long findLevel(List<ResourceSample> series, Resource resource, int thirdIndex) {
    List<Long> values = listValues(series, resource);
    int size = values.size();
    List<Long> sorted =
        values.subList(thirdIndex * size / 3, (thirdIndex + 1) * size / 3).stream()
            .sorted()
            .toList();
    return sorted.get(resource == Resource.QUERY_MEMORY_BYTES ? 0 : sorted.size() / 2);
  }

  private static long findMaximum(List<ResourceSample> samples, Resource resource) {
    return listValues(samples, resource).stream().max(Long::compare).orElse(0L);
  }

  private static List<Long> listValues(List<ResourceSample> samples, Resource resource) {
    return samples.stream()
        .map(sample -> sample.values().get(resource))
        .filter(Objects::nonNull)
        .toList();
  }
}
