package io.sluice.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.ingest.row.BatchParser;
import io.sluice.ingest.row.RowChunk;
import io.sluice.ingest.row.RowCollector;
import io.sluice.ingest.row.RowFormat;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.runtime.error.QueryException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowParsingTest {
  private static final RowFormat JSON = new RowFormat.Json(UTF_8);
  private static final RowFormat CSV = new RowFormat.Csv(UTF_8);
  private static final List<String> COPY_COLUMNS = List.of("tenant_id", "event_name");
  private static final RowFormat COPY_TEXT =
      new RowFormat.Copy(false, COPY_COLUMNS, false, '\t', '"', "\\N");
  private static final RowFormat COPY_CSV =
      new RowFormat.Copy(true, COPY_COLUMNS, true, ',', '"', "");

  private static TableDefinition table;

  @BeforeAll
  static void createTable(@TempDir Path directory) throws IOException {
    table =
        new TestTable(
                directory,
                "tenant_id int not null, event_name text, seen timestamp, price numeric(5,2), body json, days date[]",
                TestTable.DEFAULT_SETTINGS)
            .definition;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"Tenant_ID": "7", "event_name": 1.50}                  | tenant_id=7 event_name=1.50
          [{"tenant_id": 7.0, "price": 1.005}]                    | tenant_id=7 price=1.01
          {"tenant_id": 7, "seen": "2026-01-02T03:00:00+02:00"}   | tenant_id=7 seen=2026-01-02T01:00:00
          {"tenant_id": 7, "body": {"b": 0.10, "a": [1e2, null]}} | tenant_id=7 body={"a": [100, null], "b": 0.10}
          {"tenant_id": 7, "seen": "Fri, 02 Jan 2026 03:00 GMT"}  | tenant_id=7 seen=2026-01-02T03:00:00
          {"tenant_id": 7, "seen": "2026/1/2 3:00 Asia/Tokyo"}    | tenant_id=7 seen=2026-01-01T18:00:00
          {"tenant_id": 7, "seen": "2-Jan-2026"}                  | tenant_id=7 seen=2026-01-02T00:00:00
          {"tenant_id": 7, "seen": "20260102T030000Z"}            | tenant_id=7 seen=2026-01-02T03:00:00
          {"tenant_id": 7, "body": "text", "days": null}          | tenant_id=7 body="text"
          {"tenant_id": 7, "days": ["2026-01-31", null]}          | tenant_id=7 days={2026-01-31,NULL}
          """)
  void readsJsonValues(String json, String expected) {
    assertThat(parseRows(JSON, json)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"tenant_id": 2147483648}                   | line 2, column "tenant_id": value "2147483648" is out of range
          {"tenant_id": 1.5}                          | line 2, column "tenant_id": invalid input syntax for type integer: "1.5"
          {"tenant_id": 1e999999999}                  | line 2, column "tenant_id": invalid input syntax
          {"event_name": "a"}                         | line 2, column "tenant_id": the value is missing or NULL
          {"tenant_id": 1, "nmae": "a"}               | line 2: table "events" has no column "nmae"
          {"tenant_id": 1, "TENANT_ID": 2}            | line 2, column "tenant_id": the row has this column twice
          {"tenant_id": 1, "seen": 1767225600}        | line 2, column "seen": the unit of the number 1767225600
          {"tenant_id": 1, "seen": "260101"}          | line 2, column "seen": the unit of the number 260101
          {"tenant_id": 1, "seen": "01/02/2026"}      | line 2, column "seen": "01/02/2026" is no unambiguous date
          {"tenant_id": 1, "seen": "01-02-26"}        | line 2, column "seen": "01-02-26" is no unambiguous date
          {"tenant_id": 1, "seen": "Mon 01/02/2026"}  | line 2, column "seen": "Mon 01/02/2026" is no unambiguous date
          {"tenant_id": 1, "seen": "10:00 1/2/2026"}  | line 2, column "seen": "10:00 1/2/2026" is no unambiguous date
          {"tenant_id": 1, "seen": "01-Feb-03"}       | line 2, column "seen": "01-Feb-03" is no unambiguous date
          {"tenant_id": 1, "seen": "2026-01-01 UTC+2"} | line 2, column "seen": "UTC+2" in
          {"tenant_id": 1, "seen": "2026-01-01 IST"}  | line 2, column "seen": "IST" in
          {"tenant_id": 1, "days": "{1.2.2026}"}      | line 2, column "days": "1.2.2026" is no unambiguous date
          {"tenant_id": 1, "seen": "infinity"}        | line 2, column "seen": Iceberg cannot store an infinite
          {"tenant_id": 1, "price": 1000}             | line 2, column "price": numeric field overflow
          {"tenant_id": 1, "event_name": {"a": 1}}    | line 2, column "event_name": type text cannot hold {"a":1}
          {"tenant_id": 1, "event_name": "a\\u0000"}  | line 2, column "event_name": text cannot have U+0000
          {"tenant_id": 1, "event_name": "\\ud800"}   | line 2, column "event_name": text cannot have U+D800
          {"tenant_id": 1, "body": NaN}               | line 2, column "body":
          {"tenant_id": 1                             | line 2, column "tenant_id": invalid JSON
          [{"tenant_id": 1}                           | line 2: invalid JSON
          7                                           | line 2: a row must be a JSON object, not 7
          """)
  void namesTheLineAndColumnOfABadRow(String json, String expected) {
    assertThatThrownBy(() -> parseRows(JSON, "{\"tenant_id\": 1}\n" + json))
        .isInstanceOf(QueryException.class)
        .hasMessageStartingWith(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tenant_id,event_name\n1,é\n2,\"\"\n3,",
        "\uFEFFevent_name;Tenant ID;\r\né;1;\r\n;;\r\n\"\";2;\r\n;3;\r\n\r\n",
        "Export of May, final\n\ntenant_id\tevent_name\n1\té\n2\t\"\"\n3\t\n",
        "sep=|\ntenant_id|event_name|price\n1|é|NULL\n2|\"\"| \n3||\"\"\n"
      })
  void readsCsvAsPeopleWriteIt(String csv) {
    List<String> expected =
        List.of("tenant_id=1 event_name=é", "tenant_id=2 event_name=", "tenant_id=3");
    assertThat(parseRows(CSV, csv)).isEqualTo(expected);
    byte[] utf16 = ("\uFEFF" + csv.replace("\uFEFF", "")).getBytes(UTF_16LE);
    assertThat(parseRows(CSV, utf16, null)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1,a~2,b                           | line 1: table "events" has no column "1"
          tenant_id,event_name~1            | line 2: the row has field_count=1, but the header has 2
          tenant_id,event_name~1,a,b        | line 2: the row has field_count=3
          tenant_id,~1,a                    | line 2: field 2 has the value "a", but no name
          tenant_id,event_name~1,"a~b"~x,c  | line 4, column "tenant_id": invalid input syntax for type integer: "x"
          tenant_id,event_name~1,"a~2,b~    | line 2: invalid CSV
          tenant_id,event_name~1,"a"b       | line 2: invalid CSV
          tenant_id;price~1;1,5             | line 2, column "price": invalid input syntax for type numeric: "1,5"
          """)
  void refusesCsvThatItWouldMisread(String csv, String expected) {
    assertThatThrownBy(() -> parseRows(CSV, csv.replace('~', '\n')))
        .hasMessageStartingWith(expected);
  }

  @Test
  void namesTheLineOfAnInvalidByte() {
    byte[] content = "tenant_id,event_name\n1,a\n2,é\n".getBytes(ISO_8859_1);
    assertThatThrownBy(() -> parseRows(CSV, content, null))
        .hasMessageStartingWith("line 3: byte 0xe9");
    assertThat(parseRows(new RowFormat.Csv(ISO_8859_1), content, null))
        .endsWith("tenant_id=2 event_name=é");
  }

  @Test
  void readsTheFormatsOfCopy() {
    assertThat(parseRows(COPY_TEXT, "1\ta\\tb\\\\N\\303\\xa9\\x\n2\t\\N\r\n3\t\n\\.\n"))
        .containsExactly(
            "tenant_id=1 event_name=a\tb\\Néx", "tenant_id=2", "tenant_id=3 event_name=");
    assertThat(parseRows(COPY_CSV, "a,b\n1,\n2,\"\"\n\\.\n"))
        .containsExactly("tenant_id=1", "tenant_id=2 event_name=");
    assertThatThrownBy(() -> parseRows(COPY_TEXT, "1\ta\n\\.\n2\tb\n"))
        .hasMessageContaining("follows");
  }

  @Test
  void givesRowsTheTenantOfTheirWriter() {
    assertThat(parseRows(JSON, "{} {\"tenant_id\": 7}".getBytes(UTF_8), "7"))
        .containsExactly("tenant_id=7", "tenant_id=7");
    for (String other : List.of("8", "null")) {
      byte[] content = ("{} {\"tenant_id\": " + other + "}").getBytes(UTF_8);
      assertThatThrownBy(() -> parseRows(JSON, content, "7"))
          .hasMessageContaining("may write only rows of tenant \"7\"");
    }
    assertThatThrownBy(() -> parseRows(JSON, "{}".getBytes(UTF_8), "007"))
        .isInstanceOf(QueryException.class);
  }

  @Test
  void answersAnyChangedContentWithRowsOrAnErrorOfTheClient() {
    Random random = new Random(1);
    List<RowFormat> formats =
        List.of(JSON, CSV, COPY_TEXT, COPY_CSV, new RowFormat.Arrow(), new RowFormat.Parquet());
    List<String> samples =
        List.of(
            "{\"tenant_id\": 1, \"seen\": \"2026-01-02 03:04\", \"body\": [1.5e3, {}], \"days\": [\"2026-01-01\"], \"price\": 1e1}",
            "tenant_id,days,seen,body\n1,\"{2026-01-01}\",2026-01-02 03:04,\"{\"\"a\"\":1}\"\n",
            "1\t\\x41\\101\\n\n");
    String alphabet = "{}[]\",:\\\t\n.-eEx09 ";
    for (int round = 0; round < 20_000; round++) {
      char[] text = samples.get(round % samples.size()).toCharArray();
      for (int count = random.nextInt(3); count >= 0; count--) {
        text[random.nextInt(text.length)] = alphabet.charAt(random.nextInt(alphabet.length()));
      }
      RowFormat format =
          formats.get(round % 50 == 0 ? random.nextInt(formats.size()) : round % samples.size());
      try {
        parseRows(format, new String(text));
      } catch (QueryException error) {
        assertThat(error.getSqlState().getCode()).as(new String(text)).doesNotStartWith("XX");
      }
    }
  }

  private static List<String> parseRows(RowFormat format, String text) {
    return parseRows(format, text.getBytes(UTF_8), null);
  }

  /** Returns each row as the names and values of its columns that are not NULL. */
  private static List<String> parseRows(RowFormat format, byte[] content, String tenant) {
    RowCollector collector = new RowCollector(table, tenant, ZoneOffset.UTC, TestTable.UNLIMITED);
    new BatchParser(TestTable.FOOTER_MEMORY).parseRows(format, content, content.length, collector);
    List<String> rows = new ArrayList<>();
    for (RowChunk chunk : collector.finishRows()) {
      for (int row = 0; row < chunk.getRowCount(); row++) {
        StringJoiner text = new StringJoiner(" ");
        for (int index = 0; index < chunk.columns().length; index++) {
          Value value = chunk.columns()[index].getValue(row);
          if (!value.isNull()) {
            text.add(
                table.columns().get(index).getName()
                    + "="
                    + TextFormatter.formatStoredValue(table.columns().get(index).type(), value));
          }
        }
        rows.add(text.toString());
      }
    }
    return rows;
  }
}
