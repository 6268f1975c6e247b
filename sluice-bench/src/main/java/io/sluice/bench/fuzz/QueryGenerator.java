package io.sluice.bench.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates one query: joins, grouping, windows, set operations and subqueries, nested at random.
 */
final class QueryGenerator {
  /** Bounds the estimated rows of any join, and the work of a correlated subquery. */
  private static final long MAX_ROW_COUNT = 100_000;

  /** SQL text with the columns that it provides. */
  private record Relation(
      String sql, List<Operand> columns, List<String> uniqueKey, long rowCount) {}

  private final RandomChoices choices;
  private final List<Relation> commonTables = new ArrayList<>();

  private QueryGenerator(RandomChoices choices) {
    this.choices = choices;
  }

  static FuzzQuery generateQuery(Grammar grammar, long seed) {
    return new QueryGenerator(new RandomChoices(grammar, seed)).createStatement();
  }

  /** Generates a statement of which PostgreSQL defines the text of each value, or the error. */
  static FuzzQuery generateExactStatement(Grammar grammar, long seed) {
    ExpressionGenerator templates =
        new ExpressionGenerator(
            new RandomChoices(grammar, seed), FuzzData.COLUMNS, List.of("id"), null);
    return new FuzzQuery(
        templates.expandSymbol("exact_statement"),
        List.of(),
        false,
        FuzzQuery.Reference.POSTGRES_WITH_ERRORS,
        "UTC");
  }

  private FuzzQuery createStatement() {
    ExpressionGenerator templates =
        new ExpressionGenerator(choices, FuzzData.COLUMNS, List.of("id"), null);
    String timeZone = templates.expandSymbol("session_zone");
    if (!choices.allowsTies() && choices.hasTemplates("statement") && choices.drawChance(45)) {
      return new FuzzQuery(
          templates.expandSymbol("statement"), List.of(), false, choices.getReference(), timeZone);
    }
    StringJoiner definitions = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    while (commonTables.size() < 2 && choices.drawChance(12)) {
      Relation query = createQuery(choices.chooseTypes(4), 0, List.of(), MAX_ROW_COUNT);
      String name = "common" + commonTables.size();
      definitions.add(name + " AS (" + query.sql() + ")");
      commonTables.add(new Relation(name, query.columns(), List.of(), query.rowCount()));
    }
    List<ValueType> types = new ArrayList<>(choices.chooseTypes(4));
    boolean approximate = choices.drawChance(15);
    if (approximate) {
      types.add(ValueType.APPROX);
    }
    Relation query = createQuery(types, choices.drawInteger(0, 2), List.of(), MAX_ROW_COUNT);
    boolean ordered = choices.drawChance(40) && !query.sql().startsWith("(");
    String suffix =
        ordered
            ? createOrder(types) + (!approximate && choices.drawChance(50) ? createLimit() : "")
            : "";
    return new FuzzQuery(
        definitions + query.sql() + suffix, types, ordered, choices.getReference(), timeZone);
  }

  /**
   * Creates a query whose columns c0, c1, ... have {@code types}. It may refer to {@code outer}.
   */
  private Relation createQuery(
      List<ValueType> types, int depth, List<Operand> outer, long maxRowCount) {
    boolean exact = !types.contains(ValueType.APPROX);
    if (exact && depth > 0 && choices.drawChance(15)) {
      Relation left = createQuery(types, depth - 1, outer, maxRowCount);
      Relation right = createQuery(types, depth - 1, outer, maxRowCount);
      String operator =
          choices.chooseText("UNION", "UNION", "INTERSECT", "EXCEPT")
              + choices.chooseText("", " ALL");
      return createResult(
          "SELECT * FROM ((%s) %s (%s)) %s"
              .formatted(left.sql(), operator, right.sql(), choices.createAlias()),
          types,
          left.rowCount() + right.rowCount());
    }
    Relation query = createSelect(types, depth, outer, maxRowCount, false);
    if (exact
        && !query.sql().startsWith("(")
        && choices.drawChance(choices.allowsTies() ? 20 : 8)) {
      return createResult(
          "(" + query.sql() + createPartialOrder(types) + createLimit() + ")",
          types,
          Math.min(query.rowCount(), 50));
    }
    return query;
  }

  private Relation createSelect(
      List<ValueType> types, int depth, List<Operand> outer, long maxRowCount, boolean scalar) {
    Relation from = createFrom(depth, maxRowCount);
    ExpressionGenerator local =
        new ExpressionGenerator(choices, from.columns(), from.uniqueKey(), null);
    List<Operand> visible =
        choices.drawChance(25) ? concatenateLists(from.columns(), outer) : from.columns();
    ExpressionGenerator nesting = createNestingGenerator(from, visible, depth, maxRowCount);
    String clauses = " FROM " + from.sql() + createWhere(from, nesting, outer);
    if (scalar || choices.drawChance(35)) {
      return createAggregation(types, from, local, clauses, scalar);
    }
    boolean exact = !types.contains(ValueType.APPROX);
    boolean windows = choices.drawChance(choices.allowsTies() ? 45 : 20);
    List<String> items = new ArrayList<>();
    String namedWindow =
        windows && types.getFirst() == ValueType.BIG ? " WINDOW w AS " + local.createWindow() : "";
    for (ValueType type : types) {
      items.add(
          items.isEmpty() && !namedWindow.isEmpty()
              ? "count(*) OVER w"
              : windows && choices.drawChance(60)
                  ? local.createWindowCall(type)
                  : nesting.createExpression(type, choices.drawInteger(0, 2)));
    }
    if (exact && !windows && choices.drawChance(choices.allowsTies() ? 50 : 5)) {
      String key = choices.chooseItem(from.columns()).sql();
      String order =
          choices.drawTies(40)
              ? choices.chooseText("", " ORDER BY " + key)
              : createPartialOrder(types).replace("ORDER BY", "ORDER BY " + key + ",");
      return createResult(
          "(SELECT DISTINCT ON (%s) %s%s%s)".formatted(key, nameItems(items), clauses, order),
          types,
          from.rowCount());
    }
    return createResult(
        (exact && choices.drawChance(15) ? "SELECT DISTINCT " : "SELECT ")
            + nameItems(items)
            + clauses
            + namedWindow,
        types,
        from.rowCount());
  }

  private ExpressionGenerator createNestingGenerator(
      Relation from, List<Operand> visible, int depth, long maxRowCount) {
    return new ExpressionGenerator(
        choices,
        visible,
        from.uniqueKey(),
        depth == 0
            ? null
            : (type, scalar) -> {
              boolean correlated = choices.drawChance(60);
              List<Operand> outer = correlated ? visible : List.of();
              long innerRowCount = 10 * maxRowCount / Math.max(10, from.rowCount());
              if (!scalar) {
                return createQuery(List.of(type), depth - 1, outer, innerRowCount).sql();
              }
              boolean aggregates = choices.drawChance(70);
              String query =
                  createSelect(List.of(type), depth - 1, outer, innerRowCount, aggregates).sql();
              return aggregates
                  ? query
                  : "SELECT c0 FROM ("
                      + query
                      + ") "
                      + choices.createAlias()
                      + createOrder(List.of(type))
                      + " LIMIT 1";
            });
  }

  private Relation createAggregation(
      List<ValueType> types,
      Relation from,
      ExpressionGenerator input,
      String clauses,
      boolean scalar) {
    List<Operand> keys =
        Stream.generate(input::createKey)
            .limit(scalar ? 0 : choices.drawInteger(0, 3))
            .distinct()
            .toList();
    List<Operand> operands = new ArrayList<>(keys);
    List<String> keyTexts = keys.stream().map(Operand::sql).toList();
    String grouping = keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keyTexts);
    boolean hasSets = !keys.isEmpty() && choices.drawChance(15);
    if (hasSets) {
      String form =
          choices.chooseText("ROLLUP (%1$s)", "CUBE (%1$s)", "GROUPING SETS ((%1$s), (%2$s), ())");
      grouping =
          " GROUP BY "
              + form.replace("%1$s", String.join(", ", keyTexts))
                  .replace("%2$s", keyTexts.getLast());
      operands.add(
          new Operand("CAST(grouping(" + keyTexts.getFirst() + ") AS integer)", ValueType.INT));
    }
    for (ValueType type : types) {
      if (type != ValueType.APPROX) {
        operands.add(new Operand(input.createAggregate(type), type));
      }
    }
    ExpressionGenerator grouped =
        new ExpressionGenerator(choices, operands, hasSets ? List.of() : keyTexts, null);
    List<String> items = new ArrayList<>();
    for (ValueType type : types) {
      if (type == ValueType.APPROX) {
        items.add(input.createAggregate(type));
      } else if (keys.isEmpty() && items.isEmpty()) {
        items.add(operands.getFirst().sql());
      } else {
        items.add(
            choices.drawChance(8)
                ? grouped.createWindowCall(type)
                : choices.drawChance(75)
                    ? grouped.chooseOperand(type)
                    : grouped.createExpression(type, 1));
      }
    }
    String having =
        choices.drawChance(20) ? " HAVING " + grouped.createExpression(ValueType.BOOL, 1) : "";
    return createResult(
        "SELECT " + nameItems(items) + clauses + grouping + having,
        types,
        keys.isEmpty() ? 1 : from.rowCount());
  }

  private String createWhere(Relation from, ExpressionGenerator generator, List<Operand> outer) {
    StringJoiner conditions = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    if (!outer.isEmpty()) {
      conditions.add(createLink(from.columns(), outer, choices.drawChance(75)));
    }
    for (String key : from.uniqueKey()) {
      while (choices.drawChance(25)) {
        conditions.add(generator.createScanPredicate(key.substring(0, key.indexOf('.'))));
      }
    }
    if (from.sql().contains(" CROSS JOIN ")) {
      conditions.add(createLink(from.columns(), from.columns(), true));
    }
    while (choices.drawChance(35)) {
      conditions.add(generator.createExpression(ValueType.BOOL, choices.drawInteger(1, 2)));
    }
    return conditions.toString();
  }

  /** Creates a condition on two relations. */
  private String createLink(List<Operand> left, List<Operand> right, boolean equality) {
    if (!equality && choices.drawChance(40)) {
      return new ExpressionGenerator(choices, concatenateLists(left, right), List.of(), null)
          .createExpression(ValueType.BOOL, 2);
    }
    List<ValueType> shared =
        ValueType.WEIGHTED_TYPES.stream()
            .filter(type -> hasType(left, type) && hasType(right, type))
            .toList();
    ValueType type = shared.isEmpty() ? ValueType.INT : choices.chooseItem(shared);
    String operator =
        equality
            ? choices.chooseText("=", "=", "=", "=", "IS NOT DISTINCT FROM")
            : choices.chooseText("<", ">=", "<>");
    return "(%s %s %s)".formatted(createSide(left, type), operator, createSide(right, type));
  }

  private String createSide(List<Operand> columns, ValueType type) {
    ExpressionGenerator generator = new ExpressionGenerator(choices, columns, List.of(), null);
    return choices.drawChance(85)
        ? generator.chooseOperand(type)
        : generator.createExpression(type, 1);
  }

  private Relation createFrom(int depth, long maxRowCount) {
    Relation left = createSource(depth, maxRowCount);
    for (int joinCount = 0; joinCount < 3 && choices.drawChance(35); joinCount++) {
      boolean equality = choices.drawChance(80);
      long selectivity = equality ? 8 : 2;
      long allowedRowCount = maxRowCount * selectivity / Math.max(left.rowCount(), 1) / 4;
      boolean lateral = depth > 0 && choices.drawChance(10);
      Relation right =
          lateral ? createLateral(left, allowedRowCount) : createSource(depth, allowedRowCount);
      List<Operand> columns = concatenateLists(left.columns(), right.columns());
      String type =
          lateral
              ? choices.chooseText("JOIN", "LEFT JOIN")
              : choices.chooseText(
                  "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
      String condition = lateral ? "true" : createLink(left.columns(), right.columns(), equality);
      if (!left.uniqueKey().isEmpty() && !right.uniqueKey().isEmpty() && choices.drawChance(35)) {
        String column = choices.chooseText(".id", ".tenant_id", ".tenant_id");
        String keys =
            (choices.chooseItem(left.uniqueKey()) + " = " + right.uniqueKey().getFirst())
                .replace(".id", column);
        condition = column.equals(".id") ? keys : keys + " AND " + condition;
      }
      while (!lateral && choices.drawChance(30)) {
        condition += " AND " + createLink(left.columns(), right.columns(), choices.drawChance(40));
      }
      if (type.equals("FULL JOIN")) {
        condition += createTrueEquality(left, right);
      }
      boolean joinsTwoTables =
          joinCount == 0 && !left.uniqueKey().isEmpty() && !right.uniqueKey().isEmpty();
      String clause =
          joinsTwoTables && equality && choices.drawChance(10)
              ? "USING (%s)".formatted(choices.chooseText("id", "tenant_id, name", "\"amount\""))
              : "ON " + condition;
      left =
          new Relation(
              !lateral && !equality && choices.drawChance(25)
                  ? left.sql() + " CROSS JOIN " + right.sql()
                  : String.join(" ", left.sql(), type, right.sql(), clause),
              columns,
              left.uniqueKey().isEmpty() || right.uniqueKey().isEmpty()
                  ? List.of()
                  : concatenateLists(left.uniqueKey(), right.uniqueKey()),
              left.rowCount() * right.rowCount() / selectivity
                  + left.rowCount()
                  + right.rowCount());
    }
    return left;
  }

  /**
   * PostgreSQL runs a FULL JOIN only on a hashable equality, so it alone gets one that always
   * holds.
   */
  private static String createTrueEquality(Relation left, Relation right) {
    return " %sAND num_nulls(%s) / 2 = num_nulls(%s) / 2%s"
        .formatted(
            FuzzQuery.POSTGRES_START,
            left.columns().getFirst().sql(),
            right.columns().getFirst().sql(),
            FuzzQuery.POSTGRES_END);
  }

  private Relation createLateral(Relation left, long maxRowCount) {
    ExpressionGenerator generator =
        new ExpressionGenerator(choices, left.columns(), List.of(), null);
    String alias = choices.createAlias();
    if (choices.drawChance(50)) {
      Relation query = createQuery(choices.chooseTypes(3), 0, left.columns(), maxRowCount / 8);
      return aliasRelation("LATERAL (" + query.sql() + ")", query, alias);
    }
    ValueType type = choices.chooseType();
    String call =
        type == ValueType.INT
            ? "generate_series(1, %s %% 4)".formatted(generator.chooseOperand(type))
            : type == ValueType.TS
                ? "generate_series(%1$s, %1$s + INTERVAL '2 days', INTERVAL '20 hours')"
                    .formatted(generator.chooseOperand(type))
                : "unnest(ARRAY[%s, %s])"
                    .formatted(generator.chooseOperand(type), generator.createExpression(type, 1));
    String column = type == ValueType.INT ? "CAST(" + alias + ".c0 AS integer)" : alias + ".c0";
    return new Relation(
        "LATERAL %s %s (c0)".formatted(call, alias),
        List.of(new Operand(column, type)),
        List.of(),
        16);
  }

  private Relation createSource(int depth, long maxRowCount) {
    String alias = choices.createAlias();
    List<Relation> candidates =
        commonTables.stream().filter(table -> table.rowCount() <= maxRowCount).toList();
    if (!candidates.isEmpty() && choices.drawChance(50)) {
      Relation table = choices.chooseItem(candidates);
      return aliasRelation(table.sql(), table, alias);
    }
    if (depth > 0 && choices.drawChance(30)) {
      Relation query = createQuery(choices.chooseTypes(5), depth - 1, List.of(), maxRowCount);
      return aliasRelation("(" + query.sql() + ")", query, alias);
    }
    if (maxRowCount < 12 || choices.drawChance(4)) {
      return createValues(alias);
    }
    List<FuzzData.Table> tables =
        FuzzData.TABLES.stream()
            .filter(table ->
                table.rowCount() <= maxRowCount && (table.rowCount() > 0 || choices.drawChance(10)))
            .toList();
    FuzzData.Table table = choices.chooseItem(tables);
    Relation scan =
        aliasRelation(
            table.name(), new Relation("", FuzzData.COLUMNS, List.of(), table.rowCount()), alias);
    return new Relation(
        scan.sql(), scan.columns(), List.of(scan.columns().getFirst().sql()), scan.rowCount());
  }

  private Relation createValues(String alias) {
    ExpressionGenerator constants = new ExpressionGenerator(choices, List.of(), List.of(), null);
    Relation result = createResult("", choices.chooseTypes(3), choices.drawInteger(1, 3));
    String rows =
        Stream.generate(() ->
                result.columns().stream()
                    .map(column -> constants.chooseOperand(column.type()))
                    .collect(Collectors.joining(", ", "(", ")")))
            .limit(result.rowCount())
            .collect(Collectors.joining(", "));
    String names = result.columns().stream().map(Operand::sql).collect(Collectors.joining(", "));
    return aliasRelation(
        "(SELECT * FROM (VALUES %s) v (%s))".formatted(rows, names), result, alias);
  }

  /** Orders by every exact column, so that only equal rows tie. */
  private String createOrder(List<ValueType> types) {
    ExpressionGenerator generator = new ExpressionGenerator(choices, List.of(), List.of(), null);
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      if (types.get(index) != ValueType.APPROX) {
        keys.add(
            choices.drawInteger(0, keys.size()),
            choices.chooseText("c" + index, Integer.toString(index + 1))
                + " "
                + generator.createDirection());
      }
    }
    return " ORDER BY " + String.join(", ", keys);
  }

  /** Orders by the first column only if the query may have ties. */
  private String createPartialOrder(List<ValueType> types) {
    return createOrder(choices.drawTies(70) ? types.subList(0, 1) : types);
  }

  private String createLimit() {
    return " LIMIT "
        + choices
            .chooseText("%s", "%s", "%s", "(SELECT %s)")
            .replace("%s", Integer.toString(choices.drawLiteral(0, 50)))
        + (choices.drawChance(30) ? " OFFSET " + choices.drawLiteral(0, 20) : "");
  }

  private static Relation createResult(String sql, List<ValueType> types, long rowCount) {
    return new Relation(
        sql,
        IntStream.range(0, types.size())
            .mapToObj(index -> new Operand("c" + index, types.get(index)))
            .toList(),
        List.of(),
        rowCount);
  }

  private static Relation aliasRelation(String sql, Relation source, String alias) {
    List<Operand> columns =
        source.columns().stream()
            .map(column -> new Operand(alias + "." + column.sql(), column.type()))
            .toList();
    return new Relation(sql + " " + alias, columns, List.of(), source.rowCount());
  }

  private static String nameItems(List<String> items) {
    return IntStream.range(0, items.size())
        .mapToObj(index -> items.get(index) + " AS c" + index)
        .collect(Collectors.joining(", "));
  }

  private static boolean hasType(List<Operand> columns, ValueType type) {
    return columns.stream().anyMatch(column -> column.type() == type);
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
