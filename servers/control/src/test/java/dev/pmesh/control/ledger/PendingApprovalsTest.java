package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.wire.Approval;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingApprovalsTest {
  private static final String TEXT = "{purposes: [ads], categories: {}, destinations: {%s}}";
  private static final long WEEK = Duration.ofDays(7).toMillis();

  private Ledger ledger = new Ledger(RootState.newBuilder().setFormat(Ledger.FORMAT).build());

  @BeforeEach
  void twoApprovalsAndThenAnotherVersion() {
    Approval.Builder approval = Approval.newBuilder().setDigest("d").setOwner("earlier build");
    ledger.apply(Ledger.command().setApproval(approval).build());
    approval.setOwner("privacy").setGist("g").addRules("destinations/table:eu/x");
    ledger.apply(Ledger.command().setApproval(approval).build());
    assertThat(ledger.approvers("d", "", 0)).containsExactly("earlier build", "privacy");
    commit("");
  }

  private void commit(String destinations) {
    Policy now = ledger.view().policy();
    Command.Builder commit = Ledger.command();
    commit
        .getVersionBuilder()
        .setReplaces(now.version())
        .setResume(ledger.view().suspended())
        .setDelta(ByteString.copyFrom(now.next(TEXT.formatted(destinations)).deltaFrom(now)));
    assertThat(ledger.apply(commit.build()).getMessage()).isEmpty();
  }

  @Test
  void onlyOneWithAGistLastsAlsoInASnapshotAndOnlyForAWeek() {
    ledger = new Ledger(ledger.save());

    assertThat(ledger.approvers("d", "", 0)).isEmpty();
    assertThat(ledger.approvers("other", "g", WEEK - 1)).containsExactly("privacy");
    assertThat(ledger.approvers("other", "g", WEEK)).isEmpty();
  }

  @Test
  void aStoredApprovalOfFormat2IsRead() throws IOException {
    byte[] sample =
        HexFormat.of().parseHex("521b1a0367656f2a0167320f63617465676f726965732f636974793801");
    ledger = new Ledger(RootState.parseFrom(sample).toBuilder().setFormat(Ledger.FORMAT).build());

    assertThat(ledger.approvers("other", "g", WEEK)).containsExactly("geo");
    assertThat(ledger.save().getApprovals(0).getRulesList()).containsExactly("categories/city");
  }

  @Test
  void anEditOfItsRuleEndsItEvenIfThatIsUndone() {
    commit("'table:eu/x': {kind: table, carrier: true}");
    commit("");

    assertThat(ledger.approvers("other", "g", 0)).isEmpty();
  }

  @Test
  void aBackupsApprovalMayHaveBeenUsedSince() {
    ledger = new Ledger(ledger.save().toBuilder().setSuspended(true).build());
    assertThat(ledger.approvers("other", "g", 0)).isEmpty();

    commit("");
    assertThat(ledger.approvers("other", "g", 0)).isEmpty();
  }

  /** A log of an earlier build may have a resume that rests on one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rootsThatFindTheyWentBackDropAllOnceOwnersCanWithdraw(boolean upgraded) {
    RootState.Builder state = ledger.save().toBuilder();
    if (upgraded) {
      state.getDirectoryBuilder().setFormats(FormatsInUse.ofThisBuild());
    }
    state.addApprovalsBuilder().setReplaces(1).setDigest("d").setOwner("geo");
    ledger = new Ledger(state.build());

    ledger.apply(Ledger.command().setWitnessed(9).build());

    assertThat(ledger.view().suspended()).isTrue();
    assertThat(ledger.approvers("d", "", 0)).hasSize(upgraded ? 0 : 1);
  }
}
