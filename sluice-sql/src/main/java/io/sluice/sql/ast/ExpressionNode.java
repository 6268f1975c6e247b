package io.sluice.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scalar expression. Syntax that PostgreSQL defines as a function or operator is already
 * rewritten to it: LIKE is the operator {@code ~~} and AT TIME ZONE is the function {@code
 * timezone}.
 */
public sealed interface ExpressionNode {
  int position();

  record ColumnName(List<String> parts, int position) implements ExpressionNode {}

  /** {@code *} or {@code table.*}. */
  record Star(List<String> qualifier, int position) implements ExpressionNode {}

  /**
   * A number or a string.
   *
   * @param index the index among the number and string tokens of the text, or {@link #SYNTHETIC}
   */
  record Literal(String text, boolean numeric, int index, int position) implements ExpressionNode {
    /** The index of a literal that the parser derived from other syntax. */
    public static final int SYNTHETIC = -1;
  }

  record BooleanLiteral(boolean value, int position) implements ExpressionNode {}

  record NullLiteral(int position) implements ExpressionNode {}

  /** {@code $1}; {@code number} is one-based. */
  record Placeholder(int number, int position) implements ExpressionNode {}

  record Cast(ExpressionNode operand, TypeName type, int position) implements ExpressionNode {}

  /** A prefix or infix operator. The ESCAPE character of a pattern is a third operand. */
  record OperatorCall(String symbol, List<ExpressionNode> operands, int position)
      implements ExpressionNode {}

  /** A chain of AND if {@code conjunction}, and otherwise of OR. */
  record Logical(boolean conjunction, List<ExpressionNode> operands, int position)
      implements ExpressionNode {}

  record Not(ExpressionNode operand, int position) implements ExpressionNode {}

  record NullTest(ExpressionNode operand, boolean negated, int position)
      implements ExpressionNode {}

  /** IS TRUE, IS FALSE, or IS UNKNOWN if {@code value} is null. */
  record BooleanTest(ExpressionNode operand, @Nullable Boolean value, int position)
      implements ExpressionNode {}

  /** IS DISTINCT FROM. */
  record DistinctTest(ExpressionNode left, ExpressionNode right, int position)
      implements ExpressionNode {}

  record Between(
      ExpressionNode operand,
      ExpressionNode lower,
      ExpressionNode upper,
      boolean symmetric,
      int position)
      implements ExpressionNode {}

  record InList(ExpressionNode operand, List<ExpressionNode> values, int position)
      implements ExpressionNode {}

  /** {@code left symbol ANY (array)}, or ALL if {@code all}. */
  record QuantifiedArray(
      ExpressionNode left, String symbol, boolean all, ExpressionNode array, int position)
      implements ExpressionNode {}

  /** {@code left symbol ANY (query)}, or ALL if {@code all}. IN is {@code = ANY}. */
  record QuantifiedSubquery(
      ExpressionNode left, String symbol, boolean all, QueryNode query, int position)
      implements ExpressionNode {}

  enum SubqueryKind {
    SCALAR,
    EXISTS,
    ARRAY
  }

  record Subquery(SubqueryKind kind, QueryNode query, int position) implements ExpressionNode {}

  record WhenClause(ExpressionNode condition, ExpressionNode result) {}

  record Case(
      @Nullable ExpressionNode subject,
      List<WhenClause> clauses,
      @Nullable ExpressionNode otherwise,
      int position)
      implements ExpressionNode {}

  /** A call of a scalar, aggregate, window or set-returning function. {@code f(*)} has a Star. */
  record FunctionCall(
      String name, List<ExpressionNode> arguments, CallModifiers modifiers, int position)
      implements ExpressionNode {
    /**
     * The names of the SQL/JSON constructors without RETURNING, whose arguments decide their type.
     */
    public static final String JSON_OBJECT = "sql.json_object";

    public static final String JSON_ARRAY = "sql.json_array";

    public FunctionCall(String name, List<ExpressionNode> arguments, int position) {
      this(name, arguments, CallModifiers.NONE, position);
    }
  }

  /** The clauses that only aggregate and window functions accept. */
  record CallModifiers(
      boolean distinct,
      List<SortItem> orderBy,
      boolean withinGroup,
      @Nullable ExpressionNode filter,
      boolean ignoresNulls,
      @Nullable WindowNode window) {
    public static final CallModifiers NONE =
        new CallModifiers(false, List.of(), false, null, false, null);
  }

  /** {@code name => value} in a function's arguments. */
  record NamedArgument(String name, ExpressionNode value, int position) implements ExpressionNode {}

  /** {@code VARIADIC array} in a function's arguments. */
  record VariadicArgument(ExpressionNode array, int position) implements ExpressionNode {}

  record ArrayConstructor(List<ExpressionNode> elements, int position) implements ExpressionNode {}

  record Row(List<ExpressionNode> fields, int position) implements ExpressionNode {
    /** Returns the fields of {@code node} if it is a row, and otherwise the node itself. */
    public static List<ExpressionNode> listFields(ExpressionNode node) {
      return node instanceof Row row ? row.fields() : List.of(node);
    }
  }

  record Subscript(ExpressionNode operand, ExpressionNode index, int position)
      implements ExpressionNode {}

  record Slice(
      ExpressionNode operand,
      @Nullable ExpressionNode lower,
      @Nullable ExpressionNode upper,
      int position)
      implements ExpressionNode {}

  /** {@code (operand).name}. */
  record FieldAccess(ExpressionNode operand, String name, int position) implements ExpressionNode {}
}
