package io.sluice.sql.optimizer;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.JsonTree;
import io.sluice.function.json.JsonExtraction;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns constant paths into structs, maps and JSON documents into derived columns of the scan. */
final class PathPushdown {
  private static final int MAX_PATH_LENGTH = 256;
  private static final int MAX_KEY_COUNT = 8;
  private static final Set<String> MEMBER_OPERATORS =
      Set.of("->", "->>", JsonExtraction.STORED_TEXT, JsonExtraction.STORED_DOCUMENT);

  /** The extractions whose keys may also be the indexes of arrays. */
  private static final Set<String> PATH_FUNCTIONS =
      Set.of(
          "#>",
          "#>>",
          "subscript",
          "json_extract_path",
          "json_extract_path_text",
          "jsonb_extract_path",
          "jsonb_extract_path_text");

  /** The functions that ignore the values of the object in their first argument. */
  private static final Set<String> KEY_FUNCTIONS =
      Set.of("json_object_keys", "jsonb_object_keys", "?", "?|", "?&");

  private static final Expression JSON_NULL = new Constant(Value.fromText("null"), DataType.JSON);
  private static final Expression EMPTY_PATH =
      new Constant(
          ArrayCodec.encodeArray(DataType.TEXT, List.of()), DataType.createArray(DataType.TEXT));

  private final Function<Expression, @Nullable Value> constantReader;
  private final BiPredicate<String, Column> admission;
  private final ColumnAllocator allocator;
  private final Map<ColumnReference, ScanColumn> sources;

  /** For each column that is the cast of another to jsonb, that other column. */
  private final Map<ColumnReference, ColumnReference> jsonbOrigins = new HashMap<>();

  private final Map<ColumnReference, Map<Column, ColumnReference>> derivedByBase = new HashMap<>();

  /** The value at {@code keys} in the scanned column {@code base}. */
  private record Part(ColumnReference base, ScanColumn source, List<String> keys) {
    Part appendKeys(List<String> added) {
      return new Part(base, source, Plans.concatenateLists(keys, added));
    }

    /** Returns whether the keys are struct members. The schema bounds the number of such paths. */
    boolean isStructMember() {
      NestedType type = source.column().nestedType();
      for (String key : keys) {
        type = type == null ? null : type.fields().get(key);
      }
      return type != null;
    }

    /** Returns the type that the files declare for the value, if it is a scalar other than JSON. */
    @Nullable DataType findScalarType() {
      NestedType type = source.column().nestedType();
      for (String key : keys) {
        type =
            type == null ? null : type.keyType() != null ? type.element() : type.fields().get(key);
      }
      return type == null || type.type().kind() == TypeKind.ARRAY || isJson(type.type())
          ? null
          : type.type();
    }
  }

  /**
   * @param constantReader returns the value of a constant, for which alone the plan is then valid,
   *     or else null
   * @param admission decides whether a table may get a derived column other than a struct member
   */
  PathPushdown(
      LogicalPlan plan,
      Function<Expression, @Nullable Value> constantReader,
      BiPredicate<String, Column> admission,
      ColumnAllocator allocator) {
    this.constantReader = constantReader;
    this.admission = admission;
    this.allocator = allocator;
    this.sources = ScanColumn.collectColumns(plan);
    Plans.visitNodes(
        plan,
        node -> {
          if (node instanceof LogicalPlan.Project project) {
            project
                .assignments()
                .forEach(assignment -> recordJsonbOrigin(assignment, project.input()));
          }
        });
    // A derived column would not pass an aggregation of which its base is a key.
    Plans.visitNodes(
        plan,
        node -> {
          if (node instanceof Aggregate aggregate) {
            aggregate.keys().forEach(sources::remove);
            aggregate.keys().forEach(jsonbOrigins::remove);
          }
        });
  }

  /**
   * The origin must be a column of {@code input}. An outer join can replace the cast of an outer
   * reference with NULL and keep its origin.
   */
  private void recordJsonbOrigin(Assignment<Expression> assignment, LogicalPlan input) {
    if (assignment.value() instanceof Call cast
        && cast.name().equals(FunctionNames.CAST)
        && cast.type().equals(DataType.JSONB)
        && cast.getArgument(0) instanceof ColumnReference origin
        && input.getOutputs().contains(origin)) {
      jsonbOrigins.put(assignment.column(), origin);
    }
  }

  LogicalPlan pushPaths(LogicalPlan plan) {
    LogicalPlan rewritten =
        PlanRewriter.mapAllExpressions(
            pushKeyListings(pushContainment(plan)), this::rewriteExpression);
    return derivedByBase.isEmpty() ? plan : extendScans(rewritten);
  }

  /** In a filter, NULL equals FALSE, so a test of containment can read single members. */
  private LogicalPlan pushContainment(LogicalPlan plan) {
    LogicalPlan node = PlanRewriter.mapInputs(plan, this::pushContainment);
    return node instanceof LogicalPlan.Filter(LogicalPlan input, Expression predicate)
        ? Plans.addFilter(
            input,
            Expressions.splitConjuncts(predicate).stream().map(this::splitContainment).toList())
        : node;
  }

  /** Turns {@code document @> object}, whose members are scalars, into one equality for each. */
  private Expression splitContainment(Expression test) {
    if (!(test instanceof Call call
        && call.name().equals("@>")
        && call.getArgument(1).type().equals(DataType.JSONB)
        && matchDocument(call.getArgument(0)) instanceof Part document
        && constantReader.apply(call.getArgument(1)) instanceof Value.Bytes pattern
        && JsonTree.parseJson(pattern.toText()) instanceof Map<?, ?> members
        && !members.isEmpty()
        && members.size() <= MAX_KEY_COUNT
        && members.values().stream()
            .noneMatch(value -> value instanceof Map || value instanceof List))) {
      return test;
    }
    List<Expression> equalities = new ArrayList<>();
    for (Map.Entry<?, ?> member : members.entrySet()) {
      Expression json =
          deriveColumn(
              document.appendKeys(List.of(member.getKey().toString())), DataType.TEXT, false);
      if (json == null) {
        return test;
      }
      equalities.add(
          Expressions.createPredicate(
              FunctionNames.EQUAL,
              Expressions.createCall(FunctionNames.CAST, DataType.JSONB, json),
              new Constant(
                  Value.fromText(JsonTree.formatJsonb(member.getValue())), DataType.JSONB)));
    }
    return Expressions.combineConjuncts(equalities);
  }

  private LogicalPlan extendScans(LogicalPlan plan) {
    if (!(plan instanceof Scan scan)) {
      return PlanRewriter.mapInputs(plan, this::extendScans);
    }
    Map<Column, ColumnReference> added = new LinkedHashMap<>();
    scan.outputs().forEach(base -> added.putAll(derivedByBase.getOrDefault(base, Map.of())));
    return new Scan(
        scan.tableName(),
        Plans.concatenateLists(scan.columns(), added.keySet()),
        Plans.concatenateLists(scan.outputs(), added.values()));
  }

  private Expression rewriteExpression(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    Expression pushed = pushCall(call);
    return pushed != null
        ? pushed
        : new Call(
            call.name(),
            pushKeyFunction(call).arguments().stream().map(this::rewriteExpression).toList(),
            call.type());
  }

  private @Nullable Expression pushCall(Call call) {
    boolean isCast = call.name().equals(FunctionNames.CAST);
    Expression extraction = isCast ? call.getArgument(0) : call;
    Part part = matchExtraction(extraction);
    if (part == null) {
      return null;
    }
    if (Expressions.isCall(extraction, JsonExtraction.STORED_DOCUMENT)) {
      return isCast ? null : deriveColumn(part, call.type(), true);
    }
    boolean isText = extraction.type().equals(DataType.TEXT);
    // A typed column skips the cast to jsonb, which rewrites numbers, arrays and objects.
    if (isText && !readsJsonb(extraction) && call.type().equals(part.findScalarType())) {
      return deriveColumn(part, call.type(), true);
    }
    Expression json = isCast ? null : deriveColumn(part, DataType.TEXT, false);
    if (json == null) {
      return null;
    }
    // These calls raise the error of an invalid document, for the rows that reach them.
    if (call.getArgument(0).type().equals(DataType.JSONB)) {
      json = Expressions.createCall(FunctionNames.CAST, DataType.JSONB, json);
    }
    return Expressions.createCall(isText ? "#>>" : "#>", call.type(), json, EMPTY_PATH);
  }

  static boolean isExtraction(Call call) {
    return MEMBER_OPERATORS.contains(call.name()) || PATH_FUNCTIONS.contains(call.name());
  }

  static boolean readsOnlyKeys(Call call) {
    return KEY_FUNCTIONS.contains(call.name());
  }

  private LogicalPlan pushKeyListings(LogicalPlan plan) {
    LogicalPlan node = PlanRewriter.mapInputs(plan, this::pushKeyListings);
    return node instanceof LogicalPlan.TableFunction function
        ? new LogicalPlan.TableFunction(
            function.input(),
            function.calls().stream()
                .map(call -> new Assignment<>(call.column(), pushKeyFunction(call.value())))
                .toList(),
            function.ordinality())
        : node;
  }

  /**
   * Returns {@code call} on a derived column with only the keys of its document, or else unchanged.
   */
  private Call pushKeyFunction(Call call) {
    // Unlike an extraction, these functions tell JSON's null from NULL.
    if (!readsOnlyKeys(call)
        || selectsNullablePart(call.getArgument(0))
        || !(matchDocument(call.getArgument(0)) instanceof Part document
            && deriveColumn(
                    document.appendKeys(List.of(ColumnPath.ONLY_KEYS)), DataType.TEXT, false)
                instanceof Expression keys)) {
      return call;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, Expressions.convertType(keys, call.getArgument(0).type()));
    return new Call(call.name(), arguments, call.type());
  }

  /**
   * Returns whether {@code document} is a part of a struct, whose NULL is stored as JSON's null.
   */
  private static boolean selectsNullablePart(Expression document) {
    return document instanceof Call call
        && (call.name().equals(FunctionNames.CAST)
            ? selectsNullablePart(call.getArgument(0))
            : call.name().equals("nullif") || call.name().equals(JsonExtraction.STORED_DOCUMENT));
  }

  private static boolean readsJsonb(Expression extraction) {
    return extraction instanceof Call call && call.getArgument(0).type().equals(DataType.JSONB);
  }

  private @Nullable Part matchExtraction(Expression expression) {
    if (!(expression instanceof Call call) || !isExtraction(call)) {
      return null;
    }
    boolean mayIndexArrays = PATH_FUNCTIONS.contains(call.name());
    Part document = matchDocument(call.getArgument(0));
    List<String> keys = document == null ? List.of() : readKeys(call);
    // A derived column follows only the last member with a repeated key, but a json path all of
    // them.
    return document == null
            || keys.isEmpty()
            || (keys.size() > 1 && !readsJsonb(call))
            || (mayIndexArrays
                && keys.stream().anyMatch(key -> key.chars().noneMatch(Character::isLetter)))
        ? null
        : document.appendKeys(keys);
  }

  private @Nullable Part matchDocument(Expression document) {
    return switch (document) {
      case ColumnReference column
          when column.type().kind() != TypeKind.ARRAY
              && sources.get(column) instanceof ScanColumn source ->
          new Part(column, source, List.of());
      case ColumnReference column when jsonbOrigins.get(column) instanceof ColumnReference origin ->
          matchDocument(origin);
      case Call cast
          when cast.name().equals(FunctionNames.CAST)
              && cast.type().equals(DataType.JSONB)
              && Expressions.isCall(cast.getArgument(0), JsonExtraction.STORED_DOCUMENT) ->
          matchExtraction(cast.getArgument(0));
      // A derived column has the stored text, which a cast from jsonb does not restore.
      case Call cast when cast.name().equals(FunctionNames.CAST) ->
          isJson(cast.type())
                  && cast.getArgument(0) instanceof ColumnReference column
                  && !jsonbOrigins.containsKey(column)
              ? matchDocument(column)
              : null;
      case Call call when call.name().equals("nullif") && call.getArgument(1).equals(JSON_NULL) ->
          matchDocument(call.getArgument(0));
      default -> isJson(document.type()) ? matchExtraction(document) : null;
    };
  }

  /**
   * Returns the keys that follow the document in {@code call}, or none unless all are constant
   * strings.
   */
  private List<String> readKeys(Call call) {
    List<Value> keys = new ArrayList<>();
    for (Expression argument : call.arguments().subList(1, call.arguments().size())) {
      Value value = argument.type().isInteger() ? null : constantReader.apply(argument);
      if (value == null || value.isNull()) {
        return List.of();
      }
      keys.addAll(
          argument.type().kind() == TypeKind.ARRAY
              ? ArrayCodec.decodeArray(DataType.TEXT, value)
              : List.of(value));
    }
    return keys.stream().anyMatch(Value::isNull)
        ? List.of()
        : keys.stream().map(Value::toText).toList();
  }

  private @Nullable ColumnReference deriveColumn(Part part, DataType type, boolean isTyped) {
    Column base = part.source().column().findBaseColumn();
    String name =
        base.name()
            + part.keys().stream()
                .map(key ->
                    key.equals(ColumnPath.ONLY_KEYS)
                        ? ".keys()"
                        : (isTyped ? "['%s']" : "->'%s'").formatted(key.replace("'", "''")))
                .collect(Collectors.joining());
    Column column =
        Column.createDerived(
            name, type, new ColumnPath(new Column(base.name(), base.type()), part.keys(), isTyped));
    if (name.length() > MAX_PATH_LENGTH
        || part.keys().size() > MAX_KEY_COUNT
        || part.source().hasSibling(name)
        || !(part.isStructMember() || admission.test(part.source().scan().tableName(), column))) {
      return null;
    }
    return derivedByBase
        .computeIfAbsent(part.base(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(column, _ -> allocator.allocateColumn(type));
  }

  private static boolean isJson(DataType type) {
    return type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
  }
}
