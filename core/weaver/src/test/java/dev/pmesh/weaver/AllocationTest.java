package dev.pmesh.weaver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Counts the bytes that a request's commonest steps allocate, whether or not they are compiled. */
class AllocationTest extends MeshFixture {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int TIMES = 1000;

  private String note = "";

  /** The least of several rounds, as the first loads classes and a renewal refills a cache. */
  private static long bytesOf(Step step) throws Exception {
    long least = Long.MAX_VALUE;
    for (int round = 0; round < 5; round++) {
      long before = THREADS.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < TIMES; i++) {
        step.run();
      }
      least = Math.min(least, THREADS.getCurrentThreadAllocatedBytes() - before);
    }
    return least / TIMES;
  }

  @Test
  void aCheckAllocatesNothing() throws Exception {
    Target ranker = gate.target("ranker");
    request(
        () -> {
          readReligion();
          assertThat(bytesOf(() -> gate.send(ranker))).isZero();
          assertThat(bytesOf(() -> gate.check(religion, gate.self(), "profiles", ""))).isZero();
        });
  }

  @Test
  void norDoesABarrierOnAPlaceThatHasItsStamp() throws Exception {
    Map<String, String> map = new HashMap<>();
    List<String> list = new ArrayList<>(List.of(""));
    request(
        () -> {
          note = readReligion();
          assertThat(
                  bytesOf(
                      () -> {
                        map.put("ann", note);
                        list.set(0, map.get("ann"));
                        note = list.get(0);
                      }))
              .isZero();
        });
  }

  @Test
  void norDoesHandingOnWork() throws Exception {
    request(() -> assertThat(bytesOf(() -> Custody.current())).isZero());
  }

  @Test
  void aZoneTakesLittle() throws Exception {
    assertThat(
            bytesOf(
                () -> {
                  try (Scope request = enforcer.enter("home")) {
                    readReligion();
                  }
                }))
        .isBetween(1L, 640L);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWriteDoesNotVisitEachReplyThatWaitsAndStillNeedsALease() throws Exception {
    Duration term = Duration.ofSeconds(6);
    try (TestMesh brief = TestMesh.start(POLICY, term)) {
      Gate own = brief.enforcer("gateway").gate();
      Zone zone = own.open(brief.label("basics"), "home", null);
      Outlet outlet = new Outlet();
      Object socket = new Object();
      outlet.addSocket(socket);
      List<HandOver> replies = new ArrayList<>();
      for (int i = 0; i < 500; i++) {
        replies.add(
            HandOver.resting(own, zone, zone.label(), own.target("ad-log"), HandOver::close));
        replies.get(i).leavesBy(outlet);
      }
      Step write = () -> Sockets.known(socket).beforeWrite(() -> {}, false).run();
      assertThat(bytesOf(write)).isLessThan(replies.size());
      brief.dropLeases();
      // A write near the deadline could have the kernel end this JVM.
      long over = HolderClock.nanos() + term.toNanos();
      await().atMost(Duration.ofMinutes(1)).until(() -> HolderClock.nanos() - over > 0);
      assertThatThrownBy(write::run).hasCauseInstanceOf(RefusedException.class);
      replies.forEach(HandOver::close);
    }
  }
}
