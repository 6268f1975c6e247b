package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import io.airlift.compress.v3.lz4.Lz4Compressor;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.deltastrings.DeltaByteArrayWriter;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files of one page whose bytes the test chooses. */
class PageValidationTest extends CatalogFixture {
  @ParameterizedTest
  @ValueSource(ints = {1000, 700_000})
  void verifiesChecksumOfPageOfAnySize(int valueCount) throws IOException {
    byte[] page = encodeSequence(valueCount);
    CRC32 checksum = new CRC32();
    checksum.update(page);
    PageHeader header =
        createHeader(Encoding.PLAIN, valueCount, page.length).setCrc((int) checksum.getValue());
    writeFile(Type.INT64, CompressionCodec.UNCOMPRESSED, header, page);
    assertThat(refreshAndScan(openCatalog(), "value", "value=7")).containsExactly("7");
    page[page.length - 1] ^= 1;
    writeFile(Type.INT64, CompressionCodec.UNCOMPRESSED, header, page);
    assertCorrupt("crc=");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 700_000})
  void verifiesChecksumOfGzip(int valueCount) throws IOException {
    byte[] page = encodeSequence(valueCount);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip =
        new GZIPOutputStream(output) {
          {
            def.setLevel(Deflater.NO_COMPRESSION);
          }
        }) {
      gzip.write(page);
    }
    byte[] compressed = output.toByteArray();
    PageHeader header = createHeader(Encoding.PLAIN, valueCount, page.length);
    writeFile(Type.INT64, CompressionCodec.GZIP, header, compressed);
    assertThat(refreshAndScan(openCatalog(), "value", "value=7")).containsExactly("7");
    compressed[100] ^= 1;
    writeFile(Type.INT64, CompressionCodec.GZIP, header, compressed);
    assertCorrupt("GZIP");
  }

  @Test
  void verifiesChecksumOfLargeZstdPage() throws IOException {
    byte[] page = new byte[Long.BYTES * 700_000];
    new Random(1).nextBytes(page);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ZstdOutputStream zstd = new ZstdOutputStream(output, 1).setChecksum(true)) {
      zstd.write(page);
    }
    byte[] compressed = output.toByteArray();
    // With few values, no read reaches the checksum at the page's end.
    PageHeader header = createHeader(Encoding.PLAIN, 100, page.length);
    writeFile(Type.INT64, CompressionCodec.ZSTD, header, compressed);
    assertThat(refreshAndScan(openCatalog(), "value", "value=7")).isEmpty();
    compressed[100] ^= 1;
    writeFile(Type.INT64, CompressionCodec.ZSTD, header, compressed);
    assertCorrupt("checksum");
  }

  /** The page has a literal, a copy of its first value, and a literal of one further value. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsSnappyCopyFromStartOfLargePage(boolean isValid) throws IOException {
    byte[] literal = encodeSequence(700_000);
    int pageBytes = literal.length + 2 * Long.BYTES;
    ByteBuffer block = ByteBuffer.allocate(literal.length + 23).order(ByteOrder.LITTLE_ENDIAN);
    for (int shift = 0; shift < 28; shift += 7) {
      block.put((byte) (((pageBytes >>> shift) & 0x7F) | (shift < 21 ? 0x80 : 0)));
    }
    block.put((byte) (63 << 2)).putInt(literal.length - 1).put(literal);
    block.put((byte) ((7 << 2) | 3)).putInt(literal.length + (isValid ? 0 : 1));
    block.put((byte) (7 << 2)).putLong(-1);
    PageHeader header = createHeader(Encoding.PLAIN, 700_002, pageBytes);
    writeFile(Type.INT64, CompressionCodec.SNAPPY, header, block.array());
    if (isValid) {
      assertThat(refreshAndScan(openCatalog(), "value"))
          .hasSize(700_002)
          .startsWith("-1", "0", "0", "1");
    } else {
      assertCorrupt("corrupt");
    }
  }

  @Test
  void refusesJsonMemberThatWouldAddMembers() throws Exception {
    Path path =
        files.writeFile(
            "t/a.parquet",
            "SELECT {'a': '[1,\"b\",2]'::JSON} AS value",
            "COMPRESSION uncompressed");
    assertThat(refreshAndScan(openCatalog(), "value")).containsExactly("{\"a\":[1,\"b\",2]}");
    String content = Files.readString(path, StandardCharsets.ISO_8859_1);
    Files.writeString(
        path, content.replace("[1,\"b\",2]", " 1,\"b\":2 "), StandardCharsets.ISO_8859_1);
    assertCorrupt("not JSON");
  }

  @Test
  void readsHadoopLz4BlockOfSeveralChunks() throws IOException {
    byte[] page = encodeSequence(300);
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(block);
    output.writeInt(page.length);
    byte[] chunk = new byte[page.length];
    for (int offset = 0; offset < page.length; offset += 800) {
      int length = Lz4Compressor.create().compress(page, offset, 800, chunk, 0, chunk.length);
      output.writeInt(length);
      output.write(chunk, 0, length);
    }
    writeFile(
        Type.INT64,
        CompressionCodec.LZ4,
        createHeader(Encoding.PLAIN, 300, page.length),
        block.toByteArray());
    assertThat(refreshAndScan(openCatalog(), "value")).hasSize(300).contains("0", "150", "299");
  }

  /** A sequence begins with its block size, miniblock count, value count and first value. */
  @ParameterizedTest
  @CsvSource({
    "INT64, DELTA_BINARY_PACKED, 800104f0ffffff0700, DELTA header",
    "INT64, DELTA_BINARY_PACKED, 8080808007010100, DELTA header",
    "BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY, 800104f0ffffff0700, DELTA header",
    "BYTE_ARRAY, DELTA_BYTE_ARRAY, 8001040100800104f0ffffff0700, DELTA header",
    "BYTE_ARRAY, DELTA_BYTE_ARRAY, 80010401e0ffffff0f800104010261, prefix_length",
  })
  void refusesDeltaPageThatDeclaresTooMuch(
      Type type, Encoding encoding, String pageHex, String expectedText) throws IOException {
    byte[] page = HexFormat.of().parseHex(pageHex);
    writeFile(type, CompressionCodec.UNCOMPRESSED, createHeader(encoding, 1, page.length), page);
    assertCorrupt(expectedText);
  }

  @Test
  void streamsValuesWithLongSharedPrefixInSmallPool() throws IOException {
    byte[] page;
    try (DeltaByteArrayWriter writer =
        new DeltaByteArrayWriter(1024, 1 << 20, new HeapByteBufferAllocator())) {
      for (int index = 0; index < 500; index++) {
        writer.writeBytes(Binary.fromString("x".repeat(100_000) + index));
      }
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      writer.getBytes().writeAllTo(output);
      page = output.toByteArray();
    }
    writeFile(
        Type.BYTE_ARRAY,
        CompressionCodec.UNCOMPRESSED,
        createHeader(Encoding.DELTA_BYTE_ARRAY, 500, page.length),
        page);
    worker = new TestWorker(directory.toString(), 48 << 20);
    assertThat(worker.readTable(openCatalog().getSnapshot().findTable("t")))
        .extracting(row -> Integer.valueOf(row.getFirst().toText().substring(100_000)))
        .hasSize(500)
        .doesNotHaveDuplicates();
  }

  private void assertCorrupt(String expectedText) {
    worker = new TestWorker(directory.toString(), 1 << 28);
    assertFailure(
        () -> refreshAndScan(openCatalog(), "value"), SqlState.DATA_CORRUPTED, expectedText);
  }

  private static byte[] encodeSequence(int valueCount) {
    ByteBuffer page = ByteBuffer.allocate(Long.BYTES * valueCount).order(ByteOrder.LITTLE_ENDIAN);
    LongStream.range(0, valueCount).forEach(page::putLong);
    return page.array();
  }

  private static PageHeader createHeader(Encoding encoding, int valueCount, int pageBytes) {
    return new PageHeader(PageType.DATA_PAGE, pageBytes, 0)
        .setData_page_header(new DataPageHeader(valueCount, encoding, Encoding.RLE, Encoding.RLE));
  }

  private void writeFile(Type type, CompressionCodec codec, PageHeader header, byte[] page)
      throws IOException {
    byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(magic);
    Util.writePageHeader(header.setCompressed_page_size(page.length), output);
    output.write(page);
    int footerStart = output.size();
    int rowCount = header.getData_page_header().getNum_values();
    int chunkBytes = footerStart - magic.length;
    ColumnMetaData column =
        new ColumnMetaData(
            type,
            List.of(),
            List.of("value"),
            codec,
            rowCount,
            chunkBytes,
            chunkBytes,
            magic.length);
    Util.writeFileMetaData(
        new FileMetaData(
            1,
            List.of(
                new SchemaElement("root").setNum_children(1),
                new SchemaElement("value")
                    .setType(type)
                    .setRepetition_type(FieldRepetitionType.REQUIRED)),
            rowCount,
            List.of(
                new RowGroup(
                    List.of(new ColumnChunk(0).setMeta_data(column)), chunkBytes, rowCount))),
        output);
    new DataOutputStream(output).writeInt(Integer.reverseBytes(output.size() - footerStart));
    output.write(magic);
    Files.write(writeText("t/a.parquet", ""), output.toByteArray());
  }
}
