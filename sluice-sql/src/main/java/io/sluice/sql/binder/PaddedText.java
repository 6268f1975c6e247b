package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.plan.Expression;
import io.sluice.runtime.error.QueryException;
import java.util.HashSet;
import java.util.Set;

/**
 * Combines {@code character(n)} with other strings. Its values are stored without padding, and
 * {@code varchar} is text, so a trailing space that would need either distinction is an error.
 */
final class PaddedText {
  /** The type of {@code character} values that have no common length. */
  static final DataType UNBOUNDED = DataType.TEXT.withPadding(-1);

  private final TypeResolver types;
  private final Set<Expression> tableColumns = new HashSet<>();
  private boolean hasVarchar;
  private boolean hasStringParameter;

  PaddedText(TypeResolver types) {
    this.types = types;
  }

  /** Notes that from here on, a text value of the statement may be {@code varchar}. */
  void declareVarchar() {
    hasVarchar = true;
  }

  /** Notes that a parameter, and so any text value but a table's column, may be {@code varchar}. */
  void declareStringParameter() {
    hasStringParameter = true;
  }

  void declareTableColumn(Expression column) {
    if (hasStringParameter) {
      tableColumns.add(column);
    }
  }

  /** Returns the string {@code value} as text, with its padding. */
  Expression restorePadding(Expression value) {
    int length = value.type().padding();
    return length > 0
        ? types.resolveCall("rpad", value, TypeResolver.createInteger(length))
        : types.convertType(value, DataType.TEXT);
  }

  /** Converts the string {@code branch} of a construct such as CASE to {@link #UNBOUNDED}. */
  Expression convertBranch(Expression branch) {
    return types.convertType(
        types.resolveCall(TypeModifiers.REQUIRE_UNPADDED, restorePadding(branch)), UNBOUNDED);
  }

  /** Converts the elements of the text array {@code array} to {@link #UNBOUNDED}. */
  Expression convertElements(Expression array) {
    if (array.type().getElementType().element() != null) {
      throw QueryException.createUnsupported(
          "a cast of an array of several dimensions to bpchar[]");
    }
    return types.convertType(
        types.resolveCall(TypeModifiers.REQUIRE_UNPADDED, array), DataType.createArray(UNBOUNDED));
  }

  /**
   * Guards an operand that is compared with {@code character(n)}, where PostgreSQL ignores the
   * trailing spaces of {@code varchar} but not those of text.
   */
  Expression guardOperand(Expression operand) {
    return (hasVarchar || (hasStringParameter && !tableColumns.contains(operand)))
            && (operand.type().equals(DataType.TEXT)
                || DataType.TEXT.equals(operand.type().element()))
        ? types.resolveCall(TypeModifiers.REQUIRE_UNPADDED, operand)
        : operand;
  }
}
