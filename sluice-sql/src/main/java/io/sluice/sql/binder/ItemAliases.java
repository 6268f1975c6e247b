package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The names of the select list, which a QUALIFY clause may use where no input column has them. */
final class ItemAliases {
  private @Nullable SelectList visibleList;

  /** Binds {@code condition}, which belongs to the block of {@code list}. */
  Expression bindQualify(QueryBlock block, SelectList list, ExpressionNode condition) {
    visibleList = list;
    Expression result = block.createBinder(Clause.SELECT).bindCondition(condition, "QUALIFY");
    visibleList = null;
    if (!block.windowCalls().hasCalls()) {
      throw BindErrors.createError(
          SqlState.WINDOWING_ERROR,
          condition.position(),
          "QUALIFY needs a window function in itself or in the select list");
    }
    if (block.setReturningCalls().readsPendingCall(result)) {
      throw BindErrors.createUnsupported(
          "a set-returning function in QUALIFY", condition.position());
    }
    return result;
  }

  /** Returns whether an item has {@code name} and the current clause may use it. */
  boolean hasItem(String name) {
    return visibleList != null && visibleList.hasItem(name);
  }

  /** Binds a name that {@link #hasItem} accepts. */
  Expression bindItem(ExpressionBinder binder, String itemName, int position) {
    SelectList list = Objects.requireNonNull(visibleList);
    ColumnName name = new ColumnName(List.of(itemName), position);
    Expression item = list.bindKey(name, Clause.SELECT, "QUALIFY");
    if (Expressions.isVolatile(item)) {
      throw BindErrors.createUnsupported(
          "the name of a volatile select list item in QUALIFY", name.position());
    }
    if (binder.getClause() == Clause.SELECT) {
      return item;
    }
    // Within a window or an aggregate, the item must obey that clause's rules.
    visibleList = null;
    Expression operand = binder.bindExpression(list.resolveAlias(name));
    visibleList = list;
    return operand;
  }
}
