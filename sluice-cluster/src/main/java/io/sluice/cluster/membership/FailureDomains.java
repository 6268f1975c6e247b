package io.sluice.cluster.membership;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Divides workers into the groups of which any one may stop without the loss of a cached unit. */
public final class FailureDomains {
  /** A worker is the second owner of at most this many times its share. */
  private static final int MAX_STANDBY_FACTOR = 2;

  private FailureDomains() {}

  /**
   * Returns a group for each failure domain. A domain with more than two thirds of {@code workers}
   * yields a group for each of its workers, because the others cannot store all its units.
   */
  public static <T> List<List<T>> groupWorkers(List<T> workers, Function<T, String> getDomain) {
    List<List<T>> groups = new ArrayList<>();
    for (List<T> domain :
        workers.stream()
            .collect(Collectors.groupingBy(getDomain, LinkedHashMap::new, Collectors.toList()))
            .values()) {
      if (domain.size() <= MAX_STANDBY_FACTOR * (workers.size() - domain.size())) {
        groups.add(domain);
      } else {
        domain.forEach(worker -> groups.add(List.of(worker)));
      }
    }
    return groups;
  }
}
