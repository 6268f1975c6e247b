package io.sluice.server.node;

import static io.sluice.server.node.TestNode.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resolves the names of tables and views whose files use mixed case, in several schemas. */
class RelationNameTest {
  @TempDir private static Path directory;
  @AutoClose private static TestNode node;

  @BeforeAll
  static void startNode() throws Exception {
    Path sales = Files.createDirectory(directory.resolve("sales"));
    for (String name : List.of("orders", "items", "Secrets")) {
      TestNode.writeFile(directory, name + "/a.parquet", "SELECT 'public' AS origin");
    }
    for (String name : List.of("Orders", "Items", "ITEMS")) {
      TestNode.writeFile(sales, name + "/a.parquet", "SELECT 'sales' AS origin");
    }
    Path views = Files.createDirectory(directory.resolve("views"));
    Files.writeString(views.resolve("DailyOrders.sql"), "TABLE orders");
    Files.writeString(views.resolve("sales.DailyOrders.sql"), "TABLE orders");
    Files.writeString(views.resolve("sales.Secrets.sql"), "TABLE secrets");
    Files.writeString(views.resolve("marked.sql"), "\uFEFFTABLE DailyOrders");
    node =
        new TestNode(
            directory,
            options -> {
              options.common.viewDirectory = views;
              options.common.schemaLocations = Map.of("sales", sales.resolve("data").toString());
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TABLE DailyOrders | public
          TABLE sales.DailyOrders | sales
          TABLE marked | public
          TABLE sales.secrets | public
          SELECT concat('secrets'::regclass, ' ', 'sales.orders'::regclass) | "Secrets" sales."Orders"
          SET search_path = sales, public; TABLE orders | sales
          SET search_path = sales, public; TABLE dailyorders | sales
          SET search_path = sales, public; SELECT 'orders'::regclass = 'sales."Orders"'::regclass | t
          SET search_path = "Sales", public; TABLE orders | public
          SET search_path = 'Sales', public; TABLE orders | public
          SET search_path = 'x, sales', public; TABLE orders | public
          SET search_path = 'x", sales, "y', public; TABLE orders | public
          SET search_path = 'sales', public; TABLE orders | sales
          SELECT (SELECT orders.origin FROM sales."Orders") FROM orders | sales
          SELECT (SELECT o.origin FROM sales.orders "O") FROM orders o | public
          """)
  void resolvesNameInNearestScope(String sql, String expected) throws SQLException {
    try (Connection connection = node.openConnection("")) {
      assertThat(runStatement(connection, sql)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SET search_path = sales, public; TABLE items | is ambiguous
          SET search_path = 'sales, public'; TABLE orders | does not exist
          SELECT (SELECT sales.orders.origin FROM items orders) FROM sales.orders | need aliases
          WITH orders AS (TABLE items) SELECT (SELECT public.orders.* FROM orders) FROM public.orders | need aliases
          SELECT set_config('search_path', '"sales,public', false) | not a list of names
          SELECT set_config('search_path', 'sales,', false) | not a list of names
          SET sluice.tenant = 1; TABLE secrets | has no tenant column
          """)
  void refusesNameWithoutOneReadableMatch(String sql, String message) throws SQLException {
    try (Connection connection = node.openConnection("")) {
      assertThatThrownBy(() -> runStatement(connection, sql)).hasMessageContaining(message);
    }
  }
}
