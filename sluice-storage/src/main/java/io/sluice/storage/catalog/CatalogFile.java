package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.storage.parquet.ColumnChunk;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.source.FileSlice;
import io.sluice.storage.store.StoredObject;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * What the catalog keeps of one readable file.
 *
 * @param rowGroupWeights each row group's share of a source set; see {@link SourceSetPlanner}
 */
record CatalogFile(
    StoredObject object,
    long footerHash,
    List<Column> columns,
    long rowCount,
    int[] rowGroupWeights) {

  /** A row counts as several if its largest column takes a multiple of this many bytes. */
  private static final int BYTES_PER_WEIGHT = 32;

  /** Summarizes {@code footer}. Equal column lists share the instance in {@code schemas}. */
  static CatalogFile summarizeFooter(
      StoredObject object, ParquetFooter footer, Map<List<Column>, List<Column>> schemas) {
    List<Column> columns =
        footer.schema().members().stream()
            .map(member -> new Column(member.name(), member.field().getDataType()))
            .toList();
    return new CatalogFile(
        object,
        footer.hash(),
        schemas.computeIfAbsent(columns, _ -> columns),
        footer.rowGroups().stream().mapToLong(RowGroup::rowCount).sum(),
        footer.rowGroups().stream().mapToInt(CatalogFile::getWeight).toArray());
  }

  long getWeight() {
    return Arrays.stream(rowGroupWeights).asLongStream().sum();
  }

  FileSlice sliceRowGroups(int firstRowGroup, int endRowGroup) {
    return new FileSlice(object, footerHash, firstRowGroup, endRowGroup);
  }

  private static int getWeight(RowGroup rowGroup) {
    long weight = rowGroup.rowCount();
    for (ColumnChunk chunk : rowGroup.chunks()) {
      weight = Math.max(weight, chunk.uncompressedBytes() / BYTES_PER_WEIGHT);
    }
    return (int) Math.min(weight, Integer.MAX_VALUE);
  }
}
