package io.sluice.server.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.ThreadPoolIoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.DataOptions;
import io.sluice.server.config.MemoryLayout;
import io.sluice.server.launcher.JvmOptions;
import io.sluice.server.monitoring.LogConfigurator;
import io.sluice.storage.Storage;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.PhysicalDesign;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segmentstore.generation.StoreDescriptor;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.maintenance.IndexLimits;
import io.sluice.storage.segmentstore.maintenance.LocalIndexing;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code sluice index}: fills a segment store in this process. */
@Command(name = "index", description = "Indexes the tables into a segment store, or continues to.")
final class IndexCommand implements Callable<Integer> {
  /** A task can use little more than 1 GB, and the tasks get a quarter of the heap. */
  private static final long MAX_DEFAULT_BYTES_PER_THREAD = 2 * ByteSize.GIBIBYTE;

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ConfigFileOption configFile = new ConfigFileOption();
  @Mixin DataOptions data = new DataOptions();

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Workers for which a new store is partitioned. Default: 3.")
  int workerCount = 3;

  @Option(names = "--threads", paramLabel = "N", description = "Default: the available cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory cap. Default: 2GB for each thread, up to 60%% of the machine's memory.")
  @Nullable ByteSize memoryCap;

  @Option(names = "--print-jvm-options", hidden = true)
  boolean isPrintingJvmOptions;

  @Override
  public Integer call() throws InterruptedException {
    data.validateLocations();
    ConfigurationException.checkRange("--workers", workerCount, 0, 4000);
    ConfigurationException.checkRange("--threads", threadCount, 1, 1024);
    StorageConfig config = data.storage.createIndexingConfig(data);
    ByteSize cap = requireNonNullElseGet(memoryCap, this::computeDefaultCap);
    PrintWriter output = spec.commandLine().getOut();
    if (isPrintingJvmOptions) {
      JvmOptions.createOptions(CommonOptions.Profile.STANDARD, cap, threadCount, data.javaOptions)
          .forEach(output::println);
      output.flush();
      return 0;
    }
    LogConfigurator.setLevel(data.logLevel);
    List<String> errors;
    try {
      errors = indexTables(config, new MemoryPool(MemoryLayout.divideCap(cap).poolBytes()), output);
    } catch (QueryException failure) {
      errors = List.of(failure.getMessage());
    }
    errors.forEach(error -> spec.commandLine().getErr().println("sluice: " + error));
    return errors.isEmpty() ? 0 : 1;
  }

  private ByteSize computeDefaultCap() {
    return new ByteSize(
        Math.min(
            MemoryLayout.computeDefaultCap(1).bytes(), MAX_DEFAULT_BYTES_PER_THREAD * threadCount));
  }

  /** Returns why the store lacks rows, or nothing if it is complete. */
  private List<String> indexTables(StorageConfig config, MemoryPool pool, PrintWriter output)
      throws InterruptedException {
    // Only the caches of scans use the timer and these threads.
    try (ThreadPoolIoExecutor io = new ThreadPoolIoExecutor(1);
        Storage storage = new Storage(config, pool, Clock.SYSTEM, io, (_, _) -> () -> {});
        RefreshingCatalog tables = storage.openCatalog(data.tenantColumn, data.createDesign())) {
      StoreRoot root = requireNonNull(storage.findStoreRoot());
      StoreDescriptor descriptor = storage.describeStore(data.tenantColumn);
      PhysicalDesign pins = root.openGeneration(descriptor).getDesignLog().readLatest().state();
      if (!pins.equals(PhysicalDesign.INFERRED)) {
        tables.pinDesign(pins);
        tables.refreshSnapshot();
      }
      CatalogSnapshot catalog = tables.getSnapshot();
      IndexProgress progress =
          new IndexProgress(
              root, catalog, output, ProgressDisplay.isTerminalAttached(), Clock.SYSTEM);
      String lastError =
          new LocalIndexing(root, storage.getFooters(), pool, threadCount, IndexLimits.DEFAULT)
              .indexCatalog(descriptor, catalog, Math.max(1, workerCount), progress::showIfDue);
      List<String> errors = new ArrayList<>();
      if (!progress.showResult()) {
        errors.add("the segment store is incomplete: " + lastError);
      }
      for (TableSnapshot table : catalog.listTables()) {
        if (table.getFailure() instanceof QueryException failure) {
          errors.add(
              "table \"%s\" is not indexed: %s".formatted(table.getName(), failure.getMessage()));
        }
      }
      return errors;
    }
  }
}
