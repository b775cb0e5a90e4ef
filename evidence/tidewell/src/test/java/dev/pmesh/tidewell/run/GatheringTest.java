package dev.pmesh.tidewell.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.checker.Count;
import dev.pmesh.checker.Findings;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatheringTest {
  private Gathering gathering;

  @BeforeEach
  void pickAPort(@TempDir Path dir) {
    gathering =
        new Gathering(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.free()),
            Authority.open(dir.resolve("ca"))
                .issue(new Identity(Role.OPERATOR, "operator"), dir.resolve("operator")));
  }

  @Test
  void findingsMoveToTheFirstMachineAndCountOnce() throws Exception {
    var left = new FutureTask<>(() -> gathering.bring(blocks(3), () -> true));
    new Thread(left).start();

    assertThat(gathering.collect(blocks(4), 1, () -> true).count(Count.BLOCKS)).isEqualTo(7);
    assertThat(left.get().count(Count.BLOCKS)).isZero();
  }

  @Test
  void aMachineStaysUntilTheLastHasBroughtItsFindings() throws Exception {
    var polls = new AtomicInteger();
    BooleanSupplier counting = () -> polls.incrementAndGet() > 0;
    var all = new FutureTask<>(() -> gathering.collect(blocks(4), 2, counting));
    new Thread(all).start();
    var early = new FutureTask<>(() -> gathering.bring(blocks(3), () -> true));
    new Thread(early).start();
    await().until(() -> polls.get() > 10);

    assertThat(early).isNotDone();
    assertThat(gathering.bring(blocks(2), () -> true).count(Count.BLOCKS)).isZero();
    assertThat(early.get().count(Count.BLOCKS)).isZero();
    assertThat(all.get().count(Count.BLOCKS)).isEqualTo(9);
  }

  @Test
  void aMachineThatFindsNobodyKeepsThem() throws Exception {
    var once = new AtomicBoolean(true);

    assertThat(gathering.bring(blocks(3), () -> once.getAndSet(false))).isEqualTo(blocks(3));
  }

  private static Findings blocks(long count) {
    return new Findings(
        Map.of(Count.BLOCKS, count), Map.of(), Map.of(), Map.of(), Map.of(), Map.of());
  }
}
