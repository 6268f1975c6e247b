package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.TypeKind;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTypeTest extends CatalogFixture {
  @ParameterizedTest
  @CsvSource({
    "part,2024-01-01,2024-01-02 10%3A30%3A00.000000000,2024-01-01 00:00:00,2024-01-02 10:30:00",
    "part,2024-01-01T02%3A00+02,2024-01-02 00%3A00Z,2024-01-01 00:00:00+00,2024-01-02 00:00:00+00",
    "part,2024-01-01,2024-01-01T00%3A00,2024-01-01,2024-01-01T00:00",
    "part,2024-01-01T08%3A00Z,2024-01-01T10%3A00+02,2024-01-01T08:00Z,2024-01-01T10:00+02",
    "part,1.25,2,1.25,2",
    "part,M%25EF%25BF%25BD,M%EF%BF%BD,M%EF%BF%BD,M\uFFFD",
    "part,%FF,ü%20+,%FF,ü +",
    "part,1.11,1.9,1.11,1.9",
    "part,1,1.0,1,1.0",
    "part,1e-02,1.0E1,0.01,10",
    "part,1e-40,12345678901234567891,0.0000000000000000000000000000000000000001,12345678901234567891",
    "part,0.5,1.234567890123456789012345678901234567891,0.5,1.234567890123456789012345678901234567891",
    "part,2024-01-01,2024-01-02 00%3A00%3A00.000000001,2024-01-01,2024-01-02 00:00:00.000000001",
    "part,1.1,1.10,1.1,1.10",
    "part,1.10,1.9,1.10,1.9",
    "part,007,1.5,007,1.5",
    "part,1.5,12e34,1.5,12e34",
    "tenant_id,1.1,1.10,1.1,1.10"
  })
  void infersTypeOfAllValues(
      String name, String first, String second, String expectedFirst, String expectedSecond)
      throws Exception {
    files.writeFile("t/%s=%s/a.parquet".formatted(name, first), "SELECT 1 AS id");
    files.writeFile("t/%s=%s/a.parquet".formatted(name, second), "SELECT 2 AS id");
    assertThat(refreshAndScan(openCatalog(), name)).containsExactly(expectedFirst, expectedSecond);
  }

  @ParameterizedTest
  @CsvSource({
    "'1.5::DECIMAL(5,1)',1.25,1.25",
    "1,1.25,1.25",
    "0.5::REAL,0.1,0.1",
    "DATE '2023-01-01',2024-01-01 10%3A30%3A00,2024-01-01 10:30:00",
    "DATE '2023-01-01',2024-01-01 00%3A00%3A00,2024-01-01",
    "TIMESTAMP '2023-01-01',2024-01-01 02%3A00%3A00+02,2024-01-01 00:00:00+00"
  })
  void widensStoredColumnForPartitionValue(String stored, String value, String expected)
      throws Exception {
    writeFiles(stored, value);
    assertThat(refreshAndScan(openCatalog(), "part", "id=2")).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "TIMESTAMP '2023-01-01',2024-01-01 00%3A00%3A00.0000001",
    "TIME '10:00',10%3A00%3A00.0000001",
    "0.5::DOUBLE,9007199254740993"
  })
  void refusesValueThatWouldBeRounded(String stored, String value) throws Exception {
    writeFiles(stored, value);
    assertFailure(
        () -> refreshAndScan(openCatalog(), "part"), SqlState.DATATYPE_MISMATCH, "partition value");
  }

  @Test
  void widensStoredColumnForValuesThatAloneWouldBeText() throws Exception {
    writeFiles("7", "1");
    files.writeFile("t/part=1.0/c.parquet", "SELECT 3 AS id");
    files.writeFile("t/part=1.5/d.parquet", "SELECT 4 AS id");
    assertThat(refreshAndScan(openCatalog(), "part")).containsExactly("1.0", "1.0", "1.5", "7.0");
  }

  @ParameterizedTest
  @CsvSource({
    "VARCHAR,10,BIGINT",
    "VARCHAR,2024-01-01,DATE",
    "DOUBLE,10,BIGINT",
    "INTEGER,a,TEXT",
    "INTEGER[],10,BIGINT",
    "BOOLEAN,true,BOOLEAN",
    "BOOLEAN,no,TEXT",
    "DOUBLE,007,TEXT",
    "BLOB,a,TEXT",
    "TIME,10:00,TEXT",
    "TIME,10:00:00,TIME",
    "VARCHAR,NULL,TEXT"
  })
  void ignoresTypeOfColumnOfNulls(String declaredType, String value, TypeKind expectedKind)
      throws Exception {
    writeFiles("NULL::" + declaredType, value);
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "part", "id=1")).containsExactly("");
    assertThat(refreshAndScan(catalog, "part", "id=2")).hasSize(1);
    assertThat(
            requireNonNull(catalog.getSnapshot().findTable("t")).getColumns().get(1).type().kind())
        .isEqualTo(expectedKind);
  }

  private void writeFiles(String stored, String value) throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id, %s AS part".formatted(stored));
    files.writeFile("t/part=%s/b.parquet".formatted(value), "SELECT 2 AS id");
  }
}
