package io.sluice.storage.source;

import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.store.StoredObject;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/** Binds files so that their equal columns share one projection. Thread-safe. */
final class SharedBindings {
  private final FileBinder binder;
  private final FooterCache footers;

  private final LongConsumer growthListener;
  private final Map<Key, ColumnBinding> shared = new ConcurrentHashMap<>();

  /** All of a file's schema that the binding of one column depends on. */
  private record Key(
      int columnIndex,
      ParquetField.Member member,
      boolean hasOnlyNulls,
      BitSet nullLeaves,
      BitSet exactLeaves) {}

  /**
   * The {@code growthListener} gets the bytes of each new projection and its field, and may throw.
   */
  SharedBindings(FileBinder binder, FooterCache footers, LongConsumer growthListener) {
    this.binder = binder;
    this.footers = footers;
    this.growthListener = growthListener;
  }

  /** Blocks to read the elements of another type that may all be NULL, as the catalog has. */
  ColumnBinding[] bindColumns(StoredObject object, ParquetFooter footer, FileOverlay overlay) {
    FileSchema schema = FileSchema.summarizeFooter(footer);
    return binder.bindColumns(
        object,
        schema,
        overlay,
        (columnIndex, memberIndex) -> {
          ParquetField.Member member = schema.root().members().get(memberIndex);
          Key key =
              new Key(
                  columnIndex,
                  member,
                  schema.nullMembers().get(memberIndex),
                  schema.nullLeaves(),
                  schema.exactLeaves());
          if (shared.get(key) instanceof ColumnBinding known) {
            return known;
          }
          AtomicBoolean dependsOnValues = new AtomicBoolean();
          ColumnBinding binding =
              binder.bindMember(
                  schema,
                  columnIndex,
                  memberIndex,
                  field -> {
                    dependsOnValues.set(true);
                    return NullColumnProbe.hasOnlyNulls(field, object, footer, footers);
                  });
          if (!dependsOnValues.get()
              && shared.putIfAbsent(key, binding) instanceof ColumnBinding known) {
            return known;
          }

          growthListener.accept(member.estimateRetainedBytes());
          return binding;
        });
  }
}
