package io.sluice.execution.result;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * Collects the metadata of a result's row groups, and emits the file's footer in pieces. The footer
 * of a wide result can be larger than a coordinator's heap, so it never exists as a whole: each row
 * group's part stays compressed, as its worker wrote it, until its piece is taken.
 */
final class ParquetFooterBuilder {
  private static final int PIECE_BYTES = 64 << 10;
  private static final int ENTRY_BYTES = 64;

  /**
   * In Thrift's compact protocol, the header of a list of structs whose length follows as a varint.
   */
  private static final int LONG_STRUCT_LIST_HEADER = 0xFC;

  /** The header of an empty list of row groups, and the end of the enclosing struct. */
  private static final int EMPTY_END_BYTES = 2;

  private record Entry(long fileOffset, byte[] compressedFooter) {}

  private final List<SchemaElement> schema;
  private final List<List<String>> paths;
  private final List<Entry> entries = new ArrayList<>();
  private long rowCount;
  private long retainedBytes;

  ParquetFooterBuilder(List<SchemaElement> schema, List<List<String>> paths) {
    this.schema = schema;
    this.paths = paths;
  }

  /**
   * Adds the row group at {@code fileOffset}, which {@code footer} of {@link RowGroupWriter}
   * describes.
   */
  void addRowGroup(long fileOffset, long groupRowCount, byte[] footer) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(compressed, deflater)) {
      output.write(footer);
    }
    entries.add(new Entry(fileOffset, compressed.toByteArray()));
    rowCount += groupRowCount;
    retainedBytes += ENTRY_BYTES + compressed.size();
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the footer, its length and the magic number. */
  Iterator<byte[]> createPieces(List<KeyValue> keyValues) {
    FileMetaData footer = new FileMetaData(1, schema, rowCount, List.of());
    byte[] requiredFields = serializeMetadata(footer);
    byte[] allFields =
        serializeMetadata(footer.setCreated_by("sluice").setKey_value_metadata(keyValues));

    ByteArrayOutputStream piece = new ByteArrayOutputStream();
    piece.write(requiredFields, 0, requiredFields.length - EMPTY_END_BYTES);
    piece.write(LONG_STRUCT_LIST_HEADER);
    int remainder = entries.size();
    for (; remainder > 0x7F; remainder >>>= 7) {
      piece.write(remainder | 0x80);
    }
    piece.write(remainder);
    return new PieceIterator(
        piece, Arrays.copyOfRange(allFields, requiredFields.length - 1, allFields.length));
  }

  private final class PieceIterator implements Iterator<byte[]> {
    private final ByteArrayOutputStream piece;
    private final byte[] lastFields;
    private int entryIndex;
    private long takenBytes;
    private boolean isFinished;

    PieceIterator(ByteArrayOutputStream firstFields, byte[] lastFields) {
      this.piece = firstFields;
      this.lastFields = lastFields;
    }

    @Override
    public boolean hasNext() {
      return !isFinished;
    }

    @Override
    public byte[] next() {
      if (isFinished) {
        throw new NoSuchElementException();
      }
      while (entryIndex < entries.size() && piece.size() < PIECE_BYTES) {
        appendRowGroup(restoreRowGroup(entries.get(entryIndex++)), piece);
      }
      if (entryIndex == entries.size()) {
        isFinished = true;
        piece.writeBytes(lastFields);
        ParquetResultFile.writeSuffix(takenBytes + piece.size(), piece);
      }
      takenBytes += piece.size();
      byte[] bytes = piece.toByteArray();
      piece.reset();
      return bytes;
    }
  }

  /** Returns the row group with its column names and its offsets in the file. */
  private RowGroup restoreRowGroup(Entry entry) {
    RowGroup group;
    try (InputStream input =
        new InflaterInputStream(new ByteArrayInputStream(entry.compressedFooter()))) {
      group =
          Util.readFileMetaData(new ByteArrayInputStream(input.readAllBytes()))
              .getRow_groups()
              .getFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int column = 0; column < paths.size(); column++) {
      ColumnMetaData chunk = group.getColumns().get(column).getMeta_data();
      chunk
          .setPath_in_schema(paths.get(column))
          .setData_page_offset(entry.fileOffset() + chunk.getData_page_offset());
      if (chunk.isSetDictionary_page_offset()) {
        chunk.setDictionary_page_offset(entry.fileOffset() + chunk.getDictionary_page_offset());
      }
    }
    return group.setFile_offset(entry.fileOffset());
  }

  /**
   * The library serializes a row group only within a footer, as the last element of its last field.
   */
  private static void appendRowGroup(RowGroup group, ByteArrayOutputStream output) {
    FileMetaData wrapper = new FileMetaData(1, List.of(), 0, List.of());
    int emptyLength = serializeMetadata(wrapper).length;
    byte[] bytes = serializeMetadata(wrapper.setRow_groups(List.of(group)));
    output.write(bytes, emptyLength - 1, bytes.length - emptyLength);
  }

  static byte[] serializeMetadata(FileMetaData metadata) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      Util.writeFileMetaData(metadata, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }
}
