package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.simulation.SeedSweep;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs random clusters, queries and faults, and checks results, the cap, leaks and progress. */
@Tag("slow")
class ClusterSimulationTest {
  @Test
  void everyQueryIsCorrectOrFailsExplicitly() {
    SeedSweep.runSeeds(300, seed -> new RandomScenario(seed).runScenario());
  }

  @Test
  void seedReplaysARun() {
    assertThat(new RandomScenario(5).runScenario()).isEqualTo(new RandomScenario(5).runScenario());
  }
}
