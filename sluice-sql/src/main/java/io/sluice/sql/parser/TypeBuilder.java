package io.sluice.sql.parser;

import static io.sluice.sql.parser.QueryBuilder.createUnsupported;
import static io.sluice.sql.parser.QueryBuilder.findPosition;

import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.TypeName;
import io.sluice.sql.parser.grammar.SqlParser;
import io.sluice.sql.parser.grammar.SqlParser.BaseTypeContext;
import io.sluice.sql.parser.grammar.SqlParser.DataTypeContext;
import io.sluice.sql.parser.grammar.SqlParser.IntervalFieldsContext;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts the parse trees of type names, and creates casts to them. */
final class TypeBuilder {
  private TypeBuilder() {}

  static TypeName buildType(DataTypeContext type) {
    if (type.baseType() == null) {
      throw createUnsupported("an interval type with fields", type.getStart());
    }
    return buildBaseType(type.baseType(), isArray(type));
  }

  static ExpressionNode buildCast(ExpressionNode operand, DataTypeContext type, int position) {
    return type.baseType() == null
            && !isArray(type)
            && operand instanceof Literal literal
            && !literal.numeric()
        ? buildInterval(literal, type.intervalFields(), position)
        : new Cast(operand, buildType(type), position);
  }

  /** Folds a field into the text: {@code INTERVAL '3' DAY} is {@code INTERVAL '3 day'}. */
  static ExpressionNode buildInterval(
      Literal literal, @Nullable IntervalFieldsContext fields, int position) {
    TypeName type = new TypeName("interval", List.of(), false, position);
    if (fields == null) {
      return new Cast(literal, type, position);
    }
    String unit = fields.getText();
    String quantity = literal.text().strip().replaceFirst("(?i) " + unit + "s?$", "");
    if (fields.TO() != null
        || !quantity.matches(unit.equals("second") ? "[+-]?\\d+(\\.\\d+)?" : "[+-]?\\d+")) {
      throw createUnsupported(
          "an interval with fields that is not a whole number of one field", fields.getStart());
    }
    return new Cast(
        new Literal(quantity + " " + unit, false, Literal.SYNTHETIC, literal.position()),
        type,
        position);
  }

  static TypeName buildBaseType(BaseTypeContext context, boolean array) {
    String name;
    if (context.qualifiedName() != null) {
      name = ExpressionBuilder.buildSystemName(context.qualifiedName());
      if (context.VARYING() != null) {
        name = Set.of("char", "character").contains(name) ? "varchar" : name + " varying";
      } else if (Set.of("char", "character").contains(name)
          && context.qualifiedName().getChildCount() == 1
          && context.getStart().getType() == SqlParser.IDENTIFIER) {
        // Only in quotes or with a schema is this the single-byte type.
        name =
            context.getParent() instanceof SqlParser.TypedLiteralContext ? "bpchar" : "character";
      }
    } else {
      name =
          context.DOUBLE() != null
              ? "float8"
              : context.getStart().getText() + (context.WITH() != null ? "tz" : "");
    }
    if (context.typeModifiers() != null && context.typeModifiers().negation != null) {
      throw createUnsupported("a negative scale", context.typeModifiers().negation);
    }
    List<Integer> modifiers =
        context.typeModifiers() == null
            ? List.of()
            : context.typeModifiers().NUMBER().stream()
                .map(number -> QueryBuilder.parseInteger(number.getSymbol()))
                .toList();
    return new TypeName(name, modifiers, array, findPosition(context));
  }

  private static boolean isArray(DataTypeContext type) {
    return !type.brackets.isEmpty() || type.ARRAY() != null;
  }
}
