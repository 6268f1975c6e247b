package io.sluice.storage.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFooter;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code key=value} directories between a table's location and one of its files. */
public final class HivePartitions {
  private static final Set<String> NULL_MARKERS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

  private static final Pattern STRAY_PERCENT = Pattern.compile("%(?![0-9a-fA-F]{2})");

  /** An exponent needs a sign or a fraction, because {@code 12e34} may be hexadecimal. */
  private static final Pattern DECIMAL =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+([eE][+-]?[0-9]{1,3})?|[eE][+-][0-9]{1,3})?");

  private static final Pattern PADDED_FRACTION = Pattern.compile("\\.[0-9]+0$");
  private static final String ZONE = "(Z|[+-][01][0-9](:?[0-5][0-9])?)";
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "([0-9]{4}-[0-9]{2}-[0-9]{2})([ T]([01][0-9]|2[0-3]):[0-5][0-9](:[0-5][0-9](\\.[0-9]+)?)?"
              + ZONE
              + "?)?");
  private static final Pattern ZONE_SUFFIX = Pattern.compile(":.*" + ZONE + "$");
  private static final Pattern LATER_THAN_MIDNIGHT = Pattern.compile("[0-9][ T].*[1-9]");
  private static final Pattern BELOW_MICROSECOND = Pattern.compile("\\.[0-9]{6}0*[1-9]");

  /** A fixed precision keeps the type, and so the cached column, when a larger value arrives. */
  private static final int SHORT_DECIMAL_PRECISION = 18;

  private HivePartitions() {}

  /** Returns the decoded value of each key, outermost first. An empty optional is NULL. */
  public static Map<String, Optional<String>> parsePath(String tableLocation, String location) {
    if (location.indexOf('=', tableLocation.length()) < 0) {
      return Map.of();
    }
    Map<String, Optional<String>> values = new LinkedHashMap<>();
    String[] elements = location.substring(tableLocation.length()).split("/");
    for (int index = 0; index < elements.length - 1; index++) {
      int separator = elements[index].indexOf('=');
      if (separator > 0) {
        String value = elements[index].substring(separator + 1);
        values.put(
            decodeElement(elements[index].substring(0, separator)),
            NULL_MARKERS.contains(value) ? Optional.empty() : Optional.of(decodeElement(value)));
      }
    }
    return values;
  }

  /**
   * Returns the folded keys that the file at {@code location} also stores, unless its footer shows
   * only the directory's value there. The stored column prevails, so their directories say nothing
   * about its rows.
   */
  public static Set<String> findOverriddenKeys(
      String tableLocation, String location, ParquetFooter footer) {
    Set<String> keys = new HashSet<>();
    parsePath(tableLocation, location)
        .forEach((key, text) -> {
          String foldedKey = FileSchema.foldName(key);
          if (footer.schema().members().stream()
              .anyMatch(member ->
                  FileSchema.foldName(member.name()).equals(foldedKey)
                      && !hasOnlyValue(member.field(), text, footer))) {
            keys.add(foldedKey.intern());
          }
        });
    return Set.copyOf(keys);
  }

  private static boolean hasOnlyValue(
      ParquetField field, Optional<String> text, ParquetFooter footer) {
    if (!(field instanceof ParquetField.Primitive leaf)) {
      return false;
    }
    Value value = text.map(each -> parseValue(leaf.getDataType(), each)).orElse(null);
    return footer.rowGroups().stream()
        .map(rowGroup -> rowGroup.chunks()[leaf.leafIndex()])
        .allMatch(chunk ->
            text.isEmpty()
                ? chunk.nullCount() == chunk.valueCount()
                : chunk.nullCount() == 0 && chunk.min().equals(value) && chunk.max().equals(value));
  }

  /**
   * Returns the narrowest of bigint, date, a timestamp and a decimal in whose form all {@code
   * values} are written and that holds them exactly and apart, and otherwise text. Tenants are
   * identifiers, so {@code 1.1} and {@code 1.10} must stay apart there.
   */
  public static DataType inferType(Collection<String> values, boolean isTenantColumn) {
    DataType type = inferTypeOfForm(values, isTenantColumn);
    return holdsValues(type, values) && !mergesValues(type, values) ? type : DataType.TEXT;
  }

  /** Returns whether two of {@code values} are equal in {@code type}, which holds all of them. */
  private static boolean mergesValues(DataType type, Collection<String> values) {
    return values.stream().map(value -> parseValue(type, value)).distinct().count()
        < Set.copyOf(values).size();
  }

  /**
   * Returns the type to which a stored column is widened for {@code values}, or null if they have
   * no common form. That column shows that they are no text, however they are written.
   */
  public static @Nullable DataType findStorableType(Collection<String> values) {
    DataType type = inferTypeOfForm(values, false);
    if (!type.equals(DataType.BIGINT) && values.stream().allMatch(DECIMAL.asMatchPredicate())) {
      return findFixedScaleType(values);
    }
    return type.equals(DataType.TEXT) ? null : type;
  }

  private static DataType inferTypeOfForm(Collection<String> values, boolean isTenantColumn) {
    if (values.stream().allMatch(value -> parseValue(DataType.BIGINT, value) != null)) {
      return DataType.BIGINT;
    } else if (values.stream().allMatch(HivePartitions::isDate)) {
      return DataType.DATE;
    } else if (isTenantColumn) {
      return DataType.TEXT;
    } else if (values.stream().allMatch(HivePartitions::isTimestamp)) {
      return values.stream().anyMatch(value -> ZONE_SUFFIX.matcher(value).find())
          ? DataType.TIMESTAMPTZ
          : DataType.TIMESTAMP;
    }
    return values.stream().allMatch(DECIMAL.asMatchPredicate())
        ? inferNumberType(values)
        : DataType.TEXT;
  }

  /** Returns whether {@code type} holds each of {@code values} exactly. */
  public static boolean holdsValues(DataType type, Collection<String> values) {
    return values.stream().allMatch(value -> parseValue(type, value) != null);
  }

  /**
   * Returns whether each of {@code values} is unchanged by a cast to {@code type} and back to text,
   * and no two of them become equal. In other types, such as JSON, equal values can differ in text.
   */
  public static boolean preservesText(DataType type, Collection<String> values) {
    if (type.equals(DataType.BOOLEAN)) {
      return Set.of("true", "false").containsAll(values);
    }
    return (type.kind() == TypeKind.TIME || type.kind() == TypeKind.UUID)
        && values.stream()
            .allMatch(text ->
                parseValue(type, text) instanceof Value value
                    && TextFormatter.formatValue(type, value, ZoneOffset.UTC).equals(text));
  }

  /** Returns {@code text} as a value of {@code type}, or null if no value is exactly that. */
  static @Nullable Value parseValue(DataType type, String text) {
    try {
      Value value = TextParser.parseValue(type, text, ZoneOffset.UTC);
      return isExact(type, text, value) ? value : null;
    } catch (QueryException | NumberFormatException _) {
      return null;
    }
  }

  /**
   * An integer or UUID must be in its canonical form, or {@code 007} and {@code 7} would be the
   * same tenant.
   */
  private static boolean isExact(DataType type, String text, Value value) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, UUID ->
          TextFormatter.formatValue(type, value, ZoneOffset.UTC).equals(text);
      case DECIMAL ->
          (type.scale() > 0 || DECIMAL.matcher(text).matches())
              && new BigDecimal(text).compareTo(new BigDecimal(value.toUnscaled(), type.scale()))
                  == 0;
      case NUMERIC ->
          new BigDecimal(text)
                  .compareTo(new BigDecimal(TextFormatter.formatValue(type, value, ZoneOffset.UTC)))
              == 0;
      case REAL, DOUBLE ->
          !Double.isFinite(value.toDouble())
              || Stream.of(
                      new BigDecimal(value.toDouble()),
                      BigDecimal.valueOf(value.toDouble()),
                      new BigDecimal(TextFormatter.formatValue(type, value, ZoneOffset.UTC)))
                  .anyMatch(form -> form.compareTo(new BigDecimal(text)) == 0);
      case DATE -> !LATER_THAN_MIDNIGHT.matcher(text).find();
      case TIMESTAMP ->
          !BELOW_MICROSECOND.matcher(text).find()
              && value.equals(TextParser.parseValue(DataType.TIMESTAMPTZ, text, ZoneOffset.UTC));
      case TIME, TIMESTAMPTZ -> !BELOW_MICROSECOND.matcher(text).find();
      default -> true;
    };
  }

  /**
   * A writer of numbers pads all fractions to one scale, or none, and writes each number in one
   * way. Versions such as {@code 1.9} and {@code 1.10}, or {@code 1} and {@code 1.0}, do not.
   */
  private static DataType inferNumberType(Collection<String> values) {
    List<BigDecimal> numbers = values.stream().map(BigDecimal::new).toList();
    if (new TreeSet<>(numbers).size() < numbers.size()) {
      return DataType.TEXT;
    } else if (numbers.stream().map(BigDecimal::scale).distinct().count() == 1
        && findFixedScaleType(values) instanceof DataType type) {
      return type;
    }
    return values.stream().anyMatch(PADDED_FRACTION.asPredicate())
        ? DataType.TEXT
        : DataType.NUMERIC;
  }

  /** Returns a type with one scale for all decimal {@code values}, or null if there is none. */
  private static @Nullable DataType findFixedScaleType(Collection<String> values) {
    List<BigDecimal> numbers = values.stream().map(BigDecimal::new).toList();
    int scale = numbers.stream().mapToInt(value -> Math.max(0, value.scale())).max().orElseThrow();
    int precision =
        scale
            + numbers.stream()
                .mapToInt(value -> Math.max(1, value.precision() - value.scale()))
                .max()
                .orElseThrow();
    if (precision > DataType.MAX_DECIMAL_PRECISION) {
      return null;
    }
    return DataType.createDecimal(
        precision <= SHORT_DECIMAL_PRECISION
            ? SHORT_DECIMAL_PRECISION
            : DataType.MAX_DECIMAL_PRECISION,
        scale);
  }

  private static boolean isTimestamp(String value) {
    Matcher matcher = TIMESTAMP.matcher(value);
    return matcher.matches() && isDate(matcher.group(1));
  }

  private static boolean isDate(String value) {
    try {
      return LocalDate.parse(value).getYear() > 0;
    } catch (DateTimeException _) {
      return false;
    }
  }

  private static String decodeElement(String element) {
    if (element.indexOf('%') < 0) {
      return element;
    }
    // In ISO 8859-1, each character stands for one byte of the name.
    String bytes = new String(element.getBytes(UTF_8), ISO_8859_1);
    String escaped = STRAY_PERCENT.matcher(bytes).replaceAll("%25").replace("+", "%2B");
    byte[] decoded = URLDecoder.decode(escaped, ISO_8859_1).getBytes(ISO_8859_1);
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(decoded)).toString();
    } catch (CharacterCodingException _) {
      // Escapes that are not UTF-8 would all decode to the replacement character.
      return element;
    }
  }
}
