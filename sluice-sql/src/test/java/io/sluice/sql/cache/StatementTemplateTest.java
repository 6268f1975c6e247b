package io.sluice.sql.cache;

import static io.sluice.sql.cache.StatementTemplate.scanTemplate;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementTemplateTest {
  @Test
  void omitsLiteralsAndComments() {
    assertThat(
            scanTemplate(
                    "/* secret */ SELECT 1, a,\n  $$secret$$ FROM t WHERE b IN (E'secret', $1, 2) -- secret")
                .text())
        .isEqualTo("SELECT ?, a, ? FROM t WHERE b IN (?)");
  }

  @Test
  void identifiesShapeByAllItsTokens() {
    long id = scanTemplate("SELECT a FROM t WHERE b IN (1)").id();
    assertThat(scanTemplate("select A\nfrom t where b in ('x','y')").id()).isEqualTo(id);
    assertThat(scanTemplate("SELECT \"A\" FROM t WHERE b IN (1)").id()).isNotEqualTo(id);

    String prefix = "SELECT " + "a + ".repeat(1000);
    assertThat(scanTemplate(prefix + "b").text()).hasSize(1000);
    assertThat(scanTemplate(prefix + "b").id()).isNotEqualTo(scanTemplate(prefix + "c").id());
  }
}
