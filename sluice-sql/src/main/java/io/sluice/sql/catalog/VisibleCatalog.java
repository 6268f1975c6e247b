package io.sluice.sql.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.PostgresType;
import io.sluice.function.string.ObjectNames;
import io.sluice.function.string.QuotingFunctions;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.plan.catalog.TableMetadata;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of one snapshot that a session may see, the views and the virtual tables. */
public final class VisibleCatalog {
  public static final String DATABASE_NAME = "sluice";
  public static final String DATA_SCHEMA = "public";
  public static final String SYSTEM_SCHEMA = "pg_catalog";

  static final Map<String, Long> BUILT_IN_SCHEMA_OIDS =
      Collections.unmodifiableMap(
          new TreeMap<>(
              Map.of(
                  SYSTEM_SCHEMA,
                  11L,
                  DATA_SCHEMA,
                  2200L,
                  "information_schema",
                  13_000L,
                  "system",
                  13_001L)));

  private static final long FIRST_USER_OID = 16_384;

  private final CatalogMetadata snapshot;
  private final TenantRestriction restriction;
  private final Map<String, View> views;
  private final CatalogSettings settings;
  private final ViewDescriber viewDescriber;
  private final Map<String, CatalogTable> dataTables = new TreeMap<>();

  private @Nullable List<CatalogTable> readableViews;
  private final List<String> sessionSearchPath;

  /** Whether views are being bound only for their columns in the catalogs. */
  private boolean isListingViews;

  /** The view being bound, or null outside views. */
  private @Nullable View currentView;

  /** Derives a view's columns, or returns null if a session with {@code catalog} cannot read it. */
  @FunctionalInterface
  public interface ViewDescriber {
    @Nullable List<Column> describeView(VisibleCatalog catalog, View view);
  }

  public VisibleCatalog(
      CatalogMetadata snapshot,
      TenantRestriction restriction,
      CatalogSettings settings,
      List<String> searchPath,
      ViewDescriber viewDescriber) {
    this.settings = settings;
    this.sessionSearchPath = searchPath;
    this.views = settings.views();
    this.viewDescriber = viewDescriber;
    this.snapshot = snapshot;
    this.restriction = restriction;
    for (TableMetadata table : snapshot.listTables()) {
      int tenantColumnIndex = table.getTenantColumnIndex();
      if (restriction == TenantRestriction.NONE
          || tenantColumnIndex >= 0
          || settings.sharedTables().contains(table.getName())) {
        dataTables.put(
            table.getName(),
            settings.createTable(
                table.getName(),
                table.getColumns(),
                restriction == TenantRestriction.NONE ? -1 : tenantColumnIndex));
      }
    }
  }

  public boolean hasSchema(String name) {
    return settings.hasSchema(name);
  }

  /** Returns the existing schemas of the session's {@code search_path}. */
  public List<String> getSearchPath() {
    return sessionSearchPath;
  }

  /** Returns {@code schemas} in the order of a search, with the implicit system schema. */
  public static List<String> addSystemSchema(List<String> schemas) {
    return schemas.contains(SYSTEM_SCHEMA)
        ? schemas
        : Stream.concat(Stream.of(SYSTEM_SCHEMA), schemas.stream()).toList();
  }

  public String findSchema(View view) {
    return settings.findSchema(view.name());
  }

  /**
   * Runs {@code binder} with the search path of {@code view}, so that no session changes its
   * tables.
   */
  public <T> T runInView(View view, Supplier<T> binder) {
    View outerView = currentView;
    currentView = view;
    try {
      return binder.get();
    } finally {
      currentView = outerView;
    }
  }

  /** Resolves {@code [[database.]schema.]table}, or returns null. */
  public @Nullable CatalogTable findTable(List<String> parts) {
    for (String schema : listSchemas(parts)) {
      if (findTableInSchema(schema, parts.getLast()) instanceof CatalogTable table) {
        return table;
      }
    }
    return null;
  }

  /**
   * Resolves {@code [[database.]schema.]view}. Returns null if there is none, or if a table hides
   * it.
   */
  public @Nullable View findView(List<String> parts) {
    for (String schema : listSchemas(parts)) {
      String storedName = settings.findStoredName(schema, parts.getLast());
      CatalogTable table = findTableInSchema(schema, parts.getLast());
      boolean hasTable = table != null;
      View view =
          storedName == null
              ? null
              : table != null && table.getStoredName().equals(storedName)
                  ? views.get(storedName)
                  : views.get(findSpelling(schema, storedName, listOtherViewNames()));
      if (view != null && hasTable) {
        throw new QueryException(
            SqlState.CONFIG_FILE_ERROR, "\"" + view.name() + "\" names both a table and a view");
      } else if (view != null || hasTable) {
        return view;
      }
    }
    return null;
  }

  /** Throws if a schema whose tables are unknown may have {@code [[database.]schema.]table}. */
  public void checkSchemasListed(List<String> parts) {
    listSchemas(parts).forEach(this::checkTablesKnown);
  }

  public boolean areAllSchemasListed() {
    return listDataSchemas().stream()
        .allMatch(
            schema -> snapshot.findListingError(schema) == null && findExpiryError(schema) == null);
  }

  /** Throws if unknown tables may hide those of a later schema of the search path. */
  public void checkVisibilityKnown() {
    if (isListingViews) {
      return;
    }
    List<String> schemas = addSystemSchema(sessionSearchPath);
    schemas.subList(0, schemas.size() - 1).forEach(this::checkTablesKnown);
  }

  private List<String> listDataSchemas() {
    return Stream.concat(Stream.of(DATA_SCHEMA), settings.schemas().stream().sorted()).toList();
  }

  private void checkTablesKnown(String schema) {
    checkSchemaListed(schema);
    checkListingRecent(schema);
  }

  /**
   * The catalogs describe views, like tables, by the last list of tables, even if it has expired.
   */
  private @Nullable String findExpiryError(String schema) {
    return isListingViews ? null : snapshot.findExpiryError(getSnapshotSchema(schema));
  }

  private void checkSchemaListed(String schema) {
    if (snapshot.findListingError(schema) instanceof String error) {
      throw createListingError(schema, "since the coordinator's start", error);
    }
  }

  private void checkListingRecent(String schema) {
    if (findExpiryError(schema) instanceof String error) {
      throw createListingError(schema, "within --max-staleness", error);
    }
  }

  private QueryException createListingError(String schema, String period, String cause) {
    // The cause names a location, which a restricted session must not see.
    return new QueryException(
        SqlState.SNAPSHOT_TOO_OLD,
        "the tables of schema \"%s\" have not been listed %s%s"
            .formatted(schema, period, restriction == TenantRestriction.NONE ? ": " + cause : ""));
  }

  private boolean lacksTables(String schema) {
    return snapshot.lacksTables(getSnapshotSchema(schema));
  }

  private static String getSnapshotSchema(String schema) {
    return schema.equals(DATA_SCHEMA) ? "" : schema;
  }

  /** Returns the OID of each schema. Like that of a table, it derives from the name. */
  Map<String, Long> assignSchemaOids() {
    Map<String, Long> oids = new TreeMap<>(BUILT_IN_SCHEMA_OIDS);
    for (String schema : new TreeSet<>(settings.schemas())) {
      long oid = FIRST_USER_OID + (schema.hashCode() >>> 2);
      while (oids.containsValue(oid)) {
        oid++;
      }
      oids.put(schema, oid);
    }
    return oids;
  }

  boolean isView(CatalogTable table) {
    return !table.isVirtual() && !dataTables.containsKey(table.getStoredName());
  }

  /**
   * Returns the SQL of {@code view}, or null if it is withheld because it may name other tenants.
   */
  @Nullable String findDefinition(CatalogTable view) {
    return restriction == TenantRestriction.NONE
        ? Objects.requireNonNull(views.get(view.getStoredName())).sql()
        : null;
  }

  /** Returns the SQL of each view whose definition the session may read. */
  public Map<Long, String> mapOidsToDefinitions() {
    Map<Long, String> definitions = new LinkedHashMap<>();
    assignOids()
        .forEach((oid, table) -> {
          String sql = isView(table) ? findDefinition(table) : null;
          if (sql != null) {
            definitions.put(oid, sql);
          }
        });
    return definitions;
  }

  /** Returns the OIDs of the tables whose names need no schema. */
  public List<Long> listOidsOnSearchPath() {
    Map<String, Long> oids = mapRelationNamesToOids();
    return assignOids().entrySet().stream()
        .filter(table ->
            table.getKey().equals(oids.get(ObjectNames.joinName(List.of(table.getValue().name())))))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns an OID for the unquoted name of each table and view, without and with its schema. */
  public Map<String, Long> mapStoredSpellingsToOids() {
    Map<String, Long> oids = new LinkedHashMap<>();
    assignOids()
        .forEach((oid, table) -> {
          oids.putIfAbsent(table.name(), oid);
          oids.putIfAbsent(table.schemaName() + "." + table.name(), oid);
        });
    return oids;
  }

  /** Returns the columns of each table and view, in the order of their {@code attnum}. */
  public Map<Long, List<Column>> mapOidsToColumns() {
    Map<Long, List<Column>> columns = new LinkedHashMap<>();
    assignOids().forEach((oid, table) -> columns.put(oid, table.columns()));
    return columns;
  }

  /** Returns the OID for each name that denotes a table or view in FROM, exact spellings first. */
  private Map<String, Long> mapRelationNamesToOids() {
    Map<String, Map<String, Long>> oidsBySchema = new LinkedHashMap<>();
    assignOids()
        .forEach((oid, table) ->
            oidsBySchema
                .computeIfAbsent(table.schemaName(), _ -> new LinkedHashMap<>())
                .put(table.name(), oid));
    Map<String, Long> oids = new LinkedHashMap<>();
    for (String schema : addSystemSchema(sessionSearchPath)) {
      if (snapshot.findListingError(schema) != null) {
        // Its tables may hide those of the later schemas.
        break;
      }
      Identifiers.addFoldedNames(oidsBySchema.getOrDefault(schema, Map.of()))
          .forEach((name, oid) -> oids.putIfAbsent(ObjectNames.joinName(List.of(name)), oid));
      if (findExpiryError(schema) != null) {
        break;
      }
    }
    oidsBySchema.forEach((schema, tables) ->
        Identifiers.addFoldedNames(tables)
            .forEach((name, oid) -> oids.put(ObjectNames.joinName(List.of(schema, name)), oid)));
    return oids;
  }

  /** Returns the display name of each object of an identifier type such as {@code regclass}. */
  public Map<Long, String> mapOidsToNames(String identifierType) {
    Map<Long, String> names = new LinkedHashMap<>();
    if (identifierType.equals("regclass")) {
      Set<Long> unqualifiedOids = Set.copyOf(listOidsOnSearchPath());
      assignOids()
          .forEach((oid, table) ->
              names.put(
                  oid,
                  (unqualifiedOids.contains(oid)
                          ? ""
                          : QuotingFunctions.quoteIdentifier(table.schemaName()) + ".")
                      + QuotingFunctions.quoteIdentifier(table.name())));
    } else {
      mapNamesToOids(identifierType).forEach((name, oid) -> names.putIfAbsent(oid, name));
    }
    return names;
  }

  /** Returns the OID for each normalized spelling of an object's name, the preferred one first. */
  public Map<String, Long> mapNamesToOids(String identifierType) {
    Map<String, Long> oids = new LinkedHashMap<>();
    switch (identifierType) {
      case "regclass" -> oids.putAll(mapRelationNamesToOids());
      case "regtype" -> {
        for (PostgresType type : PostgresType.values()) {
          for (String name :
              List.of(
                  type.getSqlName(),
                  type.getTypeName(),
                  SYSTEM_SCHEMA + "." + type.getTypeName())) {
            oids.put(name, (long) type.getOid());
            oids.put(name + "[]", (long) type.getArrayOid());
          }
        }
        PostgresType.ALIASES.forEach((alias, type) -> {
          oids.put(alias, (long) type.getOid());
          oids.put(alias + "[]", (long) type.getArrayOid());
        });
      }
      case "regproc" -> oids.putAll(CatalogRows.FUNCTION_OIDS);
      case "regnamespace" -> oids.putAll(assignSchemaOids());
      default -> {}
    }
    return oids;
  }

  /**
   * Returns all tables by OID. A data table's OID derives from its name, so that it is the same on
   * every coordinator and survives the addition of other tables. Throws if tables are left out for
   * lack of memory.
   */
  Map<Long, CatalogTable> assignOids() {
    if (lacksTables(DATA_SCHEMA) || settings.schemas().stream().anyMatch(this::lacksTables)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY, "the catalog has no memory for all tables at this --memory");
    }
    Map<Long, CatalogTable> tables = new LinkedHashMap<>();
    VirtualTables.listTables()
        .forEach(table -> tables.put(FIRST_USER_OID - 1 - tables.size(), table));
    for (CatalogTable table :
        Stream.concat(dataTables.values().stream(), listViews().stream()).toList()) {
      long oid = FIRST_USER_OID + (table.getStoredName().hashCode() >>> 2);
      while (tables.putIfAbsent(oid, table) != null) {
        oid++;
      }
    }
    return tables;
  }

  private List<CatalogTable> listViews() {
    if (readableViews == null) {
      // A view may use the catalog functions, which call this method again.
      readableViews = new ArrayList<>();
      isListingViews = true;
      try {
        for (View view : new TreeMap<>(views).values()) {
          List<Column> columns = viewDescriber.describeView(this, view);
          if (columns != null && !dataTables.containsKey(view.name())) {
            readableViews.add(settings.createTable(view.name(), columns, -1));
          }
        }
      } finally {
        isListingViews = false;
      }
    }
    return readableViews;
  }

  private List<String> listSchemas(List<String> parts) {
    if (parts.size() == 1) {
      return addSystemSchema(
          currentView == null
              ? sessionSearchPath
              : listViewSchemas(findSchema(currentView), parts.getFirst()));
    }
    boolean isInDatabase =
        parts.size() == 2 || (parts.size() == 3 && parts.getFirst().equals(DATABASE_NAME));
    return isInDatabase ? List.of(parts.get(parts.size() - 2)) : List.of();
  }

  /** A table of a view's own schema ends the search even if the session may not see it. */
  private List<String> listViewSchemas(String schema, String name) {
    String storedName = settings.findStoredName(schema, name);
    boolean hasTable =
        storedName != null && !listSpellings(schema, storedName, listTableNames()).isEmpty();
    return hasTable ? List.of(schema) : List.of(schema, DATA_SCHEMA);
  }

  private @Nullable CatalogTable findTableInSchema(String schema, String name) {
    String storedName = settings.findStoredName(schema, name);
    return storedName == null
        ? VirtualTables.findTable(schema + "." + name)
        : findDataTable(schema, storedName);
  }

  private @Nullable CatalogTable findDataTable(String schema, String name) {
    checkSchemaListed(schema);
    List<String> resolvableNames = listResolvableNames();
    if (!resolvableNames.contains(name) && !views.containsKey(name)) {
      // No other spelling, and no table of a later schema, may take the place of a missing table.
      if (lacksTables(schema)) {
        throw new QueryException(
            SqlState.OUT_OF_MEMORY,
            "table \"%s\" is not in the catalog, which has no memory for all tables of schema \"%s\" at this --memory"
                .formatted(name, schema));
      }
      checkListingRecent(schema);
    }
    String storedName = findSpelling(schema, name, resolvableNames);
    CatalogTable table = dataTables.get(storedName);
    if (table != null) {
      // Fails with the cause if none of the table's files gives it a schema.
      snapshot.findTable(storedName);
      return table;
    }
    if (restriction == TenantRestriction.ROWS_AND_TABLES) {
      checkColumnsKnown(storedName);
    } else if (snapshot.findTable(storedName) != null) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "sluice.tenant is set, but table \"%s\" has no tenant column and is not in --shared-tables"
              .formatted(storedName));
    }
    return null;
  }

  /**
   * Throws if a hidden table has no columns because it is unreadable. It may have the tenant
   * column, so no table of a later schema may take its place.
   */
  private void checkColumnsKnown(String storedName) {
    try {
      snapshot.findTable(storedName);
    } catch (QueryException e) {
      // The cause names files of a table that the user may not be allowed to see.
      throw new QueryException(
          e.getSqlState(), "the columns of table \"" + storedName + "\" cannot be read", e);
    }
  }

  /** Returns the tables that end the search for a name, with an error if they are hidden. */
  private List<String> listResolvableNames() {
    return snapshot.listTables().stream()
        .filter(table ->
            restriction != TenantRestriction.ROWS_AND_TABLES
                || dataTables.containsKey(table.getName())
                || table.getColumns().isEmpty())
        .map(TableMetadata::getName)
        .toList();
  }

  /** A view matches its own name only exactly, since that reference is an error. */
  private List<String> listOtherViewNames() {
    return views.keySet().stream()
        .filter(name -> currentView == null || !name.equals(currentView.name()))
        .toList();
  }

  private List<String> listTableNames() {
    return snapshot.listTables().stream().map(TableMetadata::getName).toList();
  }

  /** Returns the one of {@code storedNames} that {@code name} denotes, or else {@code name}. */
  private String findSpelling(String schema, String name, Collection<String> storedNames) {
    List<String> matches = listSpellings(schema, name, storedNames);
    if (matches.size() > 1) {
      throw new QueryException(
          SqlState.AMBIGUOUS_ALIAS,
          "relation \"%s\" is ambiguous: it matches the names %s"
              .formatted(name, new TreeSet<>(matches)));
    }
    return matches.isEmpty() ? name : matches.getFirst();
  }

  private List<String> listSpellings(String schema, String name, Collection<String> storedNames) {
    return Identifiers.listMatches(name, storedNames, Function.identity()).stream()
        .filter(storedName -> settings.findSchema(storedName).equals(schema))
        .toList();
  }
}
