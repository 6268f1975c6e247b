package io.sluice.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.config.ConfigurationException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultPrinterTest {
  private static final List<String> COLUMN_NAMES = List.of("sum", "count", "sum");

  private final StringWriter output = new StringWriter();

  @Test
  void rejectsDuplicateColumnNamesInJson() {
    ResultPrinter printer = new ResultPrinter(ResultPrinter.Format.JSON, new PrintWriter(output));
    assertThatThrownBy(() -> printer.printHeader(COLUMN_NAMES))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("column_name=\"sum\"");
    assertThat(output.toString()).isEmpty();
  }

  @Test
  void printsDuplicateColumnNamesInCsv() {
    new ResultPrinter(ResultPrinter.Format.CSV, new PrintWriter(output)).printHeader(COLUMN_NAMES);
    assertThat(output.toString()).isEqualTo("sum,count,sum\n");
  }
}
