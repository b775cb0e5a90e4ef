package dev.pmesh.benchmarks.policy;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.enforcer.Target;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.testkit.TestMesh;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Decode, join, check and encode, over a million different labels, timed one hop at a time. */
@BenchmarkMode(Mode.SampleTime)
public class HopBenchmark extends Timing {
  private final List<byte[]> plain = new ArrayList<>();
  private final List<byte[]> sealed = new ArrayList<>();
  private final TestMesh mesh = TestMesh.start(Scenario.policy());
  private final Gate gate = mesh.enforcer(Scenario.SENDER).gate();
  private final Target target = gate.target(Scenario.RECEIVER);
  private final Policy policy = gate.policy();
  private final Destination destination = policy.destination(Scenario.RECEIVER);
  private final SplittableRandom random = new SplittableRandom(3);
  private final Label zone = policy.label(Scenario.allowed(random, 3));

  @TearDown
  public void stop() {
    mesh.close();
  }

  @Setup
  public void draw() {
    for (int i = 0; i < 1 << 20; i++) {
      Label label = policy.label(Scenario.allowed(random, 5));
      plain.add(label.encode());
      sealed.add(Seal.seal(label));
    }
  }

  @Benchmark
  public byte[] labelsAlone() {
    Label joined = zone.join(Label.decode(next(plain)));
    Scenario.require(destination.check(joined) == Verdict.ALLOW);
    return joined.encode();
  }

  /** With both checksums, the lease clock and the flow counter. */
  @Benchmark
  public byte[] throughTheEnforcer() {
    Label joined = zone.join(Seal.open(next(sealed)));
    Scenario.require(gate.tryCheck(joined, target, Scenario.SENDER, "") == null);
    return Seal.seal(joined);
  }
}
