package io.sluice.columnar.text;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/**
 * Parses JSON text and converts it to the canonical form of jsonb. A node of a tree is a {@link
 * Map} in jsonb's key order, a {@link List}, a {@link String}, a {@link BigDecimal}, a {@link
 * Boolean} or {@link #NULL}.
 */
public final class JsonTree {
  /** The JSON value {@code null}. */
  public static final Object NULL = JsonToken.VALUE_NULL;

  private static final int MAX_NUMBER_SCALE = 1_000;

  /** A factory retains thousands of the keys that it has read, outside any memory reservation. */
  private static final int MAX_RETAINED_KEY_LENGTH = 256;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(MAX_RETAINED_KEY_LENGTH).build())
          .build();

  /** Is slower, but retains no keys. */
  private static final JsonFactory LONG_KEY_FACTORY =
      FACTORY
          .rebuild()
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build())
          .build();

  /** Shorter keys come first, and keys of one length are in byte order. */
  private static final Comparator<String> BYTE_KEY_ORDER =
      Comparator.comparing(
          key -> key.getBytes(StandardCharsets.UTF_8),
          Comparator.<byte[]>comparingInt(bytes -> bytes.length)
              .thenComparing(Arrays::compareUnsigned));

  private JsonTree() {}

  public static Object parseJson(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return parseJson(bytes, 0, bytes.length);
  }

  /** Returns an upper bound of the values in the document {@code data[start, end)}. */
  public static long countNodes(byte[] data, int start, int end) {
    long count = 1;
    boolean inString = false;
    for (int index = start; index < end; index++) {
      switch (data[index]) {
        case '"' -> inString = !inString;
        case '\\' -> index++;
        case ',', '[', '{' -> count += inString ? 0 : 1;
        default -> {}
      }
    }
    return count;
  }

  public static Map<String, Object> createObject() {
    return new TreeMap<>(JsonTree::compareKeys);
  }

  public static String formatJsonb(Object node) {
    TextBuffer buffer = new TextBuffer();
    appendJsonb(node, buffer);
    return buffer.toString();
  }

  public static void appendJsonb(Object node, TextBuffer target) {
    switch (node) {
      case Map<?, ?> members -> appendItems(members.entrySet(), "{}", target);
      case List<?> elements -> appendItems(elements, "[]", target);
      case Map.Entry<?, ?> member -> {
        appendJsonb(member.getKey(), target);
        target.appendText(": ");
        appendJsonb(member.getValue(), target);
      }
      case String text -> {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        appendString(bytes, 0, bytes.length, target);
      }
      case BigDecimal number -> target.appendText(number.toPlainString());
      default -> target.appendText(node == NULL ? "null" : node.toString());
    }
  }

  /** Appends UTF-8 text as a JSON string. */
  public static void appendString(byte[] data, int offset, int length, TextBuffer target) {
    target.appendByte('"');
    for (int index = offset; index < offset + length; index++) {
      int character = data[index] & 0xFF;
      if (character >= ' ' && character != '"' && character != '\\') {
        target.appendByte(character);
        continue;
      }
      int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
      target.appendByte('\\');
      if (escapeIndex >= 0) {
        target.appendByte("\"\\bfnrt".charAt(escapeIndex));
      } else {
        target.appendByte('u');
        target.appendHex(character, 4);
      }
    }
    target.appendByte('"');
  }

  private static int compareKeys(String left, String right) {
    if (!isAscii(left) || !isAscii(right)) {
      return BYTE_KEY_ORDER.compare(left, right);
    }
    return left.length() != right.length() ? left.length() - right.length() : left.compareTo(right);
  }

  private static boolean isAscii(String text) {
    int bits = 0;
    for (int index = 0; index < text.length(); index++) {
      bits |= text.charAt(index);
    }
    return bits < 0x80;
  }

  private static void appendItems(Collection<?> items, String brackets, TextBuffer target) {
    target.appendByte(brackets.charAt(0));
    String separator = "";
    for (Object item : items) {
      target.appendText(separator);
      appendJsonb(item, target);
      separator = ", ";
    }
    target.appendByte(brackets.charAt(1));
  }

  /** Parses one JSON value, or throws 22P02. */
  public static Object parseJson(byte[] data, int offset, int length) {
    return parseDocument(data, offset, length, parser -> readNode(parser, JsonTree::checkString));
  }

  /** Parses one JSON value whose strings may contain U+0000, or throws 22P02. */
  public static Object parseStoredJson(byte[] data, int offset, int length) {
    return parseDocument(
        data, offset, length, parser -> readNode(parser, JsonTree::checkSurrogates));
  }

  /** Decodes a JSON string that may contain U+0000, as the strings of a struct or a map may. */
  public static String parseStoredString(byte[] data, int offset, int length) {
    return parseDocument(data, offset, length, parser -> checkSurrogates(parser.getString()));
  }

  private static <T> T parseDocument(
      byte[] data, int offset, int length, Function<JsonParser, T> reader) {
    try {
      try {
        return readDocument(
            FACTORY.createParser(ObjectReadContext.empty(), data, offset, length), reader);
      } catch (StreamConstraintsException _) {
        return readDocument(
            LONG_KEY_FACTORY.createParser(ObjectReadContext.empty(), data, offset, length), reader);
      }
    } catch (JacksonException exception) {
      throw createSyntaxError(exception.getOriginalMessage());
    }
  }

  private static <T> T readDocument(JsonParser parser, Function<JsonParser, T> reader) {
    try (parser) {
      if (parser.nextToken() == null) {
        throw createSyntaxError("the input is empty");
      }
      T node = reader.apply(parser);
      if (parser.nextToken() != null) {
        throw createSyntaxError("expected the end of the input");
      }
      return node;
    }
  }

  private static Object readNode(JsonParser parser, UnaryOperator<String> validator) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, Object> members = createObject();
        for (String key = parser.nextName(); key != null; key = parser.nextName()) {
          parser.nextToken();
          members.put(validator.apply(key), readNode(parser, validator));
        }
        yield members;
      }
      case START_ARRAY -> {
        List<Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readNode(parser, validator));
        }
        yield elements;
      }
      case VALUE_STRING -> validator.apply(parser.getString());
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_NULL -> NULL;
      default -> {
        BigDecimal number = parser.getDecimalValue();
        if (Math.abs((long) number.scale()) > MAX_NUMBER_SCALE) {
          throw createSyntaxError("the exponent of " + number + " exceeds " + MAX_NUMBER_SCALE);
        }
        yield number;
      }
    };
  }

  /** Rejects the escapes that have no value of type text. */
  private static String checkString(String text) {
    if (text.indexOf(0) >= 0) {
      throw new QueryException(
          SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence: code_point=0");
    }
    return checkSurrogates(text);
  }

  private static String checkSurrogates(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isSurrogate(character) && Character.isBmpCodePoint(text.codePointAt(index++))) {
        throw createSyntaxError("a Unicode surrogate is not part of a pair");
      }
    }
    return text;
  }

  static QueryException createSyntaxError(String detail) {
    return new QueryException(
        SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json: " + detail);
  }
}
