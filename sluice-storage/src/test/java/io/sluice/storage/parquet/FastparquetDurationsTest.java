package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FastparquetDurationsTest extends CatalogFixture {
  @ParameterizedTest
  @CsvSource({
    "2023.8.0, timedelta64[s], 01:00:00",
    "2023.10.1, timedelta64[ms], 00:00:03.6",
    "2026.5.0, timedelta64[ms], 00:00:03.6",
    "2026.9.0, timedelta64[ms], 00:00:00.0036",
    "2026.11.0, timedelta64[s], 01:00:00",
    "2027.1.0, timedelta64[s], 00:00:00.0036",
    "2027.1.0, int8, 00:00:00.0036",
    "2025.12.0, timedelta64[us], 00:00:00.0036",
    "0.7.0, timedelta64[ns], 00:00:00.0036"
  })
  void scalesStoredUnit(String version, String numpyType, String expected) throws Exception {
    writeDuration(version, numpyType);
    assertThat(refreshAndScan(openCatalog(), "duration")).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "2025.12.0, int8",
    "2023.7.0, timedelta64[s]",
    "2026.5.1.dev3, timedelta64[ms]",
    "unknown, timedelta64[s]"
  })
  void refusesUnknownUnit(String version, String numpyType) throws Exception {
    writeDuration(version, numpyType);
    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("1");
    assertFailure(
        () -> refreshAndScan(openCatalog(), "duration"),
        SqlState.FEATURE_NOT_SUPPORTED,
        "column \"duration\"");
  }

  private void writeDuration(String version, String numpyType) throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT 1 AS id, TIME '00:00:00.0036' AS duration",
        """
        KV_METADATA {pandas: '{"creator": {"library": "fastparquet", "version": "%s"},
          "columns": [{"name": "duration", "numpy_type": "%s", "pandas_type": "%s"}]}'}
        """
            .formatted(
                version, numpyType, numpyType.equals("int8") ? "categorical" : "timedelta64"));
  }
}
