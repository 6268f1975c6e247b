package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.FilterWorkspace;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.segment.Translation;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one scope in small level-0 sections and in the tail, copied into one run. A tenant
 * has a few rows in each of many, and one run needs one set of filters and one translation.
 */
final class GatheredInput implements RowInput {
  /** A small part that is not indexed. */
  record TailPart(TableDefinition table, FilePart part) {}

  private final ScanColumns scan;
  private final RowScope scope;
  private final @Nullable PartitionView view;
  private final TailCache tail;
  private final List<SectionInput> sections;
  private final List<TailPart> parts;
  private final Consumer<TailPart> streamer;
  private final RowSelection selection = new RowSelection(new FilterWorkspace(_ -> {}));
  private int rowCount;

  /**
   * Creates an input.
   *
   * @param view has the dictionaries into which to translate the rows of the scope's tenant, if any
   * @param streamer receives each part that cannot be cached, once the rows are open
   */
  GatheredInput(
      ScanColumns scan,
      RowScope scope,
      @Nullable PartitionView view,
      TailCache tail,
      List<SectionInput> sections,
      List<TailPart> parts,
      Consumer<TailPart> streamer) {
    this.scan = scan;
    this.scope = scope;
    this.view = view;
    this.tail = tail;
    this.sections = sections;
    this.parts = parts;
    this.streamer = streamer;
  }

  @Override
  public Object getAffinity() {
    return this;
  }

  @Override
  public int getIdentifiedRowCount() {
    return 0;
  }

  @Override
  public @Nullable OpenRows tryOpenRows(PinSet pins) {
    List<@Nullable Consumer<List<FlatVector>>> appenders = new ArrayList<>();
    sections.forEach(section -> appenders.add(tryPinSection(pins, section)));
    parts.forEach(part -> appenders.add(tryPinPart(pins, part)));
    SharedDictionary.@Nullable Loaded[] dictionaries = tryPinDictionaries(pins);
    if (appenders.contains(null) || pins.hasMisses()) {
      return null;
    }

    List<FlatVector> values =
        scan.columns.stream().map(column -> column.type().createVector()).toList();
    appenders.forEach(appender -> requireNonNull(appender).accept(values));
    List<OpenColumn> columns = new ArrayList<>(values.size());
    for (int position = 0; rowCount > 0 && position < values.size(); position++) {
      EncodedColumn column =
          EncodedColumn.wrapValues(scan.columns.get(position).type(), values.get(position));
      if (dictionaries[position] instanceof SharedDictionary.Loaded dictionary
          && dictionary.translateValues(column, rowCount) instanceof Translation codes) {
        column = codes.createColumn(dictionary.domain, codes.getMaxCode());
      }
      columns.add(new OpenColumn.Resident(column));
    }
    return new OpenRows(rowCount, columns, null, null, null, -1);
  }

  private SharedDictionary.@Nullable Loaded[] tryPinDictionaries(PinSet pins) {
    SharedDictionary.@Nullable Loaded[] dictionaries = new SharedDictionary.Loaded[scan.ids.length];
    for (int position = 0; view != null && position < dictionaries.length; position++) {
      if (scan.mayHaveDictionary(position)
          && scope.tenant() instanceof Value tenant
          && view.findDictionary(tenant, scan.columns.get(position))
              instanceof SharedDictionary.Version version) {
        dictionaries[position] = version.tryPin(pins);
      }
    }
    return dictionaries;
  }

  /** Returns the action that appends the section's rows, or null after a miss. */
  private @Nullable Consumer<List<FlatVector>> tryPinSection(PinSet pins, SectionInput section) {
    OpenRows rows = section.tryOpenRows(pins);
    if (rows == null) {
      return null;
    }
    List<ColumnValues> columns = new ArrayList<>();
    for (int position = 0; position < rows.columns().size(); position++) {
      Layout layout = scan.columns.get(position).type().getLayout();
      if (ColumnValues.tryPinPages(rows.columns().get(position), rows.rowCount(), layout, pins)
          instanceof ColumnValues column) {
        columns.add(column);
      }
    }
    return columns.size() < rows.columns().size()
        ? null
        : targets -> appendSection(rows, columns, targets);
  }

  private void appendSection(OpenRows rows, List<ColumnValues> columns, List<FlatVector> targets) {
    for (int start = 0; start < rows.rowCount(); start += EncodedColumn.BLOCK_ROW_COUNT) {
      selection.resetToRange(
          start, Math.min(EncodedColumn.BLOCK_ROW_COUNT, rows.rowCount() - start));
      if (rows.tenantConstraint() instanceof ColumnConstraint tenant) {
        columns
            .get(scan.tenantPosition)
            .getPage(start)
            .createFilter(tenant)
            .narrowSelection(selection);
      }
      if (selection.getRowCount() > 0 && rows.mask() instanceof RowMask mask) {
        mask.narrowSelection(selection);
      }

      int count = selection.getRowCount();
      for (int position = 0; count > 0 && position < columns.size(); position++) {
        targets.get(position).appendRange(columns.get(position).readRows(selection), 0, count);
      }
      rowCount += count;
    }
  }

  /** Returns the action that appends the part's rows, or null after a miss. */
  private @Nullable Consumer<List<FlatVector>> tryPinPart(PinSet pins, TailPart source) {
    TailCache.TailRows rows = tail.tryPinRows(pins, source.table(), source.part());
    if (rows == null) {
      return null;
    } else if (rows.rowsByTenant() == null) {
      return _ -> streamer.accept(source);
    }
    List<int[]> tenantRows = selectTenants(rows.rowsByTenant());
    if (tenantRows.isEmpty()) {
      return _ -> {};
    }

    List<Shard.KeyRange> keyFilters = scan.key == null ? List.of() : scope.listKeyFilters(null);
    List<TailCache.@Nullable TailColumn> columns = new ArrayList<>();
    for (int position = 0; position < scan.ids.length; position++) {
      columns.add(
          tail.tryPinColumn(
              pins, source.table(), source.part(), scan.columns.get(position), scan.ids[position]));
    }
    if (!keyFilters.isEmpty()) {
      ScanColumns.Source key = requireNonNull(scan.key);
      columns.add(tail.tryPinColumn(pins, source.table(), source.part(), key.column(), key.id()));
    }

    List<FlatVector> values = new ArrayList<>();
    for (TailCache.TailColumn column : columns) {
      if (column == null) {
        return null;
      } else if (column.values() == null) {
        return _ -> streamer.accept(source);
      }
      values.add(column.values());
    }
    return targets -> tenantRows.forEach(each -> appendRows(values, each, keyFilters, targets));
  }

  private List<int[]> selectTenants(Map<Integer, Map<Value, int[]>> rowsByTenant) {
    if (scope.tenant() instanceof Value tenant) {
      int[] rows = rowsByTenant.getOrDefault(TenantBuckets.getBucket(tenant), Map.of()).get(tenant);
      return rows == null ? List.of() : List.of(rows);
    }
    Stream<Map<Value, int[]>> buckets =
        scope.shard() instanceof Shard shard
            ? Stream.ofNullable(rowsByTenant.get(shard.getBucket()))
            : rowsByTenant.values().stream();
    return buckets
        .flatMap(bucket -> bucket.entrySet().stream())
        .filter(entry -> scope.containsTenant(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** If there are {@code keyFilters}, the last of {@code values} is the shard key. */
  private void appendRows(
      List<FlatVector> values,
      int[] rows,
      List<Shard.KeyRange> keyFilters,
      List<FlatVector> targets) {
    int[] selected = rows;
    for (Shard.KeyRange filter : keyFilters) {
      selected = TailCache.selectKeyRange(selected, values.getLast(), filter);
    }
    for (int position = 0; position < targets.size(); position++) {
      targets.get(position).appendRows(values.get(position), selected, 0, selected.length);
    }
    rowCount += selected.length;
  }
}
