package io.sluice.server.cli;

import io.sluice.server.launcher.AotCache;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * {@code sluice aot-cache}. The cache about halves a node's start-up time. A build does not create
 * it, because that takes longer than it saves on a few starts; create it when you install a release
 * (journal/jvm-options.md).
 */
@Command(
    name = "aot-cache",
    description = "Creates the JDK's AOT cache, so that nodes start faster.")
final class AotCacheCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!createIfMissing(spec.commandLine().getErr())) {
      spec.commandLine().getErr().println("The cache exists, or the installation is read-only.");
    }
    return 0;
  }

  /** Returns whether a cache was created. */
  static boolean createIfMissing(PrintWriter progress) throws IOException, InterruptedException {
    if (!AotCache.isMissing()) {
      return false;
    }
    progress.println("Creating the AOT cache...");
    AotCache.createCache();
    return true;
  }
}
