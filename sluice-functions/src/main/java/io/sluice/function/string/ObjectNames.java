package io.sluice.function.string;

import io.sluice.function.kernel.Registry;
import io.sluice.runtime.error.QueryException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses and formats the names of relations, schemas and types that SQL passes as strings. */
public final class ObjectNames {
  /** See {@link #normalizeName}. */
  public static final String NORMALIZE_NAME = "object.name";

  /** See {@link #addModifier}. */
  public static final String ADD_MODIFIER = "type.name";

  private static final Pattern NAME_PART =
      Pattern.compile("\\s*+(?:\"((?:[^\"]++|\"\")++)\"|([^.\\s\"][^.\\s]*+))\\s*+(\\.|\\z)");
  private static final Pattern ARRAY_SUFFIX =
      Pattern.compile("(?i)(?: array)?(?: ?\\[ ?\\d*+ ?])++\\z| array\\z");
  private static final Pattern MODIFIERS = Pattern.compile(" ?\\( ?\\d++ ?(?:, ?-?\\d++ ?)?\\)");
  private static final Pattern SINGLE_PRECISION =
      Pattern.compile("(?i)float ?\\( ?(?:1?\\d|2[0-4]) ?\\)");
  private static final Set<String> TYPES_WITHOUT_MODIFIER =
      Set.of("-", "boolean", "smallint", "integer", "bigint", "real", "double precision", "json");

  /** The bytes of a variable-length header, which a length or a decimal's modifier includes. */
  private static final int HEADER_LENGTH = 4;

  private ObjectNames() {}

  static void registerFunctions(Registry registry) {
    registry.addRowFunction(
        NORMALIZE_NAME + "(text, text) text",
        row -> row.returnText(normalizeName(row.getText(0), row.getText(1))));
    registry.addRowFunction(
        ADD_MODIFIER + "(text, int8) text",
        row -> row.returnText(addModifier(row.getText(0), row.getLong(1))));
  }

  /**
   * Returns the catalog's spelling of {@code text} as input of {@code identifierType}, such as
   * {@code regclass}, or an empty string if it is malformed.
   */
  public static String normalizeName(String text, String identifierType) {
    if (identifierType.equals("regtype")) {
      return normalizeTypeName(text.strip().replaceAll("\\s+", " "));
    }
    List<String> parts = splitName(text);
    if (identifierType.equals("regclass")) {
      // The first of three parts is the database.
      return joinName(parts.size() == 3 ? parts.subList(1, 3) : parts);
    }
    return parts.size() == 1 ? parts.getFirst() : "";
  }

  /** Returns the qualified name of {@code parts}, each of which is quoted if necessary. */
  public static String joinName(List<String> parts) {
    return parts.stream().map(QuotingFunctions::quoteIdentifier).collect(Collectors.joining("."));
  }

  /** Returns the parts of a qualified name, or none if it is malformed. */
  public static List<String> splitName(String text) {
    List<String> parts = new ArrayList<>();
    Matcher matcher = NAME_PART.matcher(text);
    for (int start = 0; matcher.region(start, text.length()).lookingAt(); start = matcher.end()) {
      parts.add(QuotingFunctions.readNamePart(matcher));
      if (matcher.group(3).isEmpty()) {
        return parts;
      }
    }
    return List.of();
  }

  private static String normalizeTypeName(String text) {
    String element = ARRAY_SUFFIX.matcher(text).replaceFirst("");
    String name =
        SINGLE_PRECISION.matcher(element).matches()
            ? "float4"
            : normalizeBaseName(MODIFIERS.matcher(element).replaceFirst(""));
    // The internal name of an array type is that of its elements after an underscore.
    String baseName = name.replaceFirst("^(pg_catalog\\.)?_", "pg_catalog.");
    return baseName + (element.equals(text) && baseName.equals(name) ? "" : "[]");
  }

  private static String normalizeBaseName(String text) {
    if (text.contains("\"") || text.contains(".")) {
      // In quotes or with a schema, only an internal name denotes a type.
      List<String> parts = splitName(text);
      return (parts.size() == 1 ? "pg_catalog." : "") + String.join(".", parts);
    }
    return QuotingFunctions.foldCase(text)
        .replaceFirst("^(?:national char(?:acter)?|n?char)\\b", "character")
        .replaceFirst("^interval(?: (?:year|month|day|hour|minute|second|to))+$", "interval");
  }

  /**
   * Returns the result of {@code format_type} for the displayed {@code typeName} or unknown OID.
   */
  private static String addModifier(String typeName, long modifier) {
    if (typeName.endsWith("[]")) {
      return addModifier(typeName.substring(0, typeName.length() - 2), modifier) + "[]";
    }
    if (typeName.matches("-?\\d+")) {
      return "???";
    }
    if (modifier < 0 || TYPES_WITHOUT_MODIFIER.contains(typeName)) {
      return typeName;
    }
    long size = modifier - HEADER_LENGTH;
    return switch (typeName) {
      case "character", "character varying" -> size > 0 ? typeName + "(" + size + ")" : typeName;
      // The precision is in the upper 16 bits, and the signed scale in the lower 11.
      case "numeric" ->
          size < 0 ? typeName : "numeric(" + (size >> 16) + "," + (size << 53 >> 53) + ")";
      case "interval" ->
          throw QueryException.createUnsupported("format_type of an interval with a modifier");
      default -> typeName.replaceFirst("^\\S+", "$0(" + modifier + ")");
    };
  }
}
