package dev.pmesh.benchmarks.policy;

import dev.pmesh.testkit.TestMesh;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/**
 * One decision by each engine. All must first agree on allowed and blocked labels. Only allowed
 * ones are timed, because the enforcer also audits a block, which the others do not.
 */
public class PeersBenchmark extends Timing {
  @Param public Engine engine = Engine.PMESH;

  /** A small label, and the join of 20 of them. */
  @Param({"2", "40"})
  public int categories;

  /** Whether the label arrives as bytes, as at a receiver, or is held already, as at a sender. */
  @Param({"false", "true"})
  public boolean fromBytes;

  private final List<Callable<Boolean>> decisions = new ArrayList<>();
  private final TestMesh mesh = TestMesh.start(Scenario.policy());

  @TearDown
  public void stop() {
    mesh.close();
  }

  @Setup
  public void agree() throws Exception {
    Decider<?> decider = engine.prepare(mesh);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 256; i++) {
      Scenario.require(!decider.on(Scenario.blocked(random, categories), fromBytes).call());
      decisions.add(decider.on(Scenario.allowed(random, categories), fromBytes));
    }
  }

  @Benchmark
  public void decide() throws Exception {
    Scenario.require(next(decisions).call());
  }
}
