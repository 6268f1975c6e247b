package io.sluice.sql.binder;

import io.sluice.sql.ast.QueryNode.NamedQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a query inherits from the text around it. */
record Environment(
    BindContext context, @Nullable WithItem withItems, @Nullable OuterScope outerScope) {

  /**
   * A WITH query, with the environment of its definition, which links to the earlier ones.
   *
   * @param definitionScope returns what the definition sees: under RECURSIVE, also the later
   *     queries
   * @param recursion the binder of this query while it binds its own definition
   */
  record WithItem(
      NamedQuery definition,
      Environment environment,
      Supplier<Environment> definitionScope,
      @Nullable RecursionBinder recursion) {}

  /** Returns the environment in which {@code recursion} binds {@code definition}. */
  Environment addRecursion(NamedQuery definition, RecursionBinder recursion) {
    return new Environment(
        context, new WithItem(definition, this, () -> this, recursion), outerScope);
  }

  /** Returns the environment of the query that has the WITH clause {@code definitions}. */
  Environment addWithClause(List<NamedQuery> definitions) {
    List<Environment> scopes = new ArrayList<>(List.of(this));
    for (NamedQuery definition : definitions) {
      Environment previous = scopes.getLast();
      Supplier<Environment> scope = definition.recursive() ? scopes::getLast : () -> previous;
      scopes.add(
          new Environment(context, new WithItem(definition, previous, scope, null), outerScope));
    }
    return scopes.getLast();
  }

  Environment withOuterScope(OuterScope scope) {
    return new Environment(context, withItems, scope);
  }

  /** Returns the binder of the innermost WITH RECURSIVE query that is being defined, or null. */
  @Nullable RecursionBinder findRecursion() {
    WithItem item = withItems;
    while (item != null && item.recursion == null) {
      item = item.environment.withItems;
    }
    return item == null ? null : item.recursion;
  }

  @Nullable WithItem findWithItem(String name) {
    WithItem item = withItems;
    while (item != null && !item.definition.name().equals(name)) {
      item = item.environment.withItems;
    }
    return item;
  }
}
