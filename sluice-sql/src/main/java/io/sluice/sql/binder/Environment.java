package io.sluice.sql.binder;

import io.sluice.sql.ast.QueryNode.NamedQuery;
import org.jspecify.annotations.Nullable;

/** What a query inherits from the text around it. */
record Environment(
    BindContext context, @Nullable WithItem withItems, @Nullable OuterScope outerScope) {

  /**
   * A WITH query, with the environment of its definition, which links to the earlier ones.
   *
   * @param recursion the binder of this query while it binds its own definition
   */
  record WithItem(
      NamedQuery definition, Environment environment, @Nullable RecursionBinder recursion) {}

  Environment addWithItem(NamedQuery definition, @Nullable RecursionBinder recursion) {
    return new Environment(context, new WithItem(definition, this, recursion), outerScope);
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
