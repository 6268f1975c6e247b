package io.sluice.function.kernel;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** The syntax that the templates of numbers and of timestamps share. */
public final class TemplateText {
  /** Bounds the items of a parsed template, which are not reserved from the memory pool. */
  private static final int MAX_TEMPLATE_LENGTH = 4_096;

  private TemplateText() {}

  public static void checkLength(String template) {
    if (template.length() > MAX_TEMPLATE_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a template has length=%d, above the limit of %d"
              .formatted(template.length(), MAX_TEMPLATE_LENGTH));
    }
  }

  /**
   * Passes the character or each one of the quoted string at {@code start}, and returns its end.
   */
  public static int readLiteral(String template, int start, Consumer<String> consumer) {
    if (template.charAt(start) != '"') {
      return readCharacter(
          template, template.startsWith("\\\"", start) ? start + 1 : start, consumer);
    }
    int position = start + 1;
    while (position < template.length() && template.charAt(position) != '"') {
      boolean escapes = template.charAt(position) == '\\' && position + 1 < template.length();
      position = readCharacter(template, escapes ? position + 1 : position, consumer);
    }
    return position + 1;
  }

  /**
   * Returns the English ordinal suffix of a non-negative number, in the case of {@code pattern}.
   */
  public static String getOrdinalSuffix(long number, String pattern) {
    int lastDigit = number / 10 % 10 == 1 || number % 10 > 3 ? 0 : (int) (number % 10);
    String suffix = List.of("th", "st", "nd", "rd").get(lastDigit);
    return pattern.equals("th") ? suffix : suffix.toUpperCase(Locale.ROOT);
  }

  private static int readCharacter(String template, int start, Consumer<String> consumer) {
    int end = template.offsetByCodePoints(start, 1);
    consumer.accept(template.substring(start, end));
    return end;
  }
}
