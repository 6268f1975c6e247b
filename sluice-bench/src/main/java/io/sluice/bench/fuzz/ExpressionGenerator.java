package io.sluice.bench.fuzz;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Expands the templates of the grammar over a list of operands. */
final class ExpressionGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(?!\")([^{}]*)}");
  private static final Pattern RANGE = Pattern.compile("(-?\\d+)\\.\\.(-?\\d+)");

  /** Creates subqueries, which may refer to the operands. */
  @FunctionalInterface
  interface SubqueryFactory {
    String createSubquery(ValueType type, boolean scalar);
  }

  private final RandomChoices choices;
  private final List<Operand> operands;
  private final List<String> uniqueKey;
  private final @Nullable SubqueryFactory subqueries;

  /** Creates a generator; {@code uniqueKey} identifies a row, or is empty if nothing does. */
  ExpressionGenerator(
      RandomChoices choices,
      List<Operand> operands,
      List<String> uniqueKey,
      @Nullable SubqueryFactory subqueries) {
    this.choices = choices;
    this.operands = operands;
    this.uniqueKey = uniqueKey;
    this.subqueries = subqueries;
  }

  /** Creates an expression with at most {@code depth} levels of templates. */
  String createExpression(ValueType type, int depth) {
    if (type != ValueType.APPROX
        && (depth <= 0 || type == ValueType.JSON || choices.drawChance(20))) {
      return choices.drawChance(80) ? chooseOperand(type) : expandSection(type, ".literal", 0);
    }
    if (subqueries != null
        && type != ValueType.APPROX
        && choices.drawChance(type == ValueType.BOOL ? 25 : 8)) {
      return expandSection(type, ".subquery", depth - 1);
    }
    return expandSection(type, "", depth - 1);
  }

  /** Creates an expression that reads an operand, as a key must so as not to be an ordinal. */
  Operand createKey() {
    ValueType type = choices.chooseType();
    String key = createExpression(type, choices.drawInteger(0, 1));
    if (operands.stream().anyMatch(operand -> key.contains(operand.sql()))) {
      return new Operand(key, type);
    }
    return choices.chooseItem(operands);
  }

  String createAggregate(ValueType type) {
    boolean collects = type != ValueType.APPROX && choices.drawTies(30);
    return expandSection(type, collects ? ".collection" : ".aggregate", 1);
  }

  String createWindowCall(ValueType type) {
    boolean positional =
        type != ValueType.APPROX
            && (choices.allowsTies() || (!uniqueKey.isEmpty() && choices.drawChance(50)));
    return expandSection(type, positional ? ".sequence" : ".window", choices.drawInteger(0, 1));
  }

  String createWindow() {
    return expandTemplate("{window}", ValueType.INT, 0);
  }

  /** Creates a predicate of the kind that scans use to prune the table {@code alias}. */
  String createScanPredicate(String alias) {
    return expandTemplate(choices.chooseTemplate("scan"), ValueType.BOOL, 0)
        .replace("@", alias + ".");
  }

  /** Expands a template of a section that has no type. */
  String expandSymbol(String symbol) {
    return expandTemplate(choices.chooseTemplate(symbol), choices.chooseType(), 1);
  }

  String createDirection() {
    return expandTemplate(choices.chooseTemplate("direction"), ValueType.INT, 0);
  }

  /** Returns an operand of {@code type}, or else a constant that is not an ordinal. */
  String chooseOperand(ValueType type) {
    List<Operand> candidates = operands.stream().filter(operand -> operand.type() == type).toList();
    if (!candidates.isEmpty()) {
      return choices.chooseItem(candidates).sql();
    }
    return "CAST(%s AS %s)"
        .formatted(
            choices.drawChance(20) ? "NULL" : expandSection(type, ".literal", 0),
            type.getSqlName());
  }

  /** Expands a template of the type's own section, or of the section for all types. */
  private String expandSection(ValueType type, String suffix, int depth) {
    String symbol = type.getSymbol() + suffix;
    boolean hasGeneric =
        type != ValueType.APPROX
            && choices.hasTemplates("T" + suffix)
            && (type != ValueType.BOOL || suffix.isEmpty() || !choices.hasTemplates(symbol));
    boolean generic =
        hasGeneric
            && (!choices.hasTemplates(symbol)
                || choices.drawChance(type == ValueType.BOOL ? 8 : 30));
    return expandTemplate(choices.chooseTemplate(generic ? "T" + suffix : symbol), type, depth);
  }

  private String expandTemplate(String template, ValueType type, int depth) {
    ValueType otherType = choices.chooseType();
    Map<String, String> labelled = new HashMap<>();
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> {
          String name = match.group(1);
          return Matcher.quoteReplacement(
              name.matches("\\w+#\\d")
                  ? labelled.computeIfAbsent(
                      name, _ -> expandPlaceholder(name.split("#")[0], type, otherType, depth))
                  : expandPlaceholder(name, type, otherType, depth));
        });
  }

  private String expandPlaceholder(String name, ValueType type, ValueType otherType, int depth) {
    Matcher range = RANGE.matcher(name);
    if (range.matches()) {
      return Integer.toString(
          choices.drawLiteral(Integer.parseInt(range.group(1)), Integer.parseInt(range.group(2))));
    }
    if (name.isEmpty() || name.contains("|")) {
      return choices.chooseText(name.split("\\|", -1));
    }
    String[] parts = name.split("\\.");
    return switch (parts[0]) {
      case "key" -> createKey().sql();
      case "sequence" ->
          createKey().sql()
              + " "
              + createDirection()
              + (choices.drawTies(uniqueKey.isEmpty() ? 100 : 70)
                  ? ""
                  : ", " + String.join(", ", uniqueKey));

      case "T" -> expandTyped(type, parts, depth);
      case "U" -> expandTyped(otherType, parts, depth);
      default ->
          ValueType.findBySymbol(parts[0]) instanceof ValueType named
              ? expandTyped(named, parts, depth)
              : expandTemplate(choices.chooseTemplate(name), type, depth);
    };
  }

  private String expandTyped(ValueType type, String[] parts, int depth) {
    return switch (parts.length == 1 ? "" : parts[1]) {
      case "" -> createExpression(type, depth);
      case "column" -> chooseOperand(type);
      case "literal" -> expandSection(type, ".literal", 0);
      default -> Objects.requireNonNull(subqueries).createSubquery(type, parts[1].equals("scalar"));
    };
  }
}
