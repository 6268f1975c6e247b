package io.sluice.server.cli;

import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.launcher.JvmOptions;
import io.sluice.server.monitoring.LogConfigurator;
import io.sluice.server.node.HeapSizer;
import io.sluice.server.node.JvmThreads;
import io.sluice.server.node.SluiceNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code sluice node}: runs one node in this process. */
@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ConfigFileOption configFile = new ConfigFileOption();
  @Mixin NodeOptions options = new NodeOptions();

  @Option(
      names = "--print-jvm-options",
      description = "Prints the JVM options for this configuration instead of running.")
  boolean isPrintingJvmOptions;

  List<String> createJvmOptions() {
    return JvmOptions.createOptions(
        options.common.profile,
        options.getMemoryCap(),
        options.threadCount,
        options.common.javaOptions);
  }

  @Override
  public Integer call() throws InterruptedException {
    options.validateOptions();
    if (isPrintingJvmOptions) {
      if (Boolean.getBoolean(NodeOptions.CHECK_FILES_PROPERTY)) {
        SluiceNode.checkConfigurationFiles(options);
      }
      PrintWriter output = spec.commandLine().getOut();
      createJvmOptions().forEach(output::println);
      output.flush();
      return 0;
    }
    LogConfigurator.setLevel(options.common.logLevel);
    LogConfigurator.startQueueing();
    BackgroundFailures.installHandler();
    // The process ends with this thread, before a queued line would be written.
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> failure.printStackTrace());
    SluiceNode node;
    try {
      node = SluiceNode.startNode(options);
    } catch (RuntimeException e) {
      LogConfigurator.stopLogging();
      throw e;
    }
    JvmThreads.disableWakeUpPreemption();
    HeapSizer.startSizing(options.threadCount);
    CountDownLatch stopped = new CountDownLatch(1);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  node.drainAndClose();
                  LogConfigurator.stopLogging();
                  stopped.countDown();
                },
                "sluice-shutdown"));
    stopped.await();
    return 0;
  }
}
