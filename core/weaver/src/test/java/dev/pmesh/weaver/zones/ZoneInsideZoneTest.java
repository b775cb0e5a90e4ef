package dev.pmesh.weaver.zones;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import io.grpc.Context;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/** Every way to name a zone while the thread is in another. */
class ZoneInsideZoneTest extends MeshFixture {
  private List<String> enterAndSend(String destination) {
    try (Scope job = enforcer.enter("home")) {
      return sendTo(destination);
    }
  }

  private String enterAndRead() {
    try (Scope job = enforcer.enter("home")) {
      return readReligion();
    }
  }

  @Test
  void whatAHelperReadsInItsOwnEntryRaisesItsCaller() {
    try (Scope request = enforcer.enter("home")) {
      assertThat(enterAndSend("ads")).containsExactly("basics");
      enterAndRead();
      assertHoldsReligion();
    }
    assertThat(enterAndSend("ads")).containsExactly("basics");
  }

  @Test
  void anEntryInASubZoneRaisesOnlyThat() {
    try (Scope request = enforcer.enter("home")) {
      assertThat(enforcer.subZone(this::enterAndRead).label().covers(religion)).isTrue();
      assertThat(sendTo("ads")).containsExactly("basics");
    }
  }

  @Test
  void aTaskThatOutlivesItsRequestKeepsTheLabelThroughAnEntry() throws Exception {
    Callable<List<String>> toAds;
    Callable<List<String>> toRanker;
    try (Scope request = enforcer.enter("home", religion)) {
      toAds = request.zone().wrap(() -> enterAndSend("ads"));
      toRanker = request.zone().wrap(() -> enterAndSend("ranker"));
    }
    assertBlocked(toAds::call);
    assertThat(toRanker.call()).contains("religion");
  }

  @Test
  void jobsSetUpAtStartDoNotRaiseEachOther() throws Exception {
    Runnable sensitive;
    Callable<List<String>> harmless;
    try (Scope startUp = enforcer.enter("home")) {
      sensitive =
          startUp
              .zone()
              .wrap(
                  () -> {
                    enterAndRead();
                    assertHoldsReligion();
                    assertBlocked(() -> enterAndSend("ads"));
                  });
      harmless = startUp.zone().wrap(() -> enterAndSend("ads"));
    }
    sensitive.run();
    assertThat(harmless.call()).containsExactly("basics");
  }

  @Test
  void aFinishedRequestsContextSendsNothingAndStillTellsWhatItHeld() throws Exception {
    Context finished;
    try (Scope request = enforcer.enter("home", religion)) {
      finished = Context.current();
    }
    assertRefused(Reason.NO_ZONE, () -> finished.call(() -> sendTo("ranker")));
    assertBlocked(() -> finished.call(() -> enterAndSend("ads")));
    assertThat(finished.call(() -> enterAndSend("ranker"))).contains("religion");
  }

  @Test
  void aReadUnderAFinishedRequestsContextRaisesOnlyTheLiveOne() throws Exception {
    Context finished;
    try (Scope first = enforcer.enter("home")) {
      finished = Context.current();
    }
    try (Scope second = enforcer.enter("home")) {
      finished.call(this::readReligion);
      assertHoldsReligion();
    }
    try (Scope third = enforcer.enter("home")) {
      assertThat(finished.call(() -> sendTo("ads"))).containsExactly("basics");
    }
  }

  @Test
  void aReadInTwoLiveZonesRaisesBoth() {
    Zone other = newZone();
    try (Scope request = enforcer.enter("home")) {
      try (Scope attached = other.attach()) {
        readReligion();
      }
      assertHoldsReligion();
    }
    assertThat(other.label().covers(religion)).isTrue();
  }

  @Test
  void aTaskWrappedInAnotherZoneKeepsItsMakersLabel() {
    Runnable task;
    try (Scope request = enforcer.enter("home", religion)) {
      task = newZone().wrap(this::assertHoldsReligion);
    }
    task.run();
  }

  @Test
  void theRootContextDoesNotLeaveTheZone() {
    try (Scope request = enforcer.enter("home", religion)) {
      Context.ROOT.run(() -> assertBlocked(() -> enterAndSend("ads")));
      Context.ROOT.run(this::assertHoldsReligion);
    }
  }

  @Test
  void noVerdictOfTheGateMayBeIgnored() {
    assertThat(Arrays.stream(Gate.class.getMethods()))
        .filteredOn(
            method -> List.of(Denial.class, Transfer.class).contains(method.getReturnType()))
        .isNotEmpty()
        .allMatch(method -> method.isAnnotationPresent(CheckReturnValue.class));
  }
}
