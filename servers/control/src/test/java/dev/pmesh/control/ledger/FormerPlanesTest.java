package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.NewVersion;
import dev.pmesh.protocol.wire.RegistryRequest;
import dev.pmesh.protocol.wire.RootState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What roots assume of a past that they may not know. */
class FormerPlanesTest {
  private static final String TEXT =
      "{purposes: [matchmaking, ads], categories: {religion: {owner: privacy, allow: [matchmaking]}},"
          + " destinations: {cache: {kind: sink, purposes: [matchmaking], emptied: %d},"
          + " tracker: {kind: sink, purposes: [ads]}}}";

  @ParameterizedTest
  @CsvSource({"false, false, true", "true, false, false", "false, true, false"})
  void peersOfEmptyRootsHoldAllThatTheyMayUnlessNoPlaneCameBefore(
      boolean proved, boolean declared, boolean doubted) {
    Ledger ledger = new Ledger(founded(proved).save());
    commit(ledger, 0, NewVersion.newBuilder().setFirst(declared));
    assertThat(heldBy(ledger, "cache")).isEqualTo(doubted ? List.of("religion") : List.of());
    assertThat(heldBy(ledger, "tracker")).isEmpty();

    commit(ledger, 1, NewVersion.newBuilder());
    assertThat(heldBy(ledger, "cache")).isEmpty();
  }

  @Test
  void aResumeThatExcusesAwaitedWardensAssumesTheRollbackThatTheyMightHaveShown() {
    Ledger sure = founded(true);
    commit(sure, 0, NewVersion.newBuilder());
    RootState.Builder waiting = sure.save().toBuilder();
    waiting.getDirectoryBuilder().addAwaitedWardens("w1").addAwaitedWardens("w2");
    Ledger unsure = new Ledger(waiting.build());

    List.of(sure, unsure).forEach(it -> commit(it, 0, NewVersion.newBuilder().setResume(true)));

    assertThat(sure.laggingReserves()).isEmpty();
    assertThat(heldBy(sure, "cache")).isEmpty();
    assertThat(unsure.view().grants()).isTrue();
    assertThat(unsure.laggingReserves()).hasSize(1);
    assertThat(heldBy(unsure, "cache")).containsExactly("religion");
  }

  /** An earlier release gave reserves there, and a replay of its log rejects their filings. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartFromALogThatEndsWithAnUnreadCellWaitsOutAllReserves(boolean unread) {
    Ledger before = founded(true);
    commit(before, 0, NewVersion.newBuilder());
    RootState.Builder replayed = before.save().toBuilder();
    if (unread) {
      replayed.getDirectoryBuilder().addUnreadCells("late");
    }
    Founding cold = Founding.newBuilder().setFromDisks(true).setReserveMillis(10_000).build();

    Ledger after = new Ledger(Seeds.of(replayed.build(), cold, Duration.ofSeconds(5)));
    assertThat(after.laggingReserves()).hasSize(unread ? 1 : 0);
  }

  private static Ledger founded(boolean firstUse) {
    var founding =
        Founding.newBuilder().setLossy(true).setFirstUse(firstUse).setReserveMillis(10_000);
    return new Ledger(
        Seeds.of(RootState.getDefaultInstance(), founding.build(), Duration.ofSeconds(5)));
  }

  private static void commit(Ledger ledger, int emptied, NewVersion.Builder version) {
    Policy current = ledger.view().policy();
    Policy next = current.next(TEXT.formatted(emptied));
    version.setReplaces(current.version()).setDelta(ByteString.copyFrom(next.deltaFrom(current)));
    version.getInfoBuilder().setVersion(next.version());
    assertThat(ledger.apply(Ledger.command().setVersion(version).build()).getMessage()).isEmpty();
  }

  private static List<String> heldBy(Ledger ledger, String peer) {
    var all = RegistryRequest.newBuilder().setKey(PeerMarks.PREFIX);
    Map<String, Label> labels = new HashMap<>();
    ledger
        .read(all.setLabels(Empty.getDefaultInstance()).build())
        .getLabelsMap()
        .forEach((key, label) -> labels.put(key, Label.decode(label.toByteArray())));
    Policy policy = ledger.view().policy();
    return policy.categories(PeerMarks.SENT.of(labels, policy, peer));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAResumeFromBeyondTheAuditsRetentionOptOutWaitsForAnImport(boolean expired) {
    Ledger ledger = new Ledger(founded(true).save().toBuilder().setSuspended(true).build());
    commit(ledger, 0, NewVersion.newBuilder().setResume(true).setChoicesExpired(expired));
    String asking = TEXT.formatted(0).replaceFirst("}$", ", consent: {ads: opt_out}}");
    Policy next = ledger.view().policy().next(asking);

    Throwable refusal = catchThrowable(() -> new Ledger(ledger.save()).requireChoicesFor(next));
    assertThat(refusal != null).isEqualTo(expired);
  }
}
