package io.sluice.function.json;

import io.sluice.columnar.text.JsonScanner;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Row;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The jsonb operators {@code @>} and {@code <@}. */
final class JsonContainment {
  /** An array with more elements looks its scalars up in a set. */
  private static final int MAX_SCANNED_ELEMENT_COUNT = 8;

  private static final int STEPS_PER_COMPARISON = 2;

  private JsonContainment() {}

  /** Against an object, only the members that it names are parsed. */
  static boolean containsArgument(Row row, int outerIndex, int innerIndex) {
    Invocation call = row.getCall();
    Object inner = JsonFunctions.getTree(row, innerIndex);
    if (!(inner instanceof Map<?, ?> members) || members.isEmpty()) {
      Object outer = JsonFunctions.getTree(row, outerIndex);
      // At the top level only, an array also contains each of its scalar elements.
      boolean wraps = outer instanceof List<?> && !isContainer(inner);
      return containsNode(call, outer, wraps ? List.of(inner) : inner);
    }
    JsonScanner scanner = new JsonScanner();
    byte[] data = row.getData(outerIndex);
    if (members.size() > MAX_SCANNED_ELEMENT_COUNT) {
      return containsNode(call, JsonFunctions.getTree(row, outerIndex), inner);
    }
    for (Map.Entry<?, ?> member : members.entrySet()) {
      byte[] key = ((String) member.getKey()).getBytes(StandardCharsets.UTF_8);
      if (!scanner.findMember(data, row.getStart(outerIndex), row.getEnd(outerIndex), key)
          || !containsNode(
              call,
              row.parseJson(data, scanner.getValueStart(), scanner.getValueEnd()),
              member.getValue())) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsNode(Invocation call, @Nullable Object outer, Object inner) {
    call.chargeWork(STEPS_PER_COMPARISON);
    return switch (inner) {
      case Map<?, ?> members ->
          outer instanceof Map<?, ?> candidates && containsMembers(call, candidates, members);
      case List<?> elements ->
          outer instanceof List<?> candidates && containsElements(call, candidates, elements);
      case BigDecimal number -> outer instanceof BigDecimal other && number.compareTo(other) == 0;
      default -> inner.equals(outer);
    };
  }

  private static boolean containsMembers(Invocation call, Map<?, ?> candidates, Map<?, ?> members) {
    for (Map.Entry<?, ?> member : members.entrySet()) {
      if (!containsNode(call, candidates.get(member.getKey()), member.getValue())) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsElements(Invocation call, List<?> candidates, List<?> elements) {
    if (elements.size() <= MAX_SCANNED_ELEMENT_COUNT) {
      for (Object element : elements) {
        if (!containsElement(call, candidates, element)) {
          return false;
        }
      }
      return true;
    }
    call.chargeWork(8L * STEPS_PER_COMPARISON * (candidates.size() + elements.size()));
    List<Object> containers = new ArrayList<>();
    // Numbers are equal whatever their scale, which only their order respects.
    Set<BigDecimal> numbers = new TreeSet<>();
    Set<Object> otherScalars = new HashSet<>();
    for (Object candidate : candidates) {
      if (candidate instanceof BigDecimal number) {
        numbers.add(number);
      } else {
        (isContainer(candidate) ? containers : otherScalars).add(candidate);
      }
    }
    return elements.stream()
        .allMatch(element ->
            element instanceof BigDecimal number
                ? numbers.contains(number)
                : isContainer(element)
                    ? containsElement(call, containers, element)
                    : otherScalars.contains(element));
  }

  private static boolean containsElement(Invocation call, List<?> candidates, Object element) {
    for (Object candidate : candidates) {
      if (containsNode(call, candidate, element)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isContainer(Object node) {
    return node instanceof Map<?, ?> || node instanceof List<?>;
  }
}
