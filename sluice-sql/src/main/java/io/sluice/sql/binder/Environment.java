package io.sluice.sql.binder;

import io.sluice.sql.ast.QueryNode.NamedQuery;
import org.jspecify.annotations.Nullable;

/** What a query inherits from the text around it. */
record Environment(
    BindContext context, @Nullable WithItem withItems, @Nullable OuterScope outerScope) {

  /**
   * A WITH query, with the environment of its definition, which links to the earlier ones.
   *
   * @param beingDefined whether a reference would be recursive
   */
  record WithItem(NamedQuery definition, Environment environment, boolean beingDefined) {}

  Environment addWithItem(NamedQuery definition, boolean beingDefined) {
    return new Environment(context, new WithItem(definition, this, beingDefined), outerScope);
  }

  Environment withOuterScope(OuterScope scope) {
    return new Environment(context, withItems, scope);
  }

  @Nullable WithItem findWithItem(String name) {
    WithItem item = withItems;
    while (item != null && !item.definition.name().equals(name)) {
      item = item.environment.withItems;
    }
    return item;
  }
}
