package io.sluice.bench.command;

import picocli.CommandLine.Command;

/** Parent of the benchmark subcommands. */
@Command(
    name = "bench",
    description = "Generates a workload's data and runs the workload against Sluice or a peer.",
    subcommands = {
      GenerateCommand.class,
      RegroupCommand.class,
      RewriteCommand.class,
      VerifyCommand.class,
      FuzzCommand.class,
      ReuseCommand.class,
      RunCommand.class,
      LiveCommand.class,
      ProductionCommand.class,
      SlowdownCommand.class,
      DashboardCommand.class,
      StallCommand.class,
      CapCommand.class,
      BurstCommand.class,
      CancelCommand.class,
      DelayCommand.class,
      FaultsCommand.class,
      ResilienceCommand.class
    })
public final class BenchCommand {}
