package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.LittleEndian;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

/** Reads files whose footers are changed to those of other writers. */
class FooterParserTest extends CatalogFixture {
  @Test
  void ignoresMinimumAboveMaximum() throws Exception {
    writeFile(
        "FROM range(10) t(id)",
        footer -> {
          Statistics statistics = getStatistics(footer);
          byte[] min = statistics.getMin_value();
          statistics.setMin_value(statistics.getMax_value()).setMax_value(min);
        });
    assertThat(refreshAndScan(openCatalog(), "id", "id=5")).containsExactly("5");
  }

  @Test
  void ignoresNullCountThatContradictsBounds() throws Exception {
    writeFile("FROM range(10) t(id)", footer -> getStatistics(footer).setNull_count(10));
    assertThat(refreshAndScan(openCatalog(), "id", "id=5")).containsExactly("5");
  }

  @Test
  void readsLegacyTimestampAsInstant() throws Exception {
    writeFile(
        "SELECT TIMESTAMP '2024-03-01 12:00' AS time",
        footer -> footer.getSchema().get(1).unsetLogicalType());
    assertThat(refreshAndScan(openCatalog(), "time")).containsExactly("2024-03-01 12:00:00+00");
  }

  @Test
  void failsOnlyForWideDecimalsThatDoNotFit() throws Exception {
    writeFile(
        "SELECT 1.25::DECIMAL(38, 2) AS small, repeat('a', 32)::BLOB AS large",
        footer ->
            footer
                .getSchema()
                .subList(1, 3)
                .forEach(element ->
                    element
                        .setConverted_type(ConvertedType.DECIMAL)
                        .setPrecision(76)
                        .setScale(2)
                        .unsetLogicalType()));
    assertThat(refreshAndScan(openCatalog(), "small")).containsExactly("1.25");
    assertFailure(
        () -> refreshAndScan(openCatalog(), "large"),
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "a.parquet");
  }

  @Test
  void readsZstdFrameWithLargeWindow() throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT repeat('x', 10000) || i AS text FROM range(1000) t(i)",
        "COMPRESSION zstd",
        "COMPRESSION_LEVEL 20");
    assertThat(refreshAndScan(openCatalog(), "text"))
        .hasSize(1000)
        .contains("x".repeat(10000) + 999);
  }

  private static Statistics getStatistics(FileMetaData footer) {
    return footer.getRow_groups().getFirst().getColumns().getFirst().getMeta_data().getStatistics();
  }

  private void writeFile(String query, Consumer<FileMetaData> editor) throws Exception {
    Path path = files.writeFile("t/a.parquet", query);
    byte[] content = Files.readAllBytes(path);
    int trailerStart = content.length - 2 * Integer.BYTES;
    int footerStart = trailerStart - LittleEndian.readInt(content, trailerStart);
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(content, footerStart, content.length));
    editor.accept(footer);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, footerStart);
    Util.writeFileMetaData(footer, output);
    ByteBuffer.wrap(content)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(trailerStart, output.size() - footerStart);
    output.write(content, trailerStart, content.length - trailerStart);
    Files.write(path, output.toByteArray());
  }
}
