package io.sluice.server.cli;

import io.sluice.ingest.table.DataLocations;
import io.sluice.ingest.table.TableEditor;
import io.sluice.ingest.table.TableSettings;
import io.sluice.runtime.error.QueryException;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.S3Options;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sluice table}: changes the tables of a data location directly, with or without nodes. */
@Command(name = "table", description = "Creates and changes the tables that take rows.")
final class TableCommand {
  private static final String COLUMNS_DESCRIPTION = "'NAME TYPE [NOT NULL], ...'";

  @Spec CommandSpec spec = CommandSpec.create();

  /** The options that identify the location. */
  static final class LocationOptions {
    @Mixin ConfigFileOption configFile = new ConfigFileOption();
    @Mixin S3Options s3 = new S3Options();

    @Option(
        names = "--data",
        required = true,
        paramLabel = "LOCATION",
        description = "The nodes' --data, or the location of one of their --schemas.")
    @Nullable String dataLocation;

    @Option(
        names = "--tenant-column",
        paramLabel = "NAME",
        description = "Column that identifies the tenant. Default: tenant_id.")
    String tenantColumn = "tenant_id";

    void editTables(Consumer<TableEditor> action) {
      try (DataLocations locations =
          new DataLocations(
              Objects.requireNonNull(dataLocation), Map.of(), s3.createS3Config(), Runnable::run)) {
        action.accept(new TableEditor(locations, tenantColumn));
      } catch (QueryException error) {
        throw new ConfigurationException(error.getMessage());
      } catch (RuntimeException failure) {
        throw new ConfigurationException("the location or its catalog has failed", failure);
      }
    }
  }

  /** The settings of a table. */
  static final class SettingOptions {
    @Option(
        names = "--time-column",
        paramLabel = "NAME",
        description = "Rows are sorted by tenant and this. Default: the first timestamp.")
    @Nullable String timeColumn;

    @Option(
        names = "--idempotency-window",
        paramLabel = "DURATION",
        description = "How long a batch's key is remembered. Default: 24h.")
    @Nullable Duration keyWindow;

    @Option(
        names = "--retention-days",
        paramLabel = "N",
        description = "Deletes rows whose time is older. Default: 0, which keeps all.")
    @Nullable Integer retentionDays;

    @Option(
        names = "--deletion-delay",
        paramLabel = "DURATION",
        description = "How long replaced files stay for running queries. Default: 1h.")
    @Nullable Duration deletionDelay;

    TableSettings createSettings() {
      return new TableSettings(timeColumn, keyWindow, retentionDays, deletionDelay);
    }
  }

  @Command(name = "create", description = "Creates an empty Iceberg table.")
  void createTable(
      @Mixin LocationOptions location,
      @Mixin SettingOptions settings,
      @Parameters(index = "0", paramLabel = "NAME") String name,
      @Parameters(index = "1", paramLabel = "COLUMNS", description = COLUMNS_DESCRIPTION)
          String columns) {
    location.editTables(editor -> editor.createTable(name, columns, settings.createSettings()));
    printLines(List.of("Created table " + name + "."));
  }

  @Command(name = "add-column", description = "Adds columns, which are NULL in existing rows.")
  void addColumns(
      @Mixin LocationOptions location,
      @Parameters(index = "0", paramLabel = "NAME") String name,
      @Parameters(index = "1", paramLabel = "COLUMNS", description = "'NAME TYPE, ...'")
          String columns) {
    location.editTables(editor -> editor.addColumns(name, columns));
  }

  @Command(name = "set", description = "Changes the settings that are given.")
  void changeSettings(
      @Mixin LocationOptions location,
      @Mixin SettingOptions settings,
      @Parameters(paramLabel = "NAME") String name) {
    location.editTables(editor -> editor.changeSettings(name, settings.createSettings()));
  }

  @Command(name = "show", description = "Prints a table's columns, settings and size.")
  void showTable(@Mixin LocationOptions location, @Parameters(paramLabel = "NAME") String name) {
    location.editTables(editor -> printLines(editor.describeTable(name)));
  }

  private void printLines(List<String> lines) {
    PrintWriter output = spec.commandLine().getOut();
    lines.forEach(output::println);
    output.flush();
  }
}
