package io.sluice.sql.catalog;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.TextParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The columns of the virtual tables, which {@code virtual-tables.txt} defines. {@link CatalogRows}
 * has the rows of most. The coordinator has those of the {@code system} schema and of {@code
 * pg_catalog.pg_stat_activity}.
 */
public final class VirtualTables {
  private static final Map<String, Definition> DEFINITIONS = readDefinitions();

  private record Definition(CatalogTable table, List<Value> defaults) {}

  private VirtualTables() {}

  /**
   * Returns a writer that passes the batches of table {@code qualifiedName} to {@code consumer}.
   */
  public static VirtualRowWriter createWriter(String qualifiedName, Consumer<Batch> consumer) {
    Definition definition = Objects.requireNonNull(DEFINITIONS.get(qualifiedName), qualifiedName);
    return new VirtualRowWriter(definition.table().columns(), definition.defaults(), consumer);
  }

  static @Nullable CatalogTable findTable(String qualifiedName) {
    Definition definition = DEFINITIONS.get(qualifiedName);
    return definition == null ? null : definition.table();
  }

  static List<CatalogTable> listTables() {
    return DEFINITIONS.values().stream().map(Definition::table).toList();
  }

  private static Map<String, Definition> readDefinitions() {
    String text;
    try (InputStream input = VirtualTables.class.getResourceAsStream("virtual-tables.txt")) {
      text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<String, Definition> definitions = new LinkedHashMap<>();
    for (String paragraph : text.split("\n\n")) {
      if (!paragraph.startsWith("#")) {
        Definition definition = parseDefinition(List.of(paragraph.strip().split("\\s+")));
        definitions.put(definition.table().getQualifiedName(), definition);
      }
    }
    return definitions;
  }

  private static Definition parseDefinition(List<String> words) {
    List<Column> columns = new ArrayList<>();
    List<Value> defaults = new ArrayList<>();
    for (String word : words.subList(1, words.size())) {
      String[] parts = word.split("[:=]", 3);
      DataType baseType =
          Objects.requireNonNull(PostgresType.findByName(parts[1].replace("[]", "")), word)
              .getDataType();
      DataType type = parts[1].endsWith("[]") ? DataType.createArray(baseType) : baseType;
      columns.add(
          new Column(
              parts[0],
              type,
              null,
              switch (parts[1]) {
                case "char" -> PostgresType.CHAR;
                case "oid", "oid[]" -> PostgresType.OID;
                default -> null;
              }));
      defaults.add(
          parts.length == 3 ? TextParser.parseValue(type, parts[2], ZoneOffset.UTC) : Values.NULL);
    }
    String[] names = words.getFirst().split("\\.");
    return new Definition(new CatalogTable(names[0], names[1], List.copyOf(columns), -1), defaults);
  }
}
