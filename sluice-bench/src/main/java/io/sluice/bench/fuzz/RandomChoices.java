package io.sluice.bench.fuzz;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The random decisions of one query, and what they have implied so far. */
final class RandomChoices {
  private final SplittableRandom random;
  private final SplittableRandom literalRandom;
  private final Grammar grammar;
  private final boolean allowsTies;
  private boolean needsPostgres;
  private boolean hasTies;
  private int aliasCount;

  /** Some seeds repeat an earlier query with other literals, which tests the plan cache. */
  RandomChoices(Grammar grammar, long seed) {
    this.grammar = grammar;
    this.random = new SplittableRandom(seed % 16 >= 14 ? seed - 14 : seed);
    this.literalRandom = new SplittableRandom(~seed);
    this.allowsTies = drawChance(30);
  }

  boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  int drawInteger(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  int drawLiteral(int minimum, int maximum) {
    return literalRandom.nextInt(minimum, maximum + 1);
  }

  <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  String chooseText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  ValueType chooseType() {
    return chooseItem(ValueType.WEIGHTED_TYPES);
  }

  List<ValueType> chooseTypes(int maxCount) {
    return Stream.generate(this::chooseType).limit(drawInteger(1, maxCount)).toList();
  }

  boolean hasTemplates(String symbol) {
    return !grammar.getTemplates(symbol).isEmpty();
  }

  String chooseTemplate(String symbol) {
    String template = chooseItem(grammar.getTemplates(symbol));
    boolean restricted = template.startsWith(Grammar.POSTGRES_PREFIX);
    needsPostgres |= restricted;
    return restricted ? template.substring(Grammar.POSTGRES_PREFIX.length()) : template;
  }

  String createAlias() {
    return "t" + aliasCount++;
  }

  /** Decides whether the next order is partial. A query with one has no external reference. */
  boolean drawTies(int percent) {
    boolean ties = allowsTies && drawChance(percent);
    hasTies |= ties;
    return ties;
  }

  boolean allowsTies() {
    return allowsTies;
  }

  FuzzQuery.Reference getReference() {
    return hasTies
        ? FuzzQuery.Reference.NONE
        : needsPostgres ? FuzzQuery.Reference.POSTGRES : FuzzQuery.Reference.DUCKDB_OR_POSTGRES;
  }
}
