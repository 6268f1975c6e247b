package io.sluice.bench.workload;

import io.sluice.bench.duckdb.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** A workload's queries with the bindings for one data directory and seed. */
public record Workload(List<QueryTemplate> queries, List<Map<String, String>> bindings) {
  private static final JsonMapper JSON = JsonMapper.shared();

  /** Computes the bindings, or reads them from their cache file in {@code dataDirectory}. */
  public static Workload bindDefinition(
      WorkloadDefinition definition, Path dataDirectory, long seed, DuckDb.Limits limits)
      throws IOException, SQLException {
    String sql = definition.parametersSql().renderText(Map.of("seed", seed));
    Path cacheFile =
        dataDirectory.resolve(
            "_bindings_%s_%d_%08x.json".formatted(definition.name(), seed, sql.hashCode()));
    if (Files.exists(cacheFile)) {
      return new Workload(
          definition.queries(),
          JSON.readValue(cacheFile, new TypeReference<List<Map<String, String>>>() {}));
    }
    List<Map<String, String>> bindings = queryBindings(sql, dataDirectory, limits);
    if (Files.isWritable(dataDirectory)) {
      Path partialFile = Path.of(cacheFile + "." + ProcessHandle.current().pid());
      JSON.writeValue(partialFile, bindings);
      Files.move(partialFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
    }
    return new Workload(definition.queries(), bindings);
  }

  /** Returns the rows of {@code sql} over the tables of {@code dataDirectory}, as text. */
  public static List<Map<String, String>> queryBindings(
      String sql, Path dataDirectory, DuckDb.Limits limits) throws IOException, SQLException {
    List<Map<String, String>> bindings = new ArrayList<>();
    try (DuckDb database = DuckDb.openParquetViews(dataDirectory, limits);
        Connection connection = database.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      ResultSetMetaData metadata = rows.getMetaData();
      while (rows.next()) {
        Map<String, String> binding = new LinkedHashMap<>();
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
          binding.put(metadata.getColumnLabel(column), rows.getString(column));
        }
        bindings.add(binding);
      }
    }
    if (bindings.isEmpty()) {
      throw new SQLException("parameters.sql returned no rows for data directory " + dataDirectory);
    }
    return bindings;
  }

  /** Returns this workload with only the named queries, or with all if {@code names} is empty. */
  public Workload selectQueries(List<String> names) {
    List<String> knownNames = queries.stream().map(QueryTemplate::name).toList();
    if (!knownNames.containsAll(names)) {
      throw new IllegalArgumentException(
          "Query names %s are not all among %s".formatted(names, knownNames));
    }
    return names.isEmpty()
        ? this
        : new Workload(
            queries.stream().filter(query -> names.contains(query.name())).toList(), bindings);
  }

  /** Returns this workload with the queries in {@code files} instead of those of the same class. */
  public Workload replaceQueries(List<Path> files) throws IOException {
    List<QueryTemplate> newQueries = new ArrayList<>(queries);
    List<QueryTemplate> replacements = new ArrayList<>();
    for (Path file : files) {
      QueryTemplate replacement = QueryTemplate.parseFile(file);
      replacements.add(replacement);
      newQueries.removeIf(query -> query.heavy() == replacement.heavy());
    }
    newQueries.addAll(replacements);
    return new Workload(List.copyOf(newQueries), bindings);
  }

  /** Returns this workload with the bindings that have all required values and no excluded one. */
  public Workload selectBindings(
      Map<String, String> requiredValues, Map<String, String> excludedValues) {
    List<Map<String, String>> selected =
        bindings.stream()
            .filter(binding -> binding.entrySet().containsAll(requiredValues.entrySet()))
            .filter(binding -> Collections.disjoint(binding.entrySet(), excludedValues.entrySet()))
            .toList();
    if (selected.isEmpty()) {
      throw new IllegalArgumentException(
          "No binding has required_values=%s without excluded_values=%s"
              .formatted(requiredValues, excludedValues));
    }
    return new Workload(queries, selected);
  }

  public Request createRequest(QueryTemplate query, int bindingIndex) {
    return new Request(query, bindingIndex, bindings.get(bindingIndex));
  }

  /** Draws a binding for {@code query} uniformly. */
  public Request drawRequest(QueryTemplate query, RandomGenerator random) {
    return createRequest(query, random.nextInt(bindings.size()));
  }

  /** Draws a light query by weight and, independently, its binding. */
  public Request drawLightRequest(RandomGenerator random) {
    QueryTemplate selected = null;
    int totalWeight = 0;
    for (QueryTemplate query : queries) {
      if (!query.heavy()) {
        totalWeight += query.weight();
        if (random.nextInt(totalWeight) < query.weight()) {
          selected = query;
        }
      }
    }
    if (selected == null) {
      throw new IllegalArgumentException("Light clients need a light query, but none is selected");
    }
    return drawRequest(selected, random);
  }
}
