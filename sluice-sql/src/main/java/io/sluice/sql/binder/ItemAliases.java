package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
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

  /** Returns the item that {@code name} denotes, or null if it denotes none here. */
  @Nullable Expression findItem(ExpressionBinder binder, ColumnName name) {
    SelectList list = visibleList;
    if (list == null
        || name.parts().size() > 1
        || binder.getBlock().scope().findField(null, name.parts().getFirst(), false) != null
        || !list.getNames().contains(name.parts().getFirst())) {
      return null;
    }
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
