package io.sluice.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Text with {@code ${name}} placeholders. Literal text and names alternate in {@code parts}. */
public record TextTemplate(List<String> parts) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");

  public static TextTemplate parseText(String text) {
    List<String> parts = new ArrayList<>();
    Matcher matcher = PLACEHOLDER.matcher(text);
    int offset = 0;
    while (matcher.find()) {
      parts.add(text.substring(offset, matcher.start()));
      parts.add(matcher.group(1));
      offset = matcher.end();
    }
    parts.add(text.substring(offset));
    return new TextTemplate(List.copyOf(parts));
  }

  /** Replaces each placeholder with its value, as text. */
  public String renderText(Map<String, ?> values) {
    var text = new StringBuilder(1024).append(parts.getFirst());
    for (int index = 1; index < parts.size(); index += 2) {
      Object value = values.get(parts.get(index));
      if (value == null) {
        throw new IllegalArgumentException(
            "Placeholder %s has no value in %s".formatted(parts.get(index), values));
      }
      text.append(value).append(parts.get(index + 1));
    }
    return text.toString();
  }
}
