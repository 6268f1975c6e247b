package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.runAtPosition;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.QueryNode.NamedQuery;
import io.sluice.sql.ast.TableNode;
import io.sluice.sql.ast.TableNode.Alias;
import io.sluice.sql.ast.TableNode.AliasedJoin;
import io.sluice.sql.ast.TableNode.DerivedTable;
import io.sluice.sql.ast.TableNode.Join;
import io.sluice.sql.ast.TableNode.JoinKind;
import io.sluice.sql.ast.TableNode.NamedTable;
import io.sluice.sql.catalog.CatalogTable;
import io.sluice.sql.catalog.View;
import io.sluice.sql.catalog.VisibleCatalog;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.parser.NestingLimit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the items of a FROM clause. Every scan is created here, with its tenant restriction. */
final class FromBinder {
  private final Environment environment;
  private final Environment lateralEnvironment;
  private final BindContext context;

  /** {@code lateralEnvironment} also has the items to the left, which LATERAL items may use. */
  FromBinder(Environment environment, Environment lateralEnvironment) {
    this.environment = environment;
    this.lateralEnvironment = lateralEnvironment;
    this.context = environment.context();
  }

  FromItem bindTables(List<TableNode> tables) {
    if (tables.isEmpty()) {
      return FromItem.SINGLE_ROW;
    }
    NestingLimit.QUERIES.checkDepth(tables.size(), tables.getLast().position());
    FromItem result = bindTable(tables.getFirst());
    for (TableNode table : tables.subList(1, tables.size())) {
      JoinBinder join = bindRightSide(JoinKind.INNER, result, table);
      result = runAtPosition(table.position(), () -> join.joinOnColumns(List.of()));
    }
    return result;
  }

  private FromItem bindTable(TableNode table) {
    context.countRelation();
    try {
      return switch (table) {
        case NamedTable named -> bindNamedTable(named);
        case DerivedTable derived ->
            applyAlias(
                new QueryBinder(derived.lateral() ? lateralEnvironment : environment)
                    .bindQuery(derived.query()),
                null,
                derived.alias());
        case TableNode.TableFunction function when !function.columnTypes().isEmpty() ->
            bindTable(RecordFunctions.expandCall(function));
        case TableNode.TableFunction function -> bindFunction(function);
        case Join join ->
            bindRightSide(join.kind(), bindTable(join.left()), join.right()).bindJoin(join);
        case AliasedJoin aliased -> {
          FromItem join = bindTable(aliased.join());
          List<Scope.Field> fields = join.scope().listFields(null);
          yield applyAlias(
              new Relation(
                  join.plan(),
                  fields.stream().map(Scope.Field::column).toList(),
                  fields.stream().map(Scope.Field::name).toList()),
              null,
              aliased.alias());
        }
      };
    } catch (QueryException e) {
      throw e.withPosition(table.position());
    }
  }

  private JoinBinder bindRightSide(JoinKind kind, FromItem left, TableNode table) {
    OuterScope leftScope = new OuterScope(left.scope(), lateralEnvironment.outerScope(), null);
    FromItem right =
        new FromBinder(environment, lateralEnvironment.withOuterScope(leftScope)).bindTable(table);
    return new JoinBinder(
        environment, kind, left, right, !leftScope.getCapturedColumns().isEmpty());
  }

  private FromItem bindNamedTable(NamedTable named) {
    String name = named.parts().getLast();
    Environment.WithItem item = named.parts().size() == 1 ? environment.findWithItem(name) : null;
    if (item != null) {
      return applyAlias(bindWithItem(item, named.position()), name, named.alias());
    }
    View view = context.getCatalog().findView(named.parts());
    if (view != null) {
      return nameRelation(
          context.getViews().bindView(view), context.getCatalog().findSchema(view), named);
    }
    CatalogTable table = context.getCatalog().findTable(named.parts());
    if (table == null) {
      throw new QueryException(
          SqlState.UNDEFINED_TABLE,
          "relation \"" + String.join(".", named.parts()) + "\" does not exist");
    }
    List<ColumnReference> columns =
        IntStream.range(0, table.columns().size())
            .mapToObj(index -> context.allocateColumn(table.getSqlType(index)))
            .toList();
    for (int index = 0; index < columns.size(); index++) {
      context
          .getNestedValues()
          .declareTableColumn(columns.get(index), table.columns().get(index).nestedType());
      context.getTypes().getPrecisions().declarePrecision(columns.get(index));
      context.getTypes().getPaddedText().declareTableColumn(columns.get(index));
    }
    LogicalPlan plan =
        table.isVirtual()
            ? new LogicalPlan.VirtualScan(table.getQualifiedName(), table.columns(), columns)
            : new LogicalPlan.Scan(table.getStoredName(), table.columns(), columns);
    if (table.restrictedColumnIndex() >= 0) {
      ColumnReference column = columns.get(table.restrictedColumnIndex());
      Expression tenant =
          context
              .getParameters()
              .addParameter(new ParameterSource.Tenant(column.type()), column.type());
      plan =
          new LogicalPlan.Filter(
              plan, Expressions.createPredicate(FunctionNames.EQUAL, column, tenant));
    }
    List<String> names = table.columns().stream().map(Column::name).toList();
    context.declareStoredNames(names);
    return nameRelation(new Relation(plan, columns, names), table.schemaName(), named);
  }

  private FromItem nameRelation(Relation relation, String schemaName, NamedTable named) {
    FromItem item = applyAlias(relation, named.parts().getLast(), named.alias());
    return named.alias() == null
        ? new FromItem(item.plan(), item.scope().withSchema(schemaName))
        : item;
  }

  private Relation bindWithItem(Environment.WithItem item, int position) {
    NamedQuery definition = item.definition();
    Relation relation =
        item.recursion() != null
            ? item.recursion().bindReference(environment, position)
            : context.bindWithReference(
                definition,
                () ->
                    definition.recursive()
                        ? new RecursionBinder(definition, item.definitionScope().get())
                            .bindDefinition()
                        : new QueryBinder(item.definitionScope().get())
                            .bindQuery(definition.query()));
    List<String> names =
        renameColumns(definition.name(), relation.names(), definition.columnNames());
    // Predicate push-down moves no conjunct that can fail below a filter on TRUE.
    return new Relation(
        definition.materialized() && item.recursion() == null
            ? new LogicalPlan.Filter(relation.plan(), Expressions.TRUE)
            : relation.plan(),
        relation.columns(),
        names);
  }

  private FromItem bindFunction(TableNode.TableFunction function) {
    FunctionCall node = function.call();
    List<String> tableName = List.of(VisibleCatalog.SYSTEM_SCHEMA, node.name());
    if (node.arguments().isEmpty()
        && !function.withOrdinality()
        && context.getCatalog().findTable(tableName) != null) {
      return bindNamedTable(new NamedTable(tableName, function.alias(), function.position()));
    }
    QueryBlock block = QueryBlock.createWithoutInput(lateralEnvironment);
    ExpressionBinder binder = block.createBinder(Clause.FROM_FUNCTION);
    PlanBuilder builder = block.builder();
    List<Assignment<Call>> calls = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (TableFunctions.OutputColumn output : TableFunctions.resolveColumns(binder, node)) {
      Call call = (Call) builder.prepareExpression(output.call());
      calls.add(new Assignment<>(context.allocateColumn(call), call));
      names.add(
          output.name() != null
              ? output.name()
              : function.alias() != null ? function.alias().name() : node.name());
    }
    List<ColumnReference> columns =
        new ArrayList<>(calls.stream().map(Assignment::column).toList());
    ColumnReference ordinality =
        function.withOrdinality() ? context.allocateColumn(DataType.BIGINT) : null;
    if (!calls.isEmpty()) {
      builder.addNode(input -> new LogicalPlan.TableFunction(input, calls, ordinality));
    } else {
      columns.add(builder.projectExpression(binder.bindTyped(node)));
      names.add(function.alias() != null ? function.alias().name() : node.name());
      if (ordinality != null) {
        builder.assignColumn(ordinality, Expressions.createBigint(1));
      }
    }
    if (ordinality != null) {
      columns.add(ordinality);
      names.add("ordinality");
    }
    FromItem item =
        applyAlias(
            new Relation(builder.buildPlan(), columns, names), node.name(), function.alias());
    return columns.size() == 1
        ? new FromItem(item.plan(), item.scope().withRowKind(Scope.RowKind.SCALAR, null))
        : item;
  }

  /** Names the table and its columns. A repeated column is copied, since grouping may omit one. */
  private FromItem applyAlias(
      Relation relation, @Nullable String defaultName, @Nullable Alias alias) {
    PlanBuilder builder = new PlanBuilder(context, relation.plan());
    Set<ColumnReference> columns = new LinkedHashSet<>();
    for (ColumnReference column : relation.columns()) {
      if (!columns.add(column)) {
        ColumnReference copy = context.allocateColumn(column);
        builder.assignColumn(copy, column);
        columns.add(copy);
      }
    }
    List<String> names =
        alias == null
            ? relation.names()
            : renameColumns(alias.name(), relation.names(), alias.columnNames());
    Scope scope =
        Scope.createForTable(
            alias == null ? defaultName : alias.name(), names, List.copyOf(columns));
    return new FromItem(builder.buildPlan(), scope);
  }

  private static List<String> renameColumns(
      String tableName, List<String> names, List<String> aliases) {
    if (aliases.size() > names.size()) {
      throw new QueryException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(tableName, names.size(), aliases.size()));
    }
    return Stream.concat(aliases.stream(), names.stream().skip(aliases.size())).toList();
  }
}
