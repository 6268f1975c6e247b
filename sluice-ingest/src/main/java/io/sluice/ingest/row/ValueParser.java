package io.sluice.ingest.row;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.ParsingMemory;
import io.sluice.columnar.text.TextParser;
import io.sluice.columnar.time.Dates;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads PostgreSQL's text input of a value. Stored rows cannot be parsed again, so it refuses the
 * forms whose meaning PostgreSQL guesses or drops.
 *
 * @param zone the zone of a {@code timestamptz} without an offset
 */
record ValueParser(ZoneId zone, MemoryBudget memory) {
  /** The limit on one value, in UTF-16 units of its text. */
  static final int MAX_TEXT_LENGTH = 1 << 20;

  private static final int UNRESERVED_TEXT_LENGTH = 1024;
  private static final int MAX_TIME_LENGTH = 128;
  private static final String MONTH = "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*";
  private static final Pattern BARE_NUMBER = Pattern.compile("\\s*-?\\d+(\\.\\d+)?\\s*");

  /** A date that starts with its year, or that has a month's name and a year of four digits. */
  private static final Pattern CLEAR_DATE =
      Pattern.compile(
          """
          (?isx) (?:^|\\s) (?: \\d{4,6} [-/.] \\d\\d? [-/.] \\d | \\d{8} (?:[t\\s]|$) )
          | ^ (?= .*? (?<![a-z/]) MONTH ) .*? (?<![\\d:+.]) (?<!\\s-) \\d{4} (?!\\d)
          | ^ \\s* [+-]? infinity
          """
              .replace("MONTH", MONTH));

  /** A word, with the digits that would make it a POSIX zone. */
  private static final Pattern WORD =
      Pattern.compile("(?i)(?:utc|gmt|z)[+-]?\\d+|[a-z][a-z_]*(?:/[\\w/+-]+)?");

  /** {@code IST} has three meanings, and {@code UTC+2} has opposite ones in ISO 8601 and POSIX. */
  private static final Pattern CLEAR_WORD =
      Pattern.compile(
          "(?i)t|z|utc|gmt|am|pm|ad|bc|at|infinity|(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*|.+/.+|"
              + MONTH);

  Value parseValue(DataType type, String text) {
    if (text.length() <= UNRESERVED_TEXT_LENGTH) {
      return parseText(type, text);
    } else if (text.length() > MAX_TEXT_LENGTH) {
      throw createLengthError();
    }
    long byteCount = ParsingMemory.estimateBytes(type, text);
    memory.reserve(byteCount);
    try {
      return parseText(type, text);
    } finally {
      memory.release(byteCount);
    }
  }

  static QueryException createLengthError() {
    return new QueryException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a value is longer than max_character_count=" + MAX_TEXT_LENGTH);
  }

  /** Throws if other readers of Iceberg have no such value. */
  static long checkFinite(DataType type, long value) {
    if (Dates.getInfinitySign(type.kind(), value) != 0) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW, "Iceberg cannot store an infinite " + type);
    }
    return value;
  }

  private Value parseText(DataType type, String text) {
    if (type.isDateOrTimestamp()) {
      return parseTemporal(type, text);
    } else if (type.kind() == TypeKind.ARRAY) {
      checkCharacters(text);
      return parseArray(type, text);
    } else if (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.JSONB) {
      checkCharacters(text);
    }
    return TextParser.parseValue(type, text, zone);
  }

  private Value parseArray(DataType type, String text) {
    DataType elementType = type.getElementType();
    Value texts = TextParser.parseValue(DataType.createArray(DataType.TEXT), text, zone);
    return ArrayCodec.encodeArray(
        elementType,
        ArrayCodec.decodeArray(DataType.TEXT, texts).stream()
            .map(element -> element.isNull() ? element : parseText(elementType, element.toText()))
            .toList());
  }

  private Value parseTemporal(DataType type, String text) {
    if (!isPlainIso(text)) {
      checkUnambiguous(text);
    }
    // A timestamp with an offset is converted to UTC. PostgreSQL would drop the offset.
    Value value =
        type.kind() == TypeKind.TIMESTAMP
            ? TextParser.parseValue(DataType.TIMESTAMPTZ, text, ZoneOffset.UTC)
            : TextParser.parseValue(type, text, zone);
    checkFinite(type, value.toLong());
    return value;
  }

  /** Recognizes the usual form without a regular expression. */
  private static boolean isPlainIso(String text) {
    int dateLength = "YYYY-MM-DD".length();
    if (text.length() < dateLength || text.charAt(4) != '-' || text.charAt(7) != '-') {
      return false;
    }
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (!TextParser.isDigit(character)
          && (index < 4 || "-:. +".indexOf(character) < 0)
          && !(character == 'T' && index == dateLength)
          && !(character == 'Z' && index == text.length() - 1)) {
        return false;
      }
    }
    return true;
  }

  private static void checkUnambiguous(String text) {
    if (text.length() > MAX_TIME_LENGTH || !CLEAR_DATE.matcher(text).find()) {
      throw BARE_NUMBER.matcher(text).matches()
          ? createNumericTimeError(text)
          : new QueryException(
              SqlState.INVALID_DATETIME_FORMAT,
              "\"%s\" is no unambiguous date; write YYYY-MM-DD"
                  .formatted(RowCollector.abbreviateText(text)));
    }
    for (Matcher word = WORD.matcher(text); word.find(); ) {
      if (!CLEAR_WORD.matcher(word.group()).matches()) {
        throw new QueryException(
            SqlState.INVALID_DATETIME_FORMAT,
            "\"%s\" in \"%s\" is no unambiguous zone; write an offset such as +02:00, or a region"
                .formatted(word.group(), text));
      }
    }
  }

  static QueryException createNumericTimeError(String text) {
    return new QueryException(
        SqlState.INVALID_DATETIME_FORMAT,
        "the unit of the number %s is unknown; write a time such as \"2026-01-31T12:00:00Z\""
            .formatted(text));
  }

  /** PostgreSQL's clients end a text at U+0000, and UTF-8 has no half of a surrogate pair. */
  private static void checkCharacters(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint == 0
          || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
        throw new QueryException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
            "text cannot have U+%04X, which is at character_index=%d".formatted(codePoint, index));
      }
      index += Character.charCount(codePoint);
    }
  }
}
