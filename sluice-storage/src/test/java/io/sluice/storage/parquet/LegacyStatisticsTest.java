package io.sluice.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.LittleEndian;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.source.ColumnConstraint;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Old writers compared all values as signed, and could omit the count of NULLs. */
class LegacyStatisticsTest extends CatalogFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "['a', 'aé', 'ab', 'b'];61;62;aé",
        "['é', 'a', 'éa', 'z'];c3a9;7a;a",
        "['aé', 'ab', 'b'];61c3a9;62;ab",
        "[1, 4000000000, 5]::UINTEGER[];00286bee;05000000;1",
        "[1.28, 1.00, 2.56]::DECIMAL(20, 2)[];00000000000000000000000000000080;00000000000000000000000000000100;1.00",
        "[7, 7]::INTEGER[];07000000;07000000;7"
      })
  void findsValueAndNull(String values, String minHex, String maxHex, String value)
      throws Exception {
    Path path =
        files.writeFile(
            "t/a.parquet", "SELECT unnest(list_append(%s, NULL)) AS item".formatted(values));
    replaceStatistics(
        path,
        new Statistics()
            .setMin(HexFormat.of().parseHex(minHex))
            .setMax(HexFormat.of().parseHex(maxHex)));
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    assertThat(scanTable(snapshot, "item", "item=" + value)).containsOnly(value);
    List<Column> columns = snapshot.findTable("t").getColumns();
    List<ColumnConstraint> isNull =
        List.of(
            new ColumnConstraint(columns.getFirst(), ScanPredicate.Comparison.IS_NULL, List.of()));
    assertThat(worker.readRows(snapshot.selectSplits("t", columns, isNull), columns, isNull))
        .hasSize(1);
  }

  private static void replaceStatistics(Path path, Statistics statistics) throws IOException {
    byte[] content = Files.readAllBytes(path);
    int footerEnd = content.length - 2 * Integer.BYTES;
    int footerStart = footerEnd - LittleEndian.readInt(content, footerEnd);
    FileMetaData metadata =
        Util.readFileMetaData(new ByteArrayInputStream(content, footerStart, footerEnd));
    metadata.unsetColumn_orders();
    metadata
        .getRow_groups()
        .getFirst()
        .getColumns()
        .getFirst()
        .getMeta_data()
        .setStatistics(statistics);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, footerStart);
    Util.writeFileMetaData(metadata, output);
    new DataOutputStream(output).writeInt(Integer.reverseBytes(output.size() - footerStart));
    output.write("PAR1".getBytes(UTF_8));
    Files.write(path, output.toByteArray());
  }
}
