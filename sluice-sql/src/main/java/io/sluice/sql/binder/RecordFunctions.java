package io.sluice.sql.binder;

import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.QueryBody.Select;
import io.sluice.sql.ast.QueryBody.SelectItem;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.TableNode;
import io.sluice.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
              createField(alias.columnNames().get(index), function.columnTypes().get(index)),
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

  private static ExpressionNode createField(String name, TypeName type) {
    int position = type.position();
    if (type.array()) {
      throw BindErrors.createUnsupported("an array in a column definition list", position);
    }
    List<ExpressionNode> operands =
        List.of(
            new ColumnName(List.of(OBJECT_NAME), position),
            new Literal(name, false, Literal.SYNTHETIC, position));
    return new Cast(
        new OperatorCall(type.name().startsWith("json") ? "->" : "->>", operands, position),
        type,
        position);
  }
}
