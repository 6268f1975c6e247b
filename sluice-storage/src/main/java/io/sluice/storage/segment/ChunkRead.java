package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.storage.source.RowGroupIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The request for one chunk of a file group, whose first row there is {@code firstRow}. */
public record ChunkRead(ExtractRequest request, int firstRow) {
  /**
   * Returns the reads of the chunks that have any of {@code rowGroups}, or of all chunks if the
   * selection has no index.
   */
  public static List<ChunkRead> planReads(
      SliceFetcher.Selection selection,
      BitSet buckets,
      BitSet rowGroups,
      List<Integer> columnIndexes) {
    RowGroupIndex index = selection.index();
    List<ChunkRead> reads = new ArrayList<>();
    int firstRow = 0;
    for (SourceChunk chunk : SourceChunk.divideParts(selection.table(), selection.parts(), index)) {
      ChunkRead read = new ChunkRead(new ExtractRequest(chunk, buckets, columnIndexes), firstRow);
      if (index == null || read.listRowGroups(index).intersects(rowGroups)) {
        reads.add(read);
      }
      firstRow += chunk.getRowCount();
    }
    return reads;
  }

  /** Returns a new set of the chunk's row groups in the {@code index} of its file group. */
  public BitSet listRowGroups(RowGroupIndex index) {
    BitSet rowGroups = new BitSet();
    rowGroups.set(
        index.findRowGroup(firstRow),
        index.findRowGroup(firstRow + request.chunk().getRowCount() - 1) + 1);
    return rowGroups;
  }

  public boolean isIntact(byte[] extract) {
    return ExtractCodec.isIntact(extract, request.columnIndexes().size());
  }

  /** Returns the slices of an intact reply, with the row numbers of the file group. */
  public List<Slice> decodeSlices(byte[] extract) {
    List<DataType> types =
        request.columnIndexes().stream().map(request.table().getLayout()::getType).toList();
    return ExtractCodec.decodeSlices(extract, types).stream()
        .map(slice -> new Slice(slice.rows().addOffset(firstRow), slice.columns()))
        .toList();
  }
}
