package io.sluice.storage.parquet;

import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A type in Spark's schema entry of a footer. Spark 4.0 stores a variant without an annotation, so
 * only that entry tells it from a struct. The parts that the entry lacks are {@link #UNKNOWN}.
 */
record SparkType(JsonNode definition) {
  static final SparkType UNKNOWN = new SparkType(MissingNode.getInstance());

  private static final String VARIANT = "variant";

  /** Returns the type of the file's rows, which is unknown if {@code entry} has no variant. */
  static SparkType parseSchema(String entry) {
    try {
      return entry.contains(VARIANT) ? new SparkType(JsonMapper.shared().readTree(entry)) : UNKNOWN;
    } catch (JacksonException _) {
      return UNKNOWN;
    }
  }

  boolean isVariant() {
    return definition.isString() && definition.stringValue().equals(VARIANT);
  }

  /** Returns the fields of a struct by name. */
  Map<String, SparkType> indexFields() {
    Map<String, SparkType> typesByName = new HashMap<>();
    for (JsonNode field : definition.path("fields")) {
      typesByName.put(field.path("name").asString(""), new SparkType(field.path("type")));
    }
    return typesByName;
  }

  /** Returns the elements of an array, or the entries of a map as a struct of key and value. */
  SparkType getElementType() {
    if (!definition.has("valueType")) {
      return new SparkType(definition.path("elementType"));
    }
    ObjectNode entry = JsonMapper.shared().createObjectNode();
    ArrayNode fields = entry.putArray("fields");
    fields.addObject().put("name", "key").set("type", definition.path("keyType"));
    fields.addObject().put("name", "value").set("type", definition.path("valueType"));
    return new SparkType(entry);
  }
}
