package io.sluice.sql.binder;

import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Case;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.NullTest;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.ExpressionNode.WhenClause;
import io.sluice.sql.ast.QueryBody.Select;
import io.sluice.sql.ast.QueryBody.SelectItem;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.TableNode;
import io.sluice.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites {@code json[b]_to_record[set](...) AS t (name type, ...)} as a lateral subquery. */
final class RecordFunctions {
  private static final Pattern NAMES = Pattern.compile("(jsonb?)_to_record(set)?");

  /** No identifier in a statement can be empty, so this name hides no column. */
  private static final String OBJECT_NAME = "";

  private RecordFunctions() {}

  static TableNode expandCall(TableNode.TableFunction function) {
    FunctionCall call = function.call();
    Matcher name = NAMES.matcher(call.name());
    if (!name.matches() || call.arguments().size() != 1 || function.withOrdinality()) {
      throw QueryException.createUnsupported("this column definition list of " + call.name());
    }
    int position = function.position();
    TableNode.Alias alias = Objects.requireNonNull(function.alias());
    ExpressionNode document =
        new Cast(
            call.arguments().getFirst(),
            new TypeName(name.group(1), List.of(), false, position),
            position);
    FunctionCall objects =
        name.group(2) != null
            ? new FunctionCall(name.group(1) + "_array_elements", List.of(document), position)
            : new FunctionCall(FunctionNames.COALESCE, List.of(document), position);
    List<SelectItem> items = new ArrayList<>();
    for (int index = 0; index < function.columnTypes().size(); index++) {
      items.add(
          new SelectItem(
              createField(
                  name.group(1), alias.columnNames().get(index), function.columnTypes().get(index)),
              null));
    }
    TableNode source =
        new TableNode.TableFunction(
            objects,
            false,
            List.of(),
            new TableNode.Alias(OBJECT_NAME, List.of(OBJECT_NAME)),
            position);
    Select select =
        new Select(
            false,
            List.of(),
            items,
            List.of(source),
            null,
            List.of(),
            false,
            null,
            Map.of(),
            position);
    return new TableNode.DerivedTable(QueryNode.fromSelect(select), true, alias, position);
  }

  private static ExpressionNode createField(String documentType, String name, TypeName type) {
    int position = type.position();
    if (type.array()) {
      throw BindErrors.createUnsupported("an array in a column definition list", position);
    }
    ExpressionNode object = new ColumnName(List.of(OBJECT_NAME), position);
    List<ExpressionNode> operands =
        List.of(object, new Literal(name, false, Literal.SYNTHETIC, position));
    ExpressionNode text = new OperatorCall("->>", operands, position);
    // A member that is JSON's null has no text.
    ExpressionNode value =
        type.name().startsWith("json")
            ? createConditional(
                new NullTest(text, true, position), new OperatorCall("->", operands, position))
            : checkLength(text, type);
    ExpressionNode objectType =
        new FunctionCall(documentType + "_typeof", List.of(object), position);
    return new Cast(
        createConditional(new FunctionCall("check.object", List.of(objectType), position), value),
        type,
        position);
  }

  /** Unlike a cast, a record does not truncate a string. */
  private static ExpressionNode checkLength(ExpressionNode text, TypeName type) {
    if (!Set.of("varchar", "character", "bpchar").contains(type.name())
        || (type.modifiers().isEmpty() && !type.name().equals("character"))) {
      return text;
    }
    int length = type.modifiers().isEmpty() ? 1 : type.modifiers().getFirst();
    return new FunctionCall(
        "check.length",
        List.of(
            text, new Literal(Integer.toString(length), true, Literal.SYNTHETIC, type.position())),
        type.position());
  }

  private static ExpressionNode createConditional(ExpressionNode condition, ExpressionNode value) {
    return new Case(null, List.of(new WhenClause(condition, value)), null, value.position());
  }
}
