package io.sluice.execution.function;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The template of {@code to_char}, {@code to_timestamp} and {@code to_date}, split into items. */
record TimeTemplate(List<Item> items) {
  static final List<String> MONTH_NAMES = listNames(Month.values());

  /** From Monday. */
  static final List<String> DAY_NAMES = listNames(DayOfWeek.values());

  /**
   * A template pattern, named as it is spelled. Of two with a common prefix, the longer is first.
   */
  enum Keyword {
    HH24(2),
    HH12(2),
    HH(2),
    MI(2),
    SSSSS(1),
    SSSS(1),
    SS(2),
    MS(3),
    US(6),
    FF1(1),
    FF2(2),
    FF3(3),
    FF4(4),
    FF5(5),
    FF6(6),
    AM(0),
    PM(0),
    AD(0),
    BC(0),
    YYYY(4),
    YYY(3),
    YY(2),
    Y(1),
    IYYY(4),
    IYY(3),
    IY(2),
    IDDD(3),
    ID(1),
    IW(2),
    I(1),
    MONTH(0),
    MON(0),
    MM(2),
    DAY(0),
    DY(0),
    DDD(3),
    DD(2),
    D(1),
    WW(2),
    W(1),
    CC(2),
    J(1),
    Q(1),
    RM(0),
    TZH(0),
    TZM(2),
    TZ(0),
    OF(0);

    private final int digitCount;

    Keyword(int digitCount) {
      this.digitCount = digitCount;
    }

    /** Returns the width to which a number is padded, or 0 if the pattern is not a number. */
    int getDigitCount() {
      return digitCount;
    }

    /** Returns whether the digits are those after the decimal point of the seconds. */
    boolean isFraction() {
      return this == MS || this == US || (compareTo(FF1) >= 0 && compareTo(FF6) <= 0);
    }
  }

  /**
   * A pattern, or literal text if {@code keyword} is null.
   *
   * @param text as written, which determines the letter case of a name
   * @param padded false after the prefix FM
   * @param ordinalSuffix {@code th}, {@code TH} or empty
   */
  record Item(@Nullable Keyword keyword, String text, boolean padded, String ordinalSuffix) {}

  static TimeTemplate getTemplate(Row row) {
    return row.getPrepared(1, 1, TimeTemplate.class, current -> parseTemplate(current.getText(1)));
  }

  private static TimeTemplate parseTemplate(String template) {
    List<Item> items = new ArrayList<>();
    boolean padded = true;
    boolean quoted = false;
    for (int position = 0; position < template.length(); ) {
      Keyword keyword = quoted ? null : findKeyword(template, position);
      if (template.charAt(position) == '"') {
        quoted = !quoted;
        position++;
      } else if (!quoted && keyword == null && isModifier(template, position)) {
        padded &= template.regionMatches(true, position, "FX", 0, 2);
        position += 2;
      } else if (keyword != null) {
        int end = position + keyword.name().length();
        boolean ordinal =
            keyword.getDigitCount() > 0
                && (template.startsWith("th", end) || template.startsWith("TH", end));
        items.add(
            new Item(
                keyword,
                template.substring(position, end),
                padded,
                ordinal ? template.substring(end, end + 2) : ""));
        position = end + (ordinal ? 2 : 0);
        padded = true;
      } else {
        position += template.startsWith("\\\"", position) ? 1 : 0;
        int end = template.offsetByCodePoints(position, 1);
        items.add(new Item(null, template.substring(position, end), true, ""));
        position = end;
        padded = true;
      }
    }
    return new TimeTemplate(List.copyOf(items));
  }

  private static boolean isModifier(String template, int position) {
    return Stream.of("FM", "fm", "TM", "tm", "FX", "fx")
        .anyMatch(prefix -> template.startsWith(prefix, position));
  }

  private static @Nullable Keyword findKeyword(String template, int position) {
    for (Keyword keyword : Keyword.values()) {
      String name = keyword.name();
      boolean mayBeCapitalized =
          keyword.compareTo(Keyword.MONTH) >= 0
              && keyword.compareTo(Keyword.DY) <= 0
              && keyword != Keyword.MM;
      if (template.startsWith(name, position)
          || template.startsWith(name.toLowerCase(Locale.ROOT), position)
          || (mayBeCapitalized && template.startsWith(capitalize(name), position))) {
        return keyword;
      }
    }
    return null;
  }

  private static List<String> listNames(Enum<?>[] constants) {
    return Arrays.stream(constants).map(constant -> capitalize(constant.name())).toList();
  }

  private static String capitalize(String uppercase) {
    return uppercase.charAt(0) + uppercase.substring(1).toLowerCase(Locale.ROOT);
  }
}
