package io.sluice.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.v3.xxhash.XxHash64Hasher;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.io.ByteArrayInputStream;
import java.sql.SQLException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

final class HttpQueryClientTest {
  private static final String ROWS =
      """
      {"type":"schema","query_id":"q","columns":[{"name":"a"},{"name":"b"},{"name":"c"}]}
      {"type":"batch","sequence":0,"rows":[[1.50,null,true]]}
      """;
  private static final long CHECKSUM =
      XxHash64Hasher.hash(HexFormat.of().parseHex("00000004312e3530" + "ffffffff" + "0000000174"));

  @Test
  void verifiesEndMarkerAgainstTextForms() throws SQLException {
    QueryResult result = readResponse(ROWS + formatEndLine(1, CHECKSUM));
    assertThat(result.hasEndMarker()).isTrue();
    assertThat(result.decodeRows().getFirst()).containsExactly("1.50", null, "t");
  }

  @Test
  void rejectsIncompleteOrCorruptResponses() {
    assertThatThrownBy(() -> readResponse(ROWS)).hasMessageContaining("no end marker");
    assertThatThrownBy(() -> readResponse(ROWS + formatEndLine(2, CHECKSUM)))
        .hasMessageContaining("row_count=2");
    assertThatThrownBy(() ->
            readResponse(
                ROWS.replace("\"sequence\":0", "\"sequence\":1") + formatEndLine(1, CHECKSUM)))
        .hasMessage("Batch has sequence=1, expected=0");
    assertThatThrownBy(() -> readResponse(ROWS + formatEndLine(1, 0)))
        .hasMessageContaining("checksum=0000000000000000");
    assertThatThrownBy(() ->
            readResponse(
                ROWS + "{\"type\":\"error\",\"sqlstate\":\"53200\",\"message\":\"out of memory\"}"))
        .hasMessage("out of memory");
  }

  private static String formatEndLine(long rowCount, long checksum) {
    return "{\"type\":\"end\",\"row_count\":%d,\"checksum\":\"%016x\"}%n"
        .formatted(rowCount, checksum);
  }

  private static QueryResult readResponse(String text) throws SQLException {
    return HttpQueryClient.readResponse(
        new ByteArrayInputStream(text.getBytes(UTF_8)), new ResultBuilder(1024));
  }
}
