package io.sluice.function.string;

import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextParser;
import io.sluice.columnar.text.Utf8;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.text.Normalizer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** Functions on code points, binary encodings, digests and UUIDs. */
public final class EncodingFunctions {
  /** A longer string is validated in parts of this many characters. */
  private static final int MAX_VALIDATED_LENGTH = 1024;

  private static final int BASE64_LINE_LENGTH = 76;

  /** The JVM's digest loops have no safepoint, so a pause of all threads waits for one chunk. */
  private static final int DIGEST_CHUNK_BYTES = 32 << 10;

  private EncodingFunctions() {}

  public static void registerFunctions(Registry registry) {
    registry.addRowFunction("get_byte(bytea, int4) int4", EncodingFunctions::getByte);
    registry.addRowFunction(
        "ascii(text) int4",
        row -> row.returnLong(row.getLength(0) == 0 ? 0 : row.getText(0).codePointAt(0)));
    registry.addRowFunction("chr(int4) text", EncodingFunctions::convertCodePoint);
    registry.addRowFunction("initcap(text) text", EncodingFunctions::capitalizeWords);
    registry.addRowFunction(
        "translate(text, text, text) text", EncodingFunctions::translateCharacters);
    registry.addRowFunction(
        "normalize(text, text?) text",
        row -> row.returnText(Normalizer.normalize(row.getText(0), getForm(row))));
    registry.addRowFunction(
        "is_normalized(text, text?) bool",
        row -> row.returnBoolean(Normalizer.isNormalized(row.getText(0), getForm(row))));
    registry.addRowFunction(
        "to_hex(int4) text", row -> row.returnText(Integer.toHexString(row.getInt(0))));
    registry.addRowFunction(
        "to_hex(int8) text", row -> row.returnText(Long.toHexString(row.getLong(0))));
    registry.addRowFunction("encode(bytea, text) text", EncodingFunctions::encodeBytes);
    registry.addRowFunction("decode(text, text) bytea", EncodingFunctions::decodeText);
    registry.addRowFunction("convert_to(text, text) bytea", EncodingFunctions::convertUtf8);
    registry.addRowFunction("convert_from(bytea, text) text", EncodingFunctions::convertUtf8);
    addDigest(registry, "md5(text) text", "MD5");
    addDigest(registry, "md5(bytea) text", "MD5");
    for (String bitCount : List.of("224", "256", "384", "512")) {
      addDigest(registry, "sha" + bitCount + "(bytea) bytea", "SHA-" + bitCount);
    }
    registry.addRowFunction("gen_random_uuid() uuid", EncodingFunctions::generateUuid);
  }

  private static void addDigest(Registry registry, String signature, String algorithm) {
    registry.addKernel(
        signature,
        () -> {
          try {
            MessageDigest digest = MessageDigest.getInstance(algorithm);
            return new RowKernel(row -> computeDigest(row, digest));
          } catch (NoSuchAlgorithmException _) {
            throw QueryException.createUnsupported("digest " + algorithm);
          }
        });
  }

  private static void computeDigest(Row row, MessageDigest digest) {
    for (int offset = row.getStart(0), end = row.getEnd(0);
        offset < end;
        offset += DIGEST_CHUNK_BYTES) {
      digest.update(row.getData(0), offset, Math.min(end - offset, DIGEST_CHUNK_BYTES));
    }
    if (row.getCall().getResultType().kind() == TypeKind.TEXT) {
      row.returnText(HexFormat.of().formatHex(digest.digest()));
    } else {
      row.returnBytes(digest.digest());
    }
  }

  private static void convertCodePoint(Row row) {
    int codePoint = row.getInt(0);
    if (codePoint == 0
        || !Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new QueryException(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character is not valid: code_point=" + codePoint);
    }
    row.returnText(Character.toString(codePoint));
  }

  private static void capitalizeWords(Row row) {
    byte[] data = row.getData(0);
    TextBuffer converted = row.startBuffer();
    boolean inWord = false;
    for (int index = row.getStart(0), end = row.getEnd(0);
        index < end;
        index = Utf8.skipCharacters(data, index, end, 1)) {
      int character = Utf8.decodeCharacter(data, index, end);
      Utf8.appendCharacter(
          inWord ? Character.toLowerCase(character) : Character.toUpperCase(character), converted);
      inWord = Character.isLetterOrDigit(character);
    }
    row.returnBuffer();
  }

  private static void translateCharacters(Row row) {
    row.getCall().chargeWork((long) row.getLength(0) * row.getLength(1) / 32);
    int[][] mapping =
        row.getPrepared(
            1,
            2,
            int[][].class,
            current ->
                new int[][] {
                  current.getText(1).codePoints().toArray(),
                  current.getText(2).codePoints().toArray()
                });
    byte[] data = row.getData(0);
    TextBuffer translated = row.startBuffer();
    for (int index = row.getStart(0), end = row.getEnd(0);
        index < end;
        index = Utf8.skipCharacters(data, index, end, 1)) {
      int character = Utf8.decodeCharacter(data, index, end);
      int position = 0;
      while (position < mapping[0].length && mapping[0][position] != character) {
        position++;
      }
      if (position == mapping[0].length) {
        Utf8.appendCharacter(character, translated);
      } else if (position < mapping[1].length) {
        Utf8.appendCharacter(mapping[1][position], translated);
      }
    }
    row.returnBuffer();
  }

  private static Normalizer.Form getForm(Row row) {
    String name = row.getText(1, "NFC");
    try {
      return Normalizer.Form.valueOf(name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException _) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid normalization form: " + name);
    }
  }

  private static void encodeBytes(Row row) {
    byte[] bytes = row.getValue(0).toBytes();
    switch (row.getText(1).toLowerCase(Locale.ROOT)) {
      case "hex" -> row.returnText(HexFormat.of().formatHex(bytes));
      case "base64" -> {
        boolean fillsLastLine =
            bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0;
        row.returnText(
            Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes)
                + (fillsLastLine ? "\n" : ""));
      }
      case "escape" -> {
        StringBuilder text = new StringBuilder();
        for (byte value : bytes) {
          text.append(
              value <= 0
                  ? "\\%03o".formatted(value)
                  : value == '\\' ? "\\\\" : Character.toString(value));
        }
        row.returnText(text.toString());
      }
      default -> throw createEncodingError(row);
    }
  }

  private static void decodeText(Row row) {
    String text = row.getText(0);
    try {
      switch (row.getText(1).toLowerCase(Locale.ROOT)) {
        case "hex" -> row.returnBytes(TextParser.parseHex(text));
        case "base64" -> row.returnBytes(parseBase64(text));
        case "escape" -> row.returnBytes(TextParser.parseEscapedBytes(text));
        default -> throw createEncodingError(row);
      }
    } catch (IllegalArgumentException exception) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid %s data: %s".formatted(row.getText(1), exception.getMessage()));
    }
  }

  private static byte[] parseBase64(String text) {
    String symbols = text.replaceAll("[" + TextParser.ENCODING_SPACES + "]", "");
    if (symbols.length() % 4 != 0) {
      throw new IllegalArgumentException(
          "symbol_count=%d is not a multiple of 4".formatted(symbols.length()));
    }
    return Base64.getDecoder().decode(symbols);
  }

  private static void convertUtf8(Row row) {
    if (!row.getText(1).replace("-", "").equalsIgnoreCase("UTF8")) {
      throw QueryException.createUnsupported("encoding \"" + row.getText(1) + "\"");
    }
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    ByteBuffer bytes = ByteBuffer.wrap(row.getData(0), row.getStart(0), row.getLength(0));
    CharBuffer characters = CharBuffer.allocate(Math.min(row.getLength(0), MAX_VALIDATED_LENGTH));
    CoderResult result;
    do {
      result = decoder.decode(bytes, characters.clear(), true);
    } while (result.isOverflow() && characters.position() > 0);
    if (!result.isUnderflow()) {
      throw new QueryException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
    row.returnArgument(0);
  }

  private static void generateUuid(Row row) {
    UUID uuid = UUID.randomUUID();
    row.returnWords(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }

  private static QueryException createEncodingError(Row row) {
    return new QueryException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + row.getText(1) + "\"");
  }

  private static void getByte(Row row) {
    int index = row.getInt(1);
    if (index < 0 || index >= row.getLength(0)) {
      throw new QueryException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "index %d out of valid range, 0..%d".formatted(index, row.getLength(0) - 1));
    }
    row.returnLong(row.getData(0)[row.getStart(0) + index] & 0xFF);
  }
}
