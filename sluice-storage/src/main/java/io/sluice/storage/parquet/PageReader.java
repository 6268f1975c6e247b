package io.sluice.storage.parquet;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ObjectStream;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.ScopedBudget;
import java.io.IOException;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/** Iterates over the pages of a column chunk and exposes their levels and value bytes. */
final class PageReader {
  private final ReadableObject object;
  private final ParquetField.Primitive leaf;
  private final PageDecompressor decompressor;
  private final ScopedBudget headerBudget;
  private final ByteInput chunkInput;
  private final ByteInput valueInput;
  private final ByteInput repetitionInput;
  private final ByteInput definitionInput;
  private final ByteInput checksumInput;
  private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
  private long chunkEnd;

  /** The bytes of the chunk that follow the current page. */
  private long followingBytes;

  PageReader(
      ReadableObject object,
      ParquetField.Primitive leaf,
      PageBuffers buffers,
      MemoryBudget budget) {
    this.object = object;
    this.leaf = leaf;
    this.decompressor = new PageDecompressor(buffers, budget);
    this.headerBudget = new ScopedBudget(budget);
    this.chunkInput = new ByteInput(buffers, budget);
    this.valueInput = new ByteInput(buffers, budget);
    this.repetitionInput = new ByteInput(buffers, budget);
    this.definitionInput = new ByteInput(buffers, budget);
    this.checksumInput = new ByteInput(buffers, budget);
  }

  void openChunk(ColumnChunk chunk) {
    chunkInput.resetToStream(
        new ObjectStream(object, chunk.offset()), chunk.length(), object.getPreferredReadBytes());
    codec = chunk.codec();
    chunkEnd = chunk.offset() + chunk.length();
    followingBytes = chunk.length();
  }

  /** Skips what remains of the current page and returns the header of the next one. */
  PageHeader readHeader() throws IOException {
    chunkInput.skipBytes(chunkInput.getRemainingBytes() - followingBytes);
    PageHeader header = PageHeaderTransport.readHeader(chunkInput, headerBudget);
    followingBytes = chunkInput.getRemainingBytes() - header.getCompressed_page_size();
    if (followingBytes < 0
        || header.getCompressed_page_size() < 0
        || header.getUncompressed_page_size() < 0) {
      throw new MalformedParquetException(
          "page with compressed_page_size=%d, uncompressed_page_size=%d does not fit its chunk"
              .formatted(header.getCompressed_page_size(), header.getUncompressed_page_size()));
    }
    return header;
  }

  /** Fills the three inputs from the page whose {@code header} was just read. */
  void openPage(PageHeader header) throws IOException {
    int compressedBytes = header.getCompressed_page_size();
    int pageBytes = header.getUncompressed_page_size();
    if (header.isSetCrc()) {
      verifyChecksum(header.getCrc(), compressedBytes);
    }
    CompressionCodec pageCodec = codec;
    if (header.getType() == PageType.DATA_PAGE_V2) {
      var page = header.getData_page_header_v2();
      chunkInput.moveBytes(page.getRepetition_levels_byte_length(), repetitionInput);
      chunkInput.moveBytes(page.getDefinition_levels_byte_length(), definitionInput);
      int levelBytes =
          page.getRepetition_levels_byte_length() + page.getDefinition_levels_byte_length();
      compressedBytes -= levelBytes;
      pageBytes -= levelBytes;
      pageCodec = page.isIs_compressed() ? codec : CompressionCodec.UNCOMPRESSED;
    }
    long position = chunkEnd - chunkInput.getRemainingBytes();
    int length = compressedBytes;
    Supplier<ByteInput> rereader = () -> rereadBytes(position, length);
    if (!header.isSetCrc()) {
      // Drops the previous page's decoder, because only one is reserved.
      valueInput.resetToLength(0);
      decompressor.verifyStream(pageCodec, chunkInput, compressedBytes, pageBytes, rereader);
    }
    decompressor.decompressPage(
        pageCodec, chunkInput, compressedBytes, pageBytes, rereader, valueInput);
    if (header.getType() == PageType.DATA_PAGE) {
      var page = header.getData_page_header();
      moveLevels(leaf.repetitionLevel(), page.getRepetition_level_encoding(), repetitionInput);
      moveLevels(leaf.definitionLevel(), page.getDefinition_level_encoding(), definitionInput);
    }
  }

  ByteInput getValueInput() {
    return valueInput;
  }

  ByteInput getRepetitionInput() {
    return repetitionInput;
  }

  ByteInput getDefinitionInput() {
    return definitionInput;
  }

  private void moveLevels(int maxLevel, Encoding encoding, ByteInput target) {
    if (maxLevel == 0) {
      return;
    }
    if (encoding != Encoding.RLE) {
      throw QueryException.createUnsupported("Parquet level encoding " + encoding);
    }
    valueInput.moveBytes(valueInput.readInt(), target);
  }

  private void verifyChecksum(int expectedChecksum, int compressedBytes) {
    CRC32 checksum = new CRC32();
    if (compressedBytes <= PageDecompressor.MAX_BUFFERED_PAGE_BYTES) {
      int offset = chunkInput.requireBytes(compressedBytes);
      checksum.update(chunkInput.getBuffer(), offset, compressedBytes);
    } else {
      // The page is read twice, because a scan may use its first values and never read the rest.
      int windowBytes = object.getPreferredReadBytes();
      rereadBytes(chunkEnd - chunkInput.getRemainingBytes(), compressedBytes);
      while (checksumInput.getRemainingBytes() > 0) {
        int length = (int) Math.min(windowBytes, checksumInput.getRemainingBytes());
        int offset = checksumInput.consumeBytes(length);
        checksum.update(checksumInput.getBuffer(), offset, length);
      }
    }
    if ((int) checksum.getValue() != expectedChecksum) {
      throw new MalformedParquetException(
          "page has crc=%08x, expected %08x".formatted(checksum.getValue(), expectedChecksum));
    }
  }

  private ByteInput rereadBytes(long position, int length) {
    checksumInput.resetToStream(
        new ObjectStream(object, position), length, object.getPreferredReadBytes());
    return checksumInput;
  }
}
