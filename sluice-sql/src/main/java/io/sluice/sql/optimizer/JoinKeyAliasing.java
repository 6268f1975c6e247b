package io.sluice.sql.optimizer;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.plan.catalog.TableMetadata;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Scan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the key of a smaller table under the name of the column that it is joined with. A tenant's
 * columns of one name and type share a dictionary in the cache, so {@code events.user_id =
 * users.id} then matches codes instead of values.
 */
final class JoinKeyAliasing {
  private final CatalogMetadata catalog;
  private final BiPredicate<String, Column> admission;
  private final Map<ColumnReference, ScanColumn> sources;
  private final Map<ColumnReference, Column> aliases = new HashMap<>();

  private JoinKeyAliasing(
      LogicalPlan plan, CatalogMetadata catalog, BiPredicate<String, Column> admission) {
    this.catalog = catalog;
    this.admission = admission;
    this.sources = ScanColumn.collectColumns(plan);
  }

  private record KeyPair(ColumnReference smallerKey, ScanColumn smaller, ScanColumn larger) {}

  static LogicalPlan aliasKeys(
      LogicalPlan plan, CatalogMetadata catalog, BiPredicate<String, Column> admission) {
    JoinKeyAliasing aliasing = new JoinKeyAliasing(plan, catalog, admission);
    // A key that is joined with several tables follows the largest.
    Plans.listExpressions(plan).stream()
        .flatMap(predicate -> Expressions.splitConjuncts(predicate).stream())
        .map(aliasing::matchKeys)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(pair -> -aliasing.getTable(pair.larger()).getRowCount()))
        .forEach(aliasing::addAlias);
    return aliasing.aliases.isEmpty() ? plan : aliasing.rewriteScans(plan);
  }

  private @Nullable KeyPair matchKeys(Expression conjunct) {
    if (!(conjunct instanceof Call call
        && call.name().equals(FunctionNames.EQUAL)
        && call.getArgument(0) instanceof ColumnReference leftKey
        && call.getArgument(1) instanceof ColumnReference rightKey
        && leftKey.type().equals(rightKey.type())
        && sources.get(leftKey) instanceof ScanColumn left
        && sources.get(rightKey) instanceof ScanColumn right
        && isKey(left)
        && isKey(right))) {
      return null;
    }
    return getTable(left).getRowCount() < getTable(right).getRowCount()
        ? new KeyPair(leftKey, left, right)
        : new KeyPair(rightKey, right, left);
  }

  private boolean isKey(ScanColumn source) {
    int tenantIndex = getTable(source).getTenantColumnIndex();
    DataType type = source.column().type();
    return tenantIndex >= 0
        && !source.column().equals(source.scan().columns().get(tenantIndex))
        && (type.isInteger() || type.equals(DataType.TEXT) || type.equals(DataType.UUID));
  }

  private void addAlias(KeyPair pair) {
    Column key = pair.smaller().column();
    Scan scan = pair.smaller().scan();
    String name = pair.larger().column().name();
    Column alias = Column.createDerived(name, key.type(), new ColumnPath(key, List.of(), true));
    boolean isNameTaken =
        pair.smaller().hasSibling(name)
            || scan.outputs().stream()
                .anyMatch(output ->
                    aliases.get(output) instanceof Column other && other.name().equals(name));
    aliases.computeIfAbsent(
        pair.smallerKey(),
        _ -> !isNameTaken && admission.test(scan.tableName(), alias) ? alias : key);
  }

  private LogicalPlan rewriteScans(LogicalPlan plan) {
    if (!(plan instanceof Scan scan)) {
      return PlanRewriter.mapInputs(plan, this::rewriteScans);
    }
    return new Scan(
        scan.tableName(),
        IntStream.range(0, scan.columns().size())
            .mapToObj(
                index -> aliases.getOrDefault(scan.outputs().get(index), scan.columns().get(index)))
            .toList(),
        scan.outputs());
  }

  private TableMetadata getTable(ScanColumn source) {
    return Objects.requireNonNull(catalog.findTable(source.scan().tableName()));
  }
}
