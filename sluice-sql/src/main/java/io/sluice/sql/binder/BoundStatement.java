package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.catalog.AttributeOrder;
import io.sluice.sql.catalog.VisibleCatalog;
import io.sluice.sql.logical.BoundQuery;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bound query with what is needed to reuse it.
 *
 * @param parameterSources the source of each parameter of the plan, by index
 * @param pinnedLiterals the literals whose values the plan depends on, to which the optimizer may
 *     add
 * @param placeholderTypes the declared or inferred types of {@code $1..$n}
 */
public record BoundStatement(
    BoundQuery query,
    List<ParameterSource> parameterSources,
    Supplier<List<Literal>> pinnedLiterals,
    List<DataType> placeholderTypes,
    @Nullable SignalStatement signal) {
  private static final int MAX_TOTAL_NAME_LENGTH = 1 << 19;

  /**
   * Binds {@code query}.
   *
   * @param literals the number and string tokens of its text
   * @param declaredTypes the types of the first placeholders, UNKNOWN for those to infer
   */
  public static BoundStatement bindQuery(
      QueryNode query,
      List<Literal> literals,
      List<DataType> declaredTypes,
      VisibleCatalog catalog) {
    ParameterTable parameters = new ParameterTable(literals, declaredTypes);
    BindContext context = new BindContext(catalog, parameters);
    if (declaredTypes.contains(DataType.TEXT)) {
      context.getTypes().getPaddedText().declareStringParameter();
    }
    Environment environment = new Environment(context, null, null);
    SignalStatement signal = SignalStatement.bindSignal(query, environment);
    Relation relation =
        formatColumns(
            new QueryBinder(environment)
                .bindQuery(
                    signal != null ? signal.targets() : SettingChanges.resolveSettingName(query)),
            context);
    SettingChanges.checkCalls(query, relation.plan(), parameters.getSettingChangeCount());
    SelectList.checkColumnCount(relation.columns().size());
    checkNameLength(relation.names());
    return new BoundStatement(
        new BoundQuery(
            AttributeOrder.orderAttributes(relation.plan(), relation.columns()),
            relation.columns(),
            relation.names(),
            context.getAllocator(),
            parameters::readConstant),
        parameters.getSources(),
        parameters::listPinnedLiterals,
        parameters.listPlaceholderTypes(),
        signal);
  }

  /** A star repeats a name without a copy, but each description of the result copies all names. */
  private static void checkNameLength(List<String> names) {
    long characterCount = names.stream().mapToLong(String::length).sum();
    if (characterCount > MAX_TOTAL_NAME_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the names of the result's columns have character_count=%d, above the limit of %d"
              .formatted(characterCount, MAX_TOTAL_NAME_LENGTH));
    }
  }

  /** Converts the result columns that {@link DisplayForms} tracks to their declared types. */
  private static Relation formatColumns(Relation relation, BindContext context) {
    PlanBuilder builder = new PlanBuilder(context, relation.plan());
    List<Expression.ColumnReference> columns =
        builder.projectExpressions(
            relation.columns().stream()
                .map(context.getTypes().getDisplayForms()::convertResult)
                .toList());
    return new Relation(builder.buildPlan(), columns, relation.names());
  }
}
