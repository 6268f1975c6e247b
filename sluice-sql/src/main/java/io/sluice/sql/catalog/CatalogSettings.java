package io.sluice.sql.catalog;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.parser.Identifiers;
import io.sluice.sql.session.SessionContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the configuration adds to the data's tables. The stored name of a table or view is its own
 * name in the default schema, and {@code schema.name} in one of {@code schemas}.
 *
 * @param sharedTables the tables without a tenant column that sessions with a tenant may read
 * @param views by stored name
 * @param schemas the schemas with data, other than the default one
 */
public record CatalogSettings(
    Set<String> sharedTables, Map<String, View> views, Set<String> schemas) {
  public static final CatalogSettings DEFAULT = new CatalogSettings(Set.of(), Map.of());

  private static final List<String> DEFAULT_SEARCH_PATH = List.of(VisibleCatalog.DATA_SCHEMA);
  private static final Pattern SCHEMA_NAME = Pattern.compile("(?!pg_)[a-z_][a-z0-9_]{0,62}");

  /** An item of a list of names, with its comma. Group 1 is a quoted name, and group 2 another. */
  private static final Pattern SEARCH_PATH_ITEM =
      Pattern.compile(
          "\\G\\s*+(?:\"((?:[^\"]++|\"\")*+)\"|([^\\s,\"][^\\s,]*+))\\s*+(?:,(?!\\z)|\\z)");

  /** Creates settings with only the default schema. */
  public CatalogSettings(Set<String> sharedTables, Map<String, View> views) {
    this(sharedTables, views, Set.of());
  }

  public static boolean isValidSchemaName(String name) {
    return SCHEMA_NAME.matcher(name).matches()
        && !VisibleCatalog.BUILT_IN_SCHEMA_OIDS.containsKey(name);
  }

  /**
   * Returns the existing schemas of the session's {@code search_path}, which has no effect without
   * further schemas.
   */
  public List<String> resolveSearchPath(SessionContext session) {
    if (schemas.isEmpty() || !(session.settings().get("search_path") instanceof String setting)) {
      return DEFAULT_SEARCH_PATH;
    }
    List<String> searchPath = new ArrayList<>();
    for (String name : parseSearchPath(setting)) {
      String schema = name.equals("$user") ? session.user() : name;
      if (hasSchema(schema) && !searchPath.contains(schema)) {
        searchPath.add(schema);
      }
    }
    return searchPath;
  }

  /** Returns the names in a value of {@code search_path}, or throws 22023 if it is no list. */
  public static List<String> parseSearchPath(String setting) {
    List<String> names = new ArrayList<>();
    int end = 0;
    for (Matcher item = SEARCH_PATH_ITEM.matcher(setting); item.find(); end = item.end()) {
      names.add(
          item.group(1) != null
              ? item.group(1).replace("\"\"", "\"")
              : Identifiers.foldCase(item.group(2)));
    }
    if (end < setting.length() && !setting.isBlank()) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "search_path=%s is not a list of names that commas separate".formatted(setting));
    }
    return names;
  }

  boolean hasSchema(String name) {
    return schemas.contains(name) || VisibleCatalog.BUILT_IN_SCHEMA_OIDS.containsKey(name);
  }

  /** Returns the stored name of {@code schema.name}, or null if no table or view can have it. */
  @Nullable String findStoredName(String schema, String name) {
    String storedName = CatalogTable.formatStoredName(schema, name);
    return findSchema(storedName).equals(schema) ? storedName : null;
  }

  String findSchema(String storedName) {
    String prefix = storedName.substring(0, Math.max(0, storedName.indexOf('.')));
    return schemas.contains(prefix) ? prefix : VisibleCatalog.DATA_SCHEMA;
  }

  CatalogTable createTable(String storedName, List<Column> columns, int restrictedColumnIndex) {
    String schema = findSchema(storedName);
    return new CatalogTable(
        schema,
        schemas.contains(schema) ? storedName.substring(schema.length() + 1) : storedName,
        columns,
        restrictedColumnIndex);
  }
}
