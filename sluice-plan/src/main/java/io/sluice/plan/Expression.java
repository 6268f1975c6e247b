package io.sluice.plan;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression in which every conversion is an explicit cast. */
public sealed interface Expression {
  DataType type();

  /**
   * A column of the input row.
   *
   * @param index the position in the input of a {@link PlanNode}; in a logical plan, an identifier
   *     that is unique in the query
   */
  record ColumnReference(int index, DataType type) implements Expression {
    /**
     * Compares the index first, and hashes nothing else: the optimizer mostly handles sets of
     * columns.
     */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ColumnReference column
          && index == column.index
          && type.equals(column.type);
    }

    @Override
    public int hashCode() {
      return index;
    }
  }

  record Constant(Value value, DataType type) implements Expression {}

  /** A value that is fixed for one execution: a literal, a bound parameter or a session value. */
  record Parameter(int index, DataType type) implements Expression {}

  /**
   * A function, an operator or a special form, identified by its name and argument types. Operators
   * are named by their symbol. {@link FunctionNames} lists the names that the planner knows.
   */
  record Call(String name, List<Expression> arguments, DataType type) implements Expression {
    public Call {
      arguments = List.copyOf(arguments);
    }

    public Expression getArgument(int index) {
      return arguments.get(index);
    }
  }
}
