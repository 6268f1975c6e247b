package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.IndexedSnapshot.DeletedPart;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentIdentity;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.Translation;
import io.sluice.storage.segmentstore.format.Extent;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Shard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of one section that are in a scan's scope and snapshot. */
final class SectionInput implements RowInput {
  /** A larger section keeps its own codes until it is compacted. */
  private static final int MAX_TRANSLATED_ROW_COUNT = 1 << 20;

  private static final int[] FIRST_COLUMN = {0};

  /** What the sections of one split and partition share. */
  record Context(
      ScanColumns columns,
      RowScope scope,
      PartitionView view,
      IndexedSnapshot snapshot,
      SnapshotMask mask,
      DeleteCache deletes,
      ColumnDeriver deriver) {}

  /**
   * See {@link SegmentIdentity}.
   *
   * @param translations the tokens of the loaded dictionaries into which columns were translated
   */
  private record Identity(
      long objectId, long offset, long schemaId, SegmentKey key, List<Object> translations)
      implements SegmentIdentity {}

  private record MaskKey(Extent section, long selectionHash, @Nullable RowScope filter) {}

  private record DerivedKey(Extent section, long columnId) {}

  private record TranslationKey(Extent section, long columnId, Object dictionaryToken) {}

  private final Context context;
  private final PartitionView.Entry entry;
  private final Section section;
  private final SnapshotMask.Selection masked;
  private final Object affinity;
  private final boolean mayTranslate;

  /** {@code mayTranslate} is whether to give the rows the codes of their tenant's dictionaries. */
  SectionInput(
      Context context,
      PartitionView.Entry entry,
      SnapshotMask.Selection masked,
      Object affinity,
      boolean mayTranslate) {
    this.context = context;
    this.entry = entry;
    this.section = entry.section;
    this.masked = masked;
    this.affinity = affinity;
    this.mayTranslate = mayTranslate && section.rowCount() <= MAX_TRANSLATED_ROW_COUNT;
  }

  Section getSection() {
    return section;
  }

  @Override
  public Object getAffinity() {
    return affinity;
  }

  @Override
  public int getIdentifiedRowCount() {
    return section.rowCount();
  }

  @Override
  public @Nullable OpenRows tryOpenRows(PinSet pins) {
    SectionPages pages = pins.tryPinValue(entry.directory);
    if (pages == null) {
      return null;
    }

    ScanColumns scan = context.columns();
    List<OpenColumn> columns = new ArrayList<>(scan.ids.length);
    List<Object> translations = new ArrayList<>(0);
    for (int position = 0; position < scan.ids.length; position++) {
      if (tryOpenScanColumn(pins, pages, position, translations) instanceof OpenColumn column) {
        columns.add(column);
      }
    }
    ColumnConstraint tenantConstraint = createTenantConstraint();
    Mask mask = tryPinMask(pins, pages, tenantConstraint != null);
    if (mask == null || columns.size() < scan.ids.length) {
      return null;
    }

    Extent directory = section.directory();
    SegmentKey key =
        section.tenant() instanceof Value tenant
            ? new SegmentKey.Tenant(tenant)
            : new SegmentKey.Whole();
    return new OpenRows(
        section.rowCount(),
        columns,
        mask.rows(),
        tenantConstraint,
        new Identity(directory.objectId(), directory.offset(), scan.schemaId, key, translations),
        scan.timePosition);
  }

  private boolean isConstant(long columnId) {
    return section.tenant() != null && requireNonNull(context.columns().tenant).id() == columnId;
  }

  private @Nullable ColumnConstraint createTenantConstraint() {
    ScanColumns scan = context.columns();
    return section.tenant() == null
            && scan.tenantPosition >= 0
            && context.scope().tenant() instanceof Value tenant
        ? new ColumnConstraint(
            scan.columns.get(scan.tenantPosition), ScanPredicate.Comparison.EQUAL, List.of(tenant))
        : null;
  }

  private @Nullable OpenColumn tryOpenScanColumn(
      PinSet pins, SectionPages pages, int position, List<Object> translations) {
    Column column = context.columns().columns.get(position);
    long columnId = context.columns().ids[position];
    long storedId = context.columns().storedIds[position];
    ColumnPages base = pages.findColumn(storedId, column.findBaseColumn().type());
    if (base == null && !isConstant(storedId)) {
      // The coordinator has masked the parts whose files have values of it.
      return new OpenColumn.Resident(
          SegmentBuilder.buildTenantColumn(column.type(), Values.NULL, section.rowCount()));
    } else if (column.selectsPart()) {
      return tryPinDerivedColumn(pins, base, column, columnId);
    }
    SharedDictionary.Version target = findTargetDictionary(pages, position);
    OpenColumn stored = tryOpenColumn(pins, pages, columnId, column.type());
    if (target == null
        || stored == null
        || !DictionaryDomain.hasShortValues(stored.createBounds())) {
      return stored;
    }

    SharedDictionary.Loaded dictionary = target.tryPin(pins);
    if (dictionary == null) {
      return null;
    }
    Translated translated =
        pins.tryPinDerivedValue(
            new TranslationKey(section.directory(), columnId, dictionary.token),
            Translated::getRetainedBytes,
            () ->
                tryPinValues(pins, pages, columnId, column.type()) instanceof ColumnValues values
                    ? () ->
                        new Translated(
                            dictionary.translateValues(
                                EncodedColumn.wrapValues(column.type(), values.copyRows()),
                                section.rowCount()))
                    : null);
    if (translated == null) {
      return null;
    } else if (!(translated.codes() instanceof Translation codes)) {
      return stored;
    } else {
      translations.add(dictionary.token);
      return new OpenColumn.Resident(codes.createColumn(dictionary.domain, codes.getMaxCode()));
    }
  }

  /** {@code base} is null if it is the section's only tenant. */
  private @Nullable OpenColumn tryPinDerivedColumn(
      PinSet pins, @Nullable ColumnPages base, Column column, long columnId) {
    if (base == null) {
      return new OpenColumn.Resident(
          ColumnDeriver.deriveConstant(
              requireNonNull(section.tenant()), column, section.rowCount()));
    }
    EncodedColumn derived =
        pins.tryPinDerivedValue(
            new DerivedKey(section.directory(), columnId),
            EncodedColumn::getRetainedBytes,
            () ->
                tryOpenWithDictionary(pins, base, base::tryOpenDocuments)
                        instanceof ColumnDeriver.Documents documents
                    ? () -> context.deriver().deriveColumn(documents, column)
                    : null);
    return derived == null ? null : new OpenColumn.Resident(derived);
  }

  /**
   * Returns the dictionary into which to translate a column, or null to read it as it is. Operators
   * index their state by code, so a few rows with other codes would make them hash all keys.
   */
  private SharedDictionary.@Nullable Version findTargetDictionary(
      SectionPages pages, int position) {
    ScanColumns scan = context.columns();
    Column column = scan.columns.get(position);
    if (!mayTranslate
        || !scan.mayHaveDictionary(position)
        || isConstant(scan.ids[position])
        || !(section.tenant() instanceof Value tenant)) {
      return null;
    }
    long storedId =
        requireNonNull(pages.findColumn(scan.ids[position], column.type()))
            .getEntry()
            .dictionaryId();
    boolean needsCodes =
        column.path() != null
            || (storedId == SectionDirectory.NO_DICTIONARY
                && (!entry.isCompacted || scan.isIdentifier[position]));
    return needsCodes ? context.view().findDictionary(tenant, column) : null;
  }

  private @Nullable OpenColumn tryOpenColumn(
      PinSet pins, SectionPages pages, long columnId, DataType type) {
    if (isConstant(columnId)) {
      return new OpenColumn.Resident(pages.getTenantColumn(type, requireNonNull(section.tenant())));
    }
    ColumnPages column = pages.findColumn(columnId, type);
    if (column == null) {
      throw StoreErrors.createMissingColumnError(section, columnId);
    }

    return tryOpenWithDictionary(pins, column, column::tryOpenColumn);
  }

  /** Calls {@code opener} also after a miss of the dictionary, so that both load together. */
  private <T> @Nullable T tryOpenWithDictionary(
      PinSet pins,
      ColumnPages column,
      BiFunction<PinSet, @Nullable DictionaryDomain, @Nullable T> opener) {
    long dictionaryId = column.getEntry().dictionaryId();
    if (dictionaryId == SectionDirectory.NO_DICTIONARY) {
      return opener.apply(pins, null);
    }
    SharedDictionary.Loaded dictionary = context.view().getDictionary(dictionaryId).tryPin(pins);
    T open = opener.apply(pins, dictionary == null ? null : dictionary.domain);
    return dictionary == null ? null : open;
  }

  private @Nullable ColumnValues tryPinValues(
      PinSet pins, SectionPages pages, long columnId, DataType type) {
    return ColumnValues.tryPinPages(
        tryOpenColumn(pins, pages, columnId, type), section.rowCount(), type.getLayout(), pins);
  }

  private @Nullable Mask tryPinMask(PinSet pins, SectionPages pages, boolean hasTenantConstraint) {
    RowScope scope = context.scope();
    boolean testsTenants =
        section.tenant() == null
            && !hasTenantConstraint
            && !scope.containsAllTenants(section.partition());
    List<Shard.KeyRange> keyFilters =
        context.columns().key == null ? List.of() : scope.listKeyFilters(section.partition());
    if (masked.isEmpty() && !testsTenants && keyFilters.isEmpty()) {
      return Mask.NONE;
    }

    RowScope filter = testsTenants || !keyFilters.isEmpty() ? scope : null;
    return pins.tryPinDerivedValue(
        List.of(new MaskKey(section.directory(), masked.hash(), filter), testsTenants),
        Mask::getRetainedBytes,
        () -> tryPinMaskInputs(pins, pages, testsTenants, keyFilters));
  }

  private @Nullable Supplier<Mask> tryPinMaskInputs(
      PinSet pins, SectionPages pages, boolean testsTenants, List<Shard.KeyRange> keyFilters) {
    List<@Nullable Consumer<BitSet>> steps = new ArrayList<>();
    if (!masked.isEmpty()) {
      ColumnValues rowIds =
          tryPinValues(pins, pages, SectionDirectory.ROW_ID_COLUMN, DataType.BIGINT);
      steps.add(rowIds == null ? null : rows -> maskRowIds(rowIds, rows));
    }
    if (testsTenants) {
      ScanColumns.Source source = requireNonNull(context.columns().tenant);
      ColumnValues tenants = tryPinValues(pins, pages, source.id(), source.column().type());
      steps.add(tenants == null ? null : rows -> maskTenants(tenants, rows));
    }
    if (!keyFilters.isEmpty()) {
      ScanColumns.Source source = requireNonNull(context.columns().key);
      ColumnValues keys = tryPinValues(pins, pages, source.id(), source.column().type());
      steps.add(keys == null ? null : rows -> maskKeys(keys, keyFilters, rows));
    }

    return steps.contains(null)
        ? null
        : () -> {
          BitSet rows = new BitSet();
          steps.forEach(step -> requireNonNull(step).accept(rows));
          return new Mask(RowMask.maskRows(rows));
        };
  }

  private void maskRowIds(ColumnValues rowIds, BitSet rows) {
    List<FilePart> deletedParts = masked.deletedParts().stream().map(DeletedPart::part).toList();
    LongPredicate isMasked =
        masked.createTest(
            context.deletes().readDeletes(context.snapshot().getTable(), deletedParts));
    long firstRowId = section.rowIds().low();
    for (int start = 0; start < section.rowCount(); start += EncodedColumn.BLOCK_ROW_COUNT) {
      Int64Vector block = (Int64Vector) rowIds.copyBlock(start);
      for (int row = 0; row < block.getRowCount(); row++) {
        if (isMasked.test(firstRowId + block.getLong(row))) {
          rows.set(start + row);
        }
      }
    }
  }

  private void maskTenants(ColumnValues tenants, BitSet rows) {
    for (int start = 0; start < section.rowCount(); start += EncodedColumn.BLOCK_ROW_COUNT) {
      FlatVector block = tenants.copyBlock(start);
      for (int row = 0; row < block.getRowCount(); row++) {
        if (!context.scope().containsTenant(block.getValue(row))) {
          rows.set(start + row);
        }
      }
    }
  }

  private void maskKeys(ColumnValues keys, List<Shard.KeyRange> filters, BitSet rows) {
    long[] hashes = new long[EncodedColumn.BLOCK_ROW_COUNT];
    for (int start = 0; start < section.rowCount(); start += EncodedColumn.BLOCK_ROW_COUNT) {
      ColumnVector block = keys.readBlock(start);
      VectorHasher.hashRows(
          new Batch(block.getRowCount(), new ColumnVector[] {block}), FIRST_COLUMN, hashes);
      for (Shard.KeyRange filter : filters) {
        for (int row = 0; row < block.getRowCount(); row++) {
          if (!filter.containsKey(hashes[row])) {
            rows.set(start + row);
          }
        }
      }
    }
  }

  /** {@code rows} is null if no row is masked. */
  private record Mask(@Nullable RowMask rows) {
    static final Mask NONE = new Mask(null);

    long getRetainedBytes() {
      return ColumnPages.OVERHEAD_BYTES + (rows == null ? 0 : rows.getRetainedBytes());
    }
  }

  /** {@code codes} is null if the dictionary has not taken the values. */
  private record Translated(@Nullable Translation codes) {
    long getRetainedBytes() {
      return ColumnPages.OVERHEAD_BYTES + (codes == null ? 0 : codes.getRetainedBytes());
    }
  }
}
