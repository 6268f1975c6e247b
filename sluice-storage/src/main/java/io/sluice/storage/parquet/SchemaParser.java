package io.sluice.storage.parquet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Builds the field tree from the depth-first list of schema elements in a footer. */
final class SchemaParser {
  private static final int MAX_DEPTH = 100;

  /** A shredded array takes three levels of the schema. */
  private static final int MAX_VARIANT_DEPTH = 3 * VariantDecoder.MAX_DEPTH + 1;

  private static final Set<String> VARIANT_FIELD_NAMES = Set.of("metadata", "value", "typed_value");

  private final Iterator<SchemaElement> elements;
  private final DurationColumns durations;
  private final WriterConventions conventions;
  private int leafCount;

  private SchemaParser(FileMetaData metadata) {
    this.elements = metadata.getSchema().iterator();
    this.durations = new DurationColumns(metadata);
    this.conventions = new WriterConventions(metadata);
  }

  static ParquetField.Struct parseSchema(FileMetaData metadata) {
    SchemaParser parser = new SchemaParser(metadata);
    ParquetField.Struct root =
        parser.parseStruct(parser.markUnsupported(parser.readRoot(), null), 0, 0, false);
    PandasColumns pandas = new PandasColumns(parser.conventions.getEntry("pandas"), metadata);
    List<ParquetField.Member> columns = new ArrayList<>();
    for (ParquetField.Member column : root.members()) {
      columns.add(
          column.field() instanceof ParquetField.Primitive leaf
              ? new ParquetField.Member(
                  column.name(), column.fieldId(), pandas.refineColumn(column.name(), leaf))
              : column);
    }
    return new ParquetField.Struct(0, List.copyOf(columns), false);
  }

  private record Node(
      SchemaElement element,
      List<Node> children,
      boolean isVariant,
      @Nullable String unsupportedFeature) {
    String getName() {
      return element.getName();
    }

    List<String> listChildNames() {
      return children.stream().map(Node::getName).toList();
    }

    boolean isRepeated() {
      return element.getRepetition_type() == FieldRepetitionType.REPEATED;
    }

    boolean hasLeaves() {
      for (Node child : children) {
        if (child.hasLeaves()) {
          return true;
        }
      }
      return children.isEmpty() && element.isSetType();
    }

    Node withChildren(List<Node> newChildren) {
      return new Node(element, newChildren, isVariant, unsupportedFeature);
    }
  }

  private Node readRoot() {
    return markVariants(readNode(0), conventions.parseSparkSchema(), 0);
  }

  private Node readNode(int depth) {
    if (depth > MAX_DEPTH + MAX_VARIANT_DEPTH || !elements.hasNext()) {
      throw new MalformedParquetException(
          "schema is incomplete or deeper than " + (MAX_DEPTH + MAX_VARIANT_DEPTH));
    }
    SchemaElement element = elements.next();
    List<Node> children = new ArrayList<>();
    for (int index = 0; index < element.getNum_children(); index++) {
      children.add(readNode(depth + 1));
    }
    return new Node(element, children, false, null);
  }

  /** Marks the outermost variants. The fields of a shredded object may have any names. */
  private static Node markVariants(Node node, SparkType sparkType, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedParquetException("schema is deeper than " + MAX_DEPTH);
    }
    if (node.children().isEmpty()) {
      return node;
    }
    SchemaElement element = node.element();
    List<String> names = node.listChildNames();
    if ((element.isSetLogicalType() && element.getLogicalType().isSetVARIANT())
        || (sparkType.isVariant()
            && names.contains("metadata")
            && VARIANT_FIELD_NAMES.containsAll(names))) {
      return new Node(element, markShreddedTypes(node, 0).children(), true, null);
    }
    if (hasEntries(node)) {
      Node entries = node.children().getFirst();
      SparkType entryType = sparkType.getElementType();
      return node.withChildren(
          List.of(
              isElementWrapper(node, entries)
                  ? entries.withChildren(
                      List.of(markVariants(entries.children().getFirst(), entryType, depth + 2)))
                  : markVariants(entries, entryType, depth + 1)));
    }
    Map<String, SparkType> fieldTypes = sparkType.indexFields();
    List<Node> children = new ArrayList<>();
    for (Node child : node.children()) {
      children.add(
          markVariants(
              child, fieldTypes.getOrDefault(child.getName(), SparkType.UNKNOWN), depth + 1));
    }
    return node.withChildren(children);
  }

  /**
   * Marks the leaves in a variant whose type is unsupported. {@code depth} counts two groups for
   * each shredded object or array.
   */
  private static Node markShreddedTypes(Node node, int depth) {
    if (depth > 2 * VariantDecoder.MAX_DEPTH + 1) {
      throw new MalformedParquetException(
          "a shredded VARIANT exceeds max_depth=" + VariantDecoder.MAX_DEPTH);
    }
    SchemaElement element = node.element();
    if (node.children().isEmpty()) {
      return !element.isSetType() || PrimitiveTypes.isVariantType(element)
          ? node
          : new Node(
              element,
              List.of(),
              false,
              "a VARIANT that is shredded into an unsigned integer or another type that no VARIANT has");
    }
    boolean hasWrapper = hasEntries(node) && isElementWrapper(node, node.children().getFirst());
    List<Node> children = new ArrayList<>();
    for (Node child : node.children()) {
      children.add(markShreddedTypes(child, hasWrapper ? depth : depth + 1));
    }
    return node.withChildren(children);
  }

  /**
   * Gives {@code feature}, or else its own unsupported one, to {@code node} and its descendants.
   */
  private Node markUnsupported(Node node, @Nullable String feature) {
    if (node.children().isEmpty()) {
      return feature == null ? node : new Node(node.element(), List.of(), false, feature);
    }
    List<String> names = node.listChildNames();
    Set<String> seenNames = new HashSet<>();
    Set<String> repeatedNames =
        names.stream().filter(name -> !seenNames.add(name)).collect(Collectors.toSet());
    List<Node> children = new ArrayList<>();
    for (Node child : node.children()) {
      children.add(
          markUnsupported(
              child,
              repeatedNames.contains(child.getName())
                  ? "more than one column with the name \"%s\"".formatted(child.getName())
                  : feature));
    }
    return new Node(node.element(), children, node.isVariant(), feature);
  }

  /** Parses {@code node}, including its repetition, below a parent with the given levels. */
  private ParquetField parseField(Node node, int definitionLevel, int repetitionLevel) {
    if (node.isRepeated()) {
      return new ParquetField.Repeated(
          definitionLevel,
          repetitionLevel + 1,
          false,
          parseValue(node, definitionLevel + 1, repetitionLevel + 1));
    }
    boolean isOptional = node.element().getRepetition_type() == FieldRepetitionType.OPTIONAL;
    return parseValue(node, definitionLevel + (isOptional ? 1 : 0), repetitionLevel);
  }

  /** Parses one value of {@code node}, which is present from {@code definitionLevel}. */
  private ParquetField parseValue(Node node, int definitionLevel, int repetitionLevel) {
    SchemaElement element = node.element();
    if (node.children().isEmpty()) {
      if (!element.isSetType()) {
        throw new MalformedParquetException("group \"" + element.getName() + "\" has no fields");
      }
      return durations.refineLeaf(
          new ParquetField.Primitive(
              leafCount++,
              definitionLevel,
              repetitionLevel,
              conventions.restrictCalendar(PrimitiveTypes.resolveType(element)),
              node.unsupportedFeature()));
    }
    if (!hasEntries(node)) {
      return parseStruct(node, definitionLevel, repetitionLevel, node.isVariant());
    }
    Node entries = node.children().getFirst();
    ParquetField entry =
        isElementWrapper(node, entries)
            ? parseField(entries.children().getFirst(), definitionLevel + 1, repetitionLevel + 1)
            : parseValue(entries, definitionLevel + 1, repetitionLevel + 1);
    // A JSON object has only scalar keys, so any other map is the list of its entries.
    boolean isMap =
        !isList(element)
            && entries.children().size() == 2
            && entries.children().getFirst().children().isEmpty();
    return new ParquetField.Repeated(definitionLevel, repetitionLevel + 1, isMap, entry);
  }

  private ParquetField.Struct parseStruct(
      Node node, int definitionLevel, int repetitionLevel, boolean isVariant) {
    List<ParquetField.Member> members = new ArrayList<>();
    for (Node child : node.children()) {
      if (!child.hasLeaves()) {
        continue;
      }
      SchemaElement element = child.element();
      members.add(
          new ParquetField.Member(
              element.getName(),
              element.isSetField_id() ? element.getField_id() : -1,
              parseField(child, definitionLevel, repetitionLevel)));
    }
    return new ParquetField.Struct(definitionLevel, List.copyOf(members), isVariant);
  }

  /** Returns whether the group {@code node} is a list or a map, whose only child is repeated. */
  private static boolean hasEntries(Node node) {
    return node.children().size() == 1
        && node.children().getFirst().isRepeated()
        && isCollection(node.element());
  }

  /** Applies the format's backward-compatibility rules for two-level and three-level lists. */
  private static boolean isElementWrapper(Node list, Node entries) {
    String name = entries.element().getName();
    return entries.children().size() == 1
        && !entries.children().getFirst().isRepeated()
        && !name.equals("array")
        && !name.equals(list.element().getName() + "_tuple");
  }

  private static boolean isList(SchemaElement element) {
    return element.getConverted_type() == ConvertedType.LIST
        || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
  }

  private static boolean isCollection(SchemaElement element) {
    return isList(element)
        || element.getConverted_type() == ConvertedType.MAP
        || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
        || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
  }
}
