package dev.pmesh.weaver.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InFlightTest extends MeshFixture {

  @Test
  void aTighteningWaitsForTheTransfersThatItForbidsAndNoOthers() {
    AtomicBoolean told = new AtomicBoolean();
    CompletableFuture<Void> acknowledged;
    try (Transfer allowed = gate.begin(newZone(), gate.target("ranker"))) {
      try (Transfer forbidden = gate.begin(newZone(), gate.target("ad-log"))) {
        forbidden.onForbidden(() -> told.set(true));
        acknowledged = mesh.applyAsync(NO_BASICS_FOR_ADS);

        await().untilTrue(told);
        assertThat(acknowledged).isNotDone();
        assertThat(forbidden.renew()).isFalse();
      }
      await().until(acknowledged::isDone);
      assertThat(allowed.renew()).isTrue();
    }
  }

  @Test
  void closingTwiceDoesNotReleaseAnotherTransfer() {
    Transfer first = gate.begin(newZone(), gate.target("ad-log"));
    first.close();
    try (Transfer second = gate.begin(newZone(), gate.target("ad-log"))) {
      first.close();
      assertThat(first.renew()).isFalse();
      assertThat(mesh.applyAsync(NO_BASICS_FOR_ADS)).isNotDone();
    }
  }

  @Test
  void workInProgressCannotLeaveAServiceThatMayNoLongerHoldIt() {
    Enforcer ads = mesh.enforcer("ads");
    try (Scope request = ads.enter("home")) {
      mesh.apply(NO_BASICS_FOR_ADS);
      assertBlocked(() -> ads.gate().send(ads.gate().target("ranker")));
    }
  }

  @Test
  void transfersInFlightAreBounded() {
    List<Transfer> open = new ArrayList<>();
    assertRefused(
        Reason.OVERLOAD,
        () -> {
          for (int i = 0; i < 100_000; i++) {
            open.add(gate.begin(newZone(), gate.target("ad-log")));
          }
        });
    open.forEach(Transfer::close);
    gate.begin(newZone(), gate.target("ad-log")).close();
  }

  @Test
  void noEffectFollowsAnAcknowledgementHoweverThreadsRace() throws InterruptedException {
    AtomicBoolean running = new AtomicBoolean(true);
    AtomicBoolean fenced = new AtomicBoolean();
    AtomicInteger effects = new AtomicInteger();
    AtomicInteger late = new AtomicInteger();
    Runnable sender =
        () -> {
          Zone zone = newZone();
          Target log = gate.target("ad-log");
          while (running.get()) {
            try (Transfer transfer = gate.tryBegin(zone, zone.label(), log)) {
              if (transfer.denial() == null) {
                LockSupport.parkNanos(20_000);
                (fenced.get() ? late : effects).incrementAndGet();
              }
            }
          }
        };
    mesh.failAudit(); // Keeps the blocks of this loop from filling the test's memory.
    List<Thread> senders = Stream.generate(() -> new Thread(sender)).limit(3).toList();
    senders.forEach(Thread::start);
    try {
      for (int round = 0; round < 100; round++) {
        int before = effects.get();
        while (effects.get() == before && late.get() == 0) {
          LockSupport.parkNanos(20_000);
        }
        mesh.apply(NO_BASICS_FOR_ADS);
        fenced.set(true);
        Thread.sleep(1);
        fenced.set(false);
        mesh.apply(POLICY);
      }
    } finally {
      running.set(false);
      senders.forEach(Uninterruptibles::joinUninterruptibly);
    }
    assertThat(late).hasValue(0);
  }
}
