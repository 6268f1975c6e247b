package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FastparquetDurationsTest extends CatalogFixture {
  @ParameterizedTest
  @CsvSource({
    "2026.9.0, timedelta64[ms], 00:00:00.0036",
    "2027.1.0, timedelta64[s], 00:00:00.0036",
    "2027.1.0, int8, 00:00:00.0036",
    "2025.12.0, timedelta64[us], 00:00:00.0036",
    "0.7.0, timedelta64[ns], 00:00:00.0036"
  })
  void readsMicroseconds(String version, String numpyType, String expected) throws Exception {
    writeDuration(version, numpyType);
    assertThat(refreshAndScan(openCatalog(), "duration")).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "2025.12.0, int8, seconds",
    "2023.7.0, timedelta64[s], thousands of seconds",
    "2023.7.0, timedelta64[us], milliseconds",
    "2023.8.0, timedelta64[s], seconds",
    "2023.10.1, timedelta64[ms], milliseconds",
    "2026.5.0, timedelta64[ms], milliseconds",
    "2026.5.1.dev3, timedelta64[ms], milliseconds",
    "2026.11.0, timedelta64[s], seconds",
    "unknown, timedelta64[s], thousands of seconds"
  })
  void refusesUnknownUnit(String version, String numpyType, String otherUnit) throws Exception {
    writeDuration(version, numpyType);
    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("1");
    assertFailure(
        () -> refreshAndScan(openCatalog(), "duration"),
        SqlState.FEATURE_NOT_SUPPORTED,
        "column \"duration\", whose values fastparquet may have stored in %s or in microseconds"
            .formatted(otherUnit));
  }

  @Test
  void keepsTimeOfMemberWithNameOfDurationColumn() throws Exception {
    writeColumns(
        "TIME '01:00' AS duration, {'duration': TIME '12:00'} AS shift",
        "2025.12.0",
        "timedelta64[s]");
    assertThat(refreshAndScan(openCatalog(), "shift"))
        .containsExactly("{\"duration\":\"12:00:00\"}");
  }

  @ParameterizedTest
  @CsvSource({
    "2024.11.0, datetime64[s], false",
    "2025.12.0, datetime64[s], true",
    "2026.11.0, 'datetime64[s, UTC]', true",
    "2025.12.0, int8, true",
    "2025.12.0, datetime64[ms], false",
    "2027.1.0, datetime64[s], false"
  })
  void refusesTimestampsThatWriterHasDivided(String version, String numpyType, boolean isRefused)
      throws Exception {
    writeColumns("TIMESTAMP_MS '1970-01-01 00:28:29' AS duration", version, numpyType);
    if (isRefused) {
      assertFailure(
          () -> refreshAndScan(openCatalog(), "duration"),
          SqlState.FEATURE_NOT_SUPPORTED,
          "in thousands of seconds or in milliseconds");
    } else {
      assertThat(refreshAndScan(openCatalog(), "duration")).containsExactly("1970-01-01 00:28:29");
    }
  }

  private void writeDuration(String version, String numpyType) throws Exception {
    writeColumns("1 AS id, TIME '00:00:00.0036' AS duration", version, numpyType);
  }

  private void writeColumns(String columns, String version, String numpyType) throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT " + columns,
        """
        KV_METADATA {pandas: '{"creator": {"library": "fastparquet", "version": "%s"},
          "columns": [{"name": "duration", "numpy_type": "%s", "pandas_type": "%s"}]}'}
        """
            .formatted(
                version, numpyType, numpyType.equals("int8") ? "categorical" : "timedelta64"));
  }
}
