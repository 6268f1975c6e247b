package io.sluice.function.time;

import io.sluice.columnar.text.TextParser;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.TemplateText;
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

  static final List<String> ROMAN_MONTHS =
      List.of("I II III IV V VI VII VIII IX X XI XII".split(" "));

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
    A_M("A.M.", 0),
    P_M("P.M.", 0),
    A_D("A.D.", 0),
    B_C("B.C.", 0),
    FX(0),
    Y_YYY("Y,YYY", 3),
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

    private final String spelling;
    private final int digitCount;

    Keyword(int digitCount) {
      this.spelling = name();
      this.digitCount = digitCount;
    }

    Keyword(String spelling, int digitCount) {
      this.spelling = spelling;
      this.digitCount = digitCount;
    }

    String getSpelling() {
      return spelling;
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
   * @param separator whether literal text is unquoted whitespace or punctuation
   */
  record Item(
      @Nullable Keyword keyword,
      String text,
      boolean padded,
      String ordinalSuffix,
      boolean separator) {
    boolean startsWithDigit() {
      return keyword != null ? keyword.getDigitCount() > 0 : TextParser.isDigit(text.charAt(0));
    }
  }

  static TimeTemplate getTemplate(Row row) {
    return row.getPrepared(1, 1, TimeTemplate.class, current -> parseTemplate(current.getText(1)));
  }

  static boolean isSeparator(char character) {
    return TextParser.isSpace(character)
        || (character > ' ' && character <= '~' && !Character.isLetterOrDigit(character));
  }

  static TimeTemplate parseTemplate(String template) {
    TemplateText.checkLength(template);
    List<Item> items = new ArrayList<>();
    for (int position = 0; position < template.length(); ) {
      String prefix = findModifier(template, position, "FM", "fm", "TM", "tm");
      position += prefix.length();
      Keyword keyword = findKeyword(template, position);
      if (keyword != null) {
        int end = position + keyword.getSpelling().length();
        String suffix = findModifier(template, end, "TH", "th", "SP");
        boolean padded =
            (keyword == Keyword.MONTH || keyword == Keyword.DAY)
                ? prefix.isEmpty()
                : !prefix.equalsIgnoreCase("FM");
        items.add(
            new Item(
                keyword,
                template.substring(position, end),
                padded,
                suffix.equals("SP") ? "" : suffix,
                false));
        position = end + suffix.length();
      } else if (position < template.length()) {
        boolean separator =
            template.charAt(position) != '"' && isSeparator(template.charAt(position));
        position =
            TemplateText.readLiteral(
                template, position, text -> items.add(new Item(null, text, true, "", separator)));
      }
    }
    return new TimeTemplate(List.copyOf(items));
  }

  /** Returns the first of {@code modifiers} that is at {@code position}, or an empty string. */
  private static String findModifier(String template, int position, String... modifiers) {
    return Stream.of(modifiers)
        .filter(modifier -> template.startsWith(modifier, position))
        .findFirst()
        .orElse("");
  }

  private static @Nullable Keyword findKeyword(String template, int position) {
    for (Keyword keyword : Keyword.values()) {
      String name = keyword.getSpelling();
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
