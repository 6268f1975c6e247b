package io.sluice.bench.command;

import io.sluice.bench.client.Target;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.workload.Workload;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Measures throughput and latency under a closed or open loop. */
@Command(name = "run", description = "Measures throughput and latency, then checks the answers.")
final class RunCommand implements Callable<Integer> {
  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final ClientOptions clients = new ClientOptions();

  @Override
  public Integer call() throws Exception {
    Workload workload = options.loadWorkload();
    try (AnswerLog answers = clients.load.createAnswerLog(clients.recordedShare)) {
      try (Target target = options.openTarget()) {
        clients.runClients(
            workload, target, answers, options.workload.seed, workload::drawLightRequest);
      }
      return clients.load.checkAnswers(answers, options);
    }
  }
}
