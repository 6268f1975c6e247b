package io.sluice.server.http;

import static io.sluice.server.http.HttpException.createBadRequest;

import io.sluice.cluster.api.TraceParent;
import io.sluice.columnar.DataType;
import io.sluice.execution.result.ResultFormat;
import io.sluice.server.session.ParameterValue;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** The body of {@code POST /v1/query}. */
record QueryBody(
    String sql,
    List<JsonNode> parameters,
    Map<String, String> settings,
    ResultFormat format,
    boolean isCompressed) {
  /** The reader retains thousands of the keys that it has read. No valid one is this long. */
  private static final int MAX_KEY_LENGTH = 256;

  private static final ObjectReader READER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNameLength(MAX_KEY_LENGTH).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build()
          .readerFor(JsonNode.class);

  /** As W3C Trace Context requires, an invalid {@code traceparent} header is ignored. */
  static QueryBody parseBody(byte[] content, String traceparent) {
    JsonNode root;
    try {
      root = READER.readValue(content);
    } catch (JacksonException e) {
      throw createBadRequest("request body is not JSON: " + e.getOriginalMessage());
    }
    if (root == null || !root.path("sql").isString()) {
      throw createBadRequest("request body must be an object whose \"sql\" is a string");
    }
    checkSurrogates(root);
    List<JsonNode> parameters = new ArrayList<>();
    Map<String, String> settings = new HashMap<>();
    if (!traceparent.isEmpty() && TraceParent.isValid(traceparent)) {
      settings.put(TraceParent.SETTING, traceparent);
    }
    for (Map.Entry<String, JsonNode> field : root.properties()) {
      String name = field.getKey();
      JsonNode value = field.getValue();
      if (name.equals("parameters") && (value.isArray() || value.isNull())) {
        value.forEach(parameters::add);
      } else if (name.equals("settings") && (value.isObject() || value.isNull())) {
        value.forEachEntry((key, setting) -> settings.put(key, formatSetting(key, setting)));
      } else if (!List.of("sql", "format", "compression").contains(name)) {
        throw createBadRequest(
            "field \""
                + name
                + "\" is not \"sql\", \"format\", \"compression\", an array \"parameters\" or an object \"settings\"");
      }
    }
    String sql = root.path("sql").asString();
    if (sql.indexOf('\0') >= 0) {
      throw createBadRequest("\"sql\" contains the character U+0000");
    }
    return new QueryBody(
        sql,
        parameters,
        settings,
        parseFormat(root.path("format")),
        parseCompression(root.path("compression")));
  }

  private static boolean parseCompression(JsonNode name) {
    return switch (name.isMissingNode() || name.isNull() ? "none" : name.asString("")) {
      case "none" -> false;
      case "gzip" -> true;
      default -> throw createBadRequest("\"compression\" is not \"none\" or \"gzip\"");
    };
  }

  private static ResultFormat parseFormat(JsonNode name) {
    return switch (name.isMissingNode() || name.isNull() ? "json" : name.asString("")) {
      case "json" -> ResultFormat.JSON;
      case "csv" -> ResultFormat.POSTGRES_TEXT;
      case "arrow" -> ResultFormat.fromProtocol(ResultFormat.Protocol.ARROW);
      case "arrow_file" -> ResultFormat.fromProtocol(ResultFormat.Protocol.ARROW_FILE);
      case "parquet" -> ResultFormat.fromProtocol(ResultFormat.Protocol.PARQUET);
      default ->
          throw createBadRequest(
              "\"format\" is not \"json\", \"csv\", \"arrow\", \"arrow_file\" or \"parquet\"");
    };
  }

  /** The conversion to UTF-8 would replace an unpaired surrogate with a question mark. */
  private static void checkSurrogates(JsonNode node) {
    for (String text : node.isString() ? List.of(node.asString()) : node.propertyNames()) {
      if (text.codePoints().anyMatch(value -> Character.getType(value) == Character.SURROGATE)) {
        throw createBadRequest("request body has a Unicode surrogate that is not part of a pair");
      }
    }
    node.forEach(QueryBody::checkSurrogates);
  }

  /** Returns the parameters' types as if they were literals: only numbers and booleans have one. */
  List<DataType> listDeclaredTypes() {
    List<DataType> types = new ArrayList<>(parameters.size());
    for (JsonNode parameter : parameters) {
      if (parameter.isInt()) {
        types.add(DataType.INTEGER);
      } else if (parameter.isLong()) {
        types.add(DataType.BIGINT);
      } else if (parameter.isNumber()) {
        types.add(DataType.NUMERIC);
      } else {
        types.add(parameter.isBoolean() ? DataType.BOOLEAN : DataType.UNKNOWN);
      }
    }
    return types;
  }

  /** Converts each parameter to its type in {@code types}; one that is not resolved is text. */
  List<ParameterValue> bindParameters(List<DataType> types, ZoneId timeZone) {
    List<ParameterValue> values = new ArrayList<>(parameters.size());
    for (int index = 0; index < parameters.size(); index++) {
      boolean isResolved = index < types.size() && !types.get(index).equals(DataType.UNKNOWN);
      DataType type = isResolved ? types.get(index) : DataType.TEXT;
      values.add(
          ParameterValue.parseText(type, formatParameter(parameters.get(index), type), timeZone));
    }
    return values;
  }

  /** Returns the PostgreSQL text form of a JSON value, or null. */
  private static @Nullable String formatParameter(JsonNode value, DataType type) {
    if (value.isNull()) {
      return null;
    } else if (!value.isArray() || type.element() == null) {
      return value.isString() ? value.asString() : value.toString();
    }
    StringJoiner array = new StringJoiner(",", "{", "}");
    DataType elementType = type.getElementType();
    boolean hasJsonElements =
        elementType.equals(DataType.JSON) || elementType.equals(DataType.JSONB);
    for (JsonNode element : value) {
      if (element.isArray() && !hasJsonElements) {
        array.add(formatParameter(element, elementType.element() == null ? type : elementType));
        continue;
      }
      String text = formatParameter(element, elementType);
      array.add(
          text == null ? "NULL" : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
    }
    return array.toString();
  }

  private static String formatSetting(String name, JsonNode value) {
    if (!value.isValueNode() || value.isNull()) {
      throw createBadRequest("setting \"" + name + "\" is not a string, number or boolean");
    }
    return value.asString();
  }
}
