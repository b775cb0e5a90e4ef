package dev.pmesh.control;

import static dev.pmesh.control.Policies.CONSENTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Consents;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Members;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ChoiceImport;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.admin.Outset;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Change;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.NewVersion;
import dev.pmesh.protocol.wire.PolicyQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Imports, crowds of calls and long policies, in a control plane of real processes. */
class LargeChangesTest extends FenceFaults {
  /** Enough for pieces, several batches, and a state that is kept off the heap. */
  private static final int UUIDS = 300_000;

  private static String uuid(int number) {
    return new UUID(1, number).toString();
  }

  @Test
  void anImportOutlastsAPowerCutAndARestoreToBeforeIt() throws Exception {
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(5))) {
      plane.admin.apply(CONSENTING);
      Enforcer running = plane.enforcer("ranker");
      ConsentClient consent = plane.admin.consent();
      consent.apply(List.of(Choice.withdraw("1", "ads")));
      Path backup = Files.write(dir.resolve("backup"), plane.admin.backup().toByteArray());

      ChoiceImport all = new ChoiceImport();
      IntStream.range(0, UUIDS).forEach(i -> all.add(Choice.withdraw(uuid(i), "ads")));
      IntStream.range(100, 50_000).forEach(i -> all.add(Choice.withdraw("" + i, "ads")));
      List.of("1", "100", uuid(0)).forEach(id -> all.add(Choice.grant(id, "ads")));
      all.add(Choice.erase("2"));
      ConsentClient.Committed loaded = consent.load(all, Outset.ago(Duration.ZERO), more -> {});
      consent.fence(loaded.edition(), progress -> {});
      assertThat(loaded.leftOut()).isZero();
      consent.apply(List.of(Choice.grant("101", "ads"), Choice.grant(uuid(1), "ads")));
      assertHasTheImport(running);

      Restores.powerCut(plane);
      assertHasTheImport(plane.enforcer("gateway"));

      ConsentPlaneTest.restore(plane, backup);
      Restores.resume(plane, CONSENTING);
      assertHasTheImport(running);
      var shown =
          await()
              .atMost(Plane.LONG)
              .until(() -> consent.show(Members.key(uuid(1)), false), it -> it.getGapsCount() == 0);
      assertThat(shown.getHistoryList())
          .map(step -> step.getChoice().getAction().name())
          .containsExactly("WITHDRAW", "GRANT");
    }
  }

  private static void assertHasTheImport(Enforcer enforcer) {
    Policies.verdict(enforcer, "ranker");
    var screen = enforcer.gate().lastPolicy().consent().screenFor(List.of("ads"));
    // One hash in 64 looks like a padded number, and so brings that number along.
    assertThat(Arrays.stream(screen.exceptions()).filter(key -> key < 50_000).count())
        .isEqualTo(UUIDS - 2 + 49_898 + 1);
    assertThat(List.of("1", "100", "101", uuid(0), uuid(1)))
        .map(Members::key)
        .allMatch(screen::admits);
    assertThat(List.of("2", "102", uuid(2))).map(Members::key).noneMatch(screen::admits);
  }

  @Test
  void callsShareAFewThreadsAndTextsTravelAsEdits() throws Exception {
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(5))) {
      plane.admin.apply(CONSENTING);
      assertThatCallsDoNotBlock(plane);
      assertThatTextsAreEdits(plane);
    }
  }

  private static void assertThatCallsDoNotBlock(Plane plane) {
    Enforcer enforcer = plane.enforcer("ranker");
    Policies.verdict(enforcer, "ranker");
    Consents consent = enforcer.consent();
    consent.withdraw("ann", "ads");
    Choice ann = Choice.withdraw("ann", "ads");
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (int member = 0; member < 5_000; member++) {
      calls.add(consent.withdrawAsync(member, "ads").toCompletableFuture());
    }
    var wrongPurpose = consent.withdrawAsync(1, "matchmaking").toCompletableFuture();
    calls.add(consent.grantAsync("bob", "ads").toCompletableFuture());
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).join();
    assertThatThrownBy(wrongPurpose::join).hasCauseInstanceOf(IllegalArgumentException.class);
    assertThat(IntStream.range(0, 5_000)).noneMatch(member -> consent.allows(member, "ads"));
    assertThat(Thread.getAllStackTraces().keySet())
        .filteredOn(thread -> thread.getName().startsWith("pmesh-choices"))
        .hasSizeLessThan(20);

    consent.withdraw("bob", "ads");
    // The first leaves alone, and the others then share a request.
    var first = consent.withdrawAsync(5_000, "ads").toCompletableFuture();
    var lifted = consent.grantAsync("bob", "ads").toCompletableFuture();
    Choice namesake = new Choice(ann.member(), Choice.Action.GRANT, "ads", ~ann.check() | 1);
    var doubted = consent.changeAsync(List.of(namesake)).toCompletableFuture();
    CompletableFuture.allOf(first, lifted).join();
    assertThatThrownBy(doubted::join).hasMessageContaining("a grant had no effect");
    assertThat(List.of("ann", "bob"))
        .map(id -> consent.allows(id, "ads"))
        .containsExactly(false, true);
  }

  private static String text(int number) {
    String comments =
        IntStream.range(0, 5_000)
            .mapToObj(i -> "# \u00e9 line " + i + "\n")
            .collect(Collectors.joining());
    return "# from " + number + "\n" + comments + CONSENTING + "# to " + number + "\n";
  }

  private static void assertThatTextsAreEdits(Plane plane) throws IOException {
    AdminClient other = plane.client(Role.ADMIN, "other");
    for (int version = 2; version <= 70; version++) {
      if (version == 10) {
        plane.node(plane.leader()).kill();
      }
      assertThat((version % 20 == 0 ? other : plane.admin).commit(text(version)).getVersion())
          .isEqualTo(version);
    }
    assertThatThrownBy(() -> plane.admin.commit(text(71) + "oops: 1\n"))
        .hasMessageContaining("oops");
    other.commit(
        CommitRequest.newBuilder().setChange(Change.newBuilder().setRollbackTo(30)).build());
    for (int version : List.of(2, 3, 20, 21, 65, 66, 67, 70)) {
      assertThat(other.stored(PolicyQuery.newBuilder().setVersion(version).build()).getYaml())
          .isEqualTo(text(version));
    }
    assertThat(other.stored(PolicyQuery.getDefaultInstance()).getYaml()).isEqualTo(text(30));
    assertThat(StateFile.decode(other.backup(), "a backup").getHistoryList())
        .filteredOn(version -> !version.hasEdit())
        .map(NewVersion::getReplaces)
        .containsExactly(0L, 1L, 65L, 70L);
  }
}
