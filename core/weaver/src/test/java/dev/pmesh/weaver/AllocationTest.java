package dev.pmesh.weaver;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Target;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Counts the bytes that a request's commonest steps allocate, whether or not they are compiled. */
class AllocationTest extends MeshFixture {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int TIMES = 1000;

  private String note = "";

  /** The least of several rounds, as the first loads classes and a renewal refills a cache. */
  private static long bytesOf(Runnable step) {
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
  void aZoneTakesLittle() {
    assertThat(
            bytesOf(
                () -> {
                  try (Scope request = enforcer.enter("home")) {
                    readReligion();
                  }
                }))
        .isBetween(1L, 640L);
  }
}
