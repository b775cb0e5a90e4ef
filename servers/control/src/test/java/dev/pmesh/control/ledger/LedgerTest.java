package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.control.raft.RootDisk;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.wire.Approval;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.RegistryRequest;
import dev.pmesh.protocol.wire.Revocation;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RevokeRequest;
import dev.pmesh.protocol.wire.RootState;
import io.grpc.Status;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final Path SAMPLES = Path.of("src/test/resources/format-1");
  private static final RootState NEW = RootState.newBuilder().setFormat(Ledger.FORMAT).build();

  @Test
  void aRevokedCertificateCommitsNothingThroughARootThatLagsAndARestoreRecallsIt() {
    Revocation stolen = RevocationLists.entry(new X500Principal("CN=ca"), BigInteger.TEN);
    var revoke =
        Ledger.command()
            .setRevoke(
                RevokeRequest.newBuilder()
                    .setAdded(Revocations.newBuilder().addCertificates(stolen)));
    Command thiefs = Ledger.command().setSettled(1).setCaller(RevocationLists.key(stolen)).build();
    RootState backup = RootState.newBuilder().setFormat(Ledger.FORMAT).build();
    Ledger live = new Ledger(backup);
    assertThat(live.apply(thiefs).getCode()).isZero();
    assertThat(live.apply(revoke.setCaller(thiefs.getCaller()).build()).getMessage())
        .contains("revoke it with another");

    live.apply(revoke.setCaller(1).build());
    Ledger restored = new Ledger(backup);
    restored.apply(Ledger.command().setRecalled(Memory.of(live.view().directory())).build());

    Ledger suspended = new Ledger(backup.toBuilder().setSuspended(true).build());
    suspended.apply(revoke.build());
    for (Ledger root : List.of(live, new Ledger(live.save()), restored, suspended)) {
      assertThat(root.apply(thiefs).getMessage()).contains("is revoked");
      assertThat(root.apply(thiefs.toBuilder().setCaller(1).build()).getCode()).isZero();
    }
  }

  @Test
  void noVersionRestsOnAnApprovalThatARevocationHasDropped() {
    Revocations stolen =
        Revocations.newBuilder()
            .addCertificates(RevocationLists.entry(new X500Principal("CN=ca"), BigInteger.TEN))
            .build();
    Command approve =
        Ledger.command()
            .setApproval(Approval.newBuilder().setDigest("d").setOwner("privacy"))
            .build();
    Policy first = Policy.EMPTY.next("{purposes: [ads], categories: {}, destinations: {}}");
    Command.Builder commit = Ledger.command();
    commit
        .getVersionBuilder()
        .setDelta(ByteString.copyFrom(first.deltaFrom(Policy.EMPTY)))
        .setDigest("d")
        .getInfoBuilder()
        .addApprovedBy("privacy");
    for (Command.Builder revoke :
        List.of(
            Ledger.command().setRevoke(RevokeRequest.newBuilder().setAdded(stolen)),
            Memory.recalling(stolen))) {
      Ledger ledger = new Ledger(NEW);
      ledger.apply(approve);
      ledger.apply(revoke.build());
      assertThat(ledger.apply(commit.build()).getMessage()).contains("has dropped");
      ledger.apply(approve);
      ledger.apply(revoke.build());
      assertThat(ledger.apply(commit.build()).getCommit().getVersion()).isEqualTo(1);
    }
  }

  @Test
  void aBackupWithLaterChoicesOrCellsOutranksADiskWithItsPolicy() throws IOException {
    RootState stale = StateFile.read(SAMPLES.resolve("backup"));
    RootState.Builder chosen = stale.toBuilder();
    chosen.getConsentBuilder().setEdition(Seeds.edition(stale) + 1);
    RootState.Builder grown = stale.toBuilder();
    grown.getDirectoryBuilder().setRevision(stale.getDirectory().getRevision() + 1);
    var disk = RootDisk.Remains.ofLog(stale, 1, 1);
    for (RootState backup : List.of(chosen.build(), grown.build())) {
      assertThat(disk.orNewer(RootDisk.Remains.ofBackup(backup)).state()).isEqualTo(backup);
    }
    assertThat(disk.orNewer(RootDisk.Remains.ofBackup(stale))).isEqualTo(disk);
  }

  @Test
  void aCellChangesItsWardensButIsNotTakenOverByStrangers() {
    Ledger ledger = new Ledger(NEW);
    ledger.apply(cell("a", "b", "c"));
    assertThat(ledger.apply(cell("a", "b", "d")).getCode()).isZero();
    assertThat(ledger.apply(cell("x", "y", "z")).getMessage())
        .contains("cell0 has the wardens [a, b, d]");
  }

  private static Command cell(String... wardens) {
    Command.Builder command = Ledger.command();
    for (String warden : wardens) {
      command.getCellBuilder().setName("cell0").addWardensBuilder().setName(warden);
    }
    return command.build();
  }

  @Test
  void opensABackupOfFormat1() throws IOException {
    assertIsTheSample(StateFile.read(SAMPLES.resolve("backup")));
  }

  @Test
  void opensARootFolderOfFormat1() throws IOException {
    assertIsTheSample(new RootDisk(SAMPLES.resolve("root")).recover().state());
  }

  @Test
  void rejectsADamagedOrNewerFile() throws IOException {
    byte[] bytes = Files.readAllBytes(SAMPLES.resolve("backup"));
    bytes[bytes.length / 2] ^= 1;
    assertThatThrownBy(() -> StateFile.decode(ByteString.copyFrom(bytes), "f"))
        .hasMessageContaining("f is damaged");
    assertThatThrownBy(() -> StateFile.decode(ByteString.EMPTY, "f"))
        .hasMessageContaining("not a backup");
    int next = Format.ROOTS_STATE.newest() + 1;
    assertThatThrownBy(() -> new Ledger(NEW.toBuilder().setFormat(next).build()))
        .hasMessageContaining("format " + next);
  }

  @Test
  void aSwapSentAgainGetsItsFirstAnswerAlsoAfterASnapshot() {
    Ledger ledger = new Ledger(NEW);
    assertThat(ledger.apply(swap(1, "k", 1)).getRegistry().getSwapped()).isTrue();
    Ledger restored = new Ledger(ledger.save());
    assertThat(restored.apply(swap(1, "k", 1)).getRegistry().getSwapped()).isTrue();
    assertThat(restored.apply(swap(2, "k", 1)).getRegistry().getSwapped()).isFalse();
  }

  @Test
  void aCommitWhoseIdIsForgottenMakesNoSecondVersion() {
    Ledger ledger = new Ledger(NEW);
    Policy first = Policy.EMPTY.next("purposes: [ads]\ncategories: {}\ndestinations: {}\n");
    Command.Builder commit = Ledger.command().setId(-1);
    commit.getVersionBuilder().setDelta(ByteString.copyFrom(first.deltaFrom(Policy.EMPTY)));
    assertThat(ledger.apply(commit.build()).getCommit().getVersion()).isEqualTo(1);
    assertThat(ledger.outcome(-1)).isPresent();
    for (int id = 1; id <= 21_000; id++) {
      ledger.apply(swap(id, "k", 1));
    }
    assertThat(ledger.outcome(-1)).isEmpty();
    assertThat(ledger.apply(commit.build()).getMessage()).contains("version 1 is current");
    assertThat(ledger.view().policy().version()).isEqualTo(1);
  }

  @Test
  void afterARestoreEachPeerHoldsAllThatItWasAllowed() {
    Policy policy =
        Policy.EMPTY.next(
            """
            purposes: [matchmaking, ads]
            categories:
              religion: {owner: privacy, allow: [matchmaking]}
              clicks: {owner: web, allow: [ads]}
            destinations:
              cache: {kind: sink, purposes: [matchmaking]}
              model: {kind: sink, purposes: [matchmaking], stateless: true}
            """);
    Ledger ledger = new Ledger(NEW.toBuilder().setSuspended(true).build());
    Command.Builder resume = Ledger.command();
    resume.getVersionBuilder().setResume(true).setDelta(ByteString.copyFrom(policy.encode()));
    ledger.apply(resume.build());

    byte[] most = policy.label(List.of("religion"), List.of("matchmaking")).encode();
    assertThat(ledger.save().getLabelsMap())
        .isEqualTo(Map.of("peers/sent/0/cache", ByteString.copyFrom(most)));
    assertThat(ledger.valueKeys("peers/")).containsExactly("peers/change");
  }

  @Test
  void aFullRegistryRefusesMoreAndKeepsWhatItHas() {
    Ledger ledger = new Ledger(NEW);
    ledger.apply(swap(1, "a", 30 << 20));
    assertThat(ledger.apply(swap(2, "b", 30 << 20)).getCode())
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED.value());
    assertThat(ledger.save().getValuesMap().keySet()).containsExactly("a");
  }

  @Test
  void aLongerTermIsForgottenOnceThisEpochHasOutlastedIt() {
    RootState.Builder state = NEW.toBuilder().setEpoch(4).setLongestTermMillis(40_000);
    state.getDirectoryBuilder().setTermMillis(5_000);
    Ledger ledger = new Ledger(state.build());

    ledger.apply(ledger.upkeep(Duration.ofSeconds(40)).build());
    assertThat(ledger.view().longestTermMillis()).isEqualTo(40_000);
    Command outlasted = ledger.upkeep(Duration.ofSeconds(41)).build();
    ledger.apply(outlasted);
    assertThat(ledger.view().longestTermMillis()).isEqualTo(5_000);

    Ledger later = new Ledger(state.setEpoch(5).build());
    later.apply(outlasted);
    assertThat(later.view().longestTermMillis()).isEqualTo(40_000);
  }

  @Test
  void aRollbackThatAHolderShowsMayHaveLostALongerTerm() {
    Ledger ledger = new Ledger(NEW.toBuilder().setLongestTermMillis(5_000).build());
    Command.Builder witnessed = Ledger.command().setMillis(1).setLongestTermMillis(60_000);
    ledger.apply(witnessed.setWitnessed(0).build());
    assertThat(ledger.view().longestTermMillis()).isEqualTo(5_000);
    ledger.apply(witnessed.setWitnessed(2).build());
    assertThat(ledger.view().longestTermMillis()).isEqualTo(60_000);
  }

  @Test
  void aLaterDirectoryIsOvertakenUnlessItsRestoreWasResumedOrTheseRootsAreSuspended() {
    Command witnessed = Ledger.command().setWitnessedRevision(5_000).build();
    Ledger ledger = new Ledger(NEW);
    assertThat(ledger.view().isOutbid(5_000, true)).isFalse();
    assertThat(ledger.view().isOutbid(Long.MAX_VALUE, false)).isFalse();
    assertThat(ledger.view().isOutbid(5_000, false)).isTrue();

    ledger.apply(witnessed);
    Ledger.View overtaken = ledger.view();
    assertThat(overtaken.directory().getRevision()).isGreaterThan(5_001);
    assertThat(overtaken.directory().getRoster().getRevision()).isGreaterThan(5_001);
    ledger.apply(witnessed);
    assertThat(ledger.view()).isEqualTo(overtaken);

    Ledger suspended = new Ledger(NEW.toBuilder().setSuspended(true).build());
    Ledger.View before = suspended.view();
    suspended.apply(witnessed);
    assertThat(suspended.view()).isEqualTo(before);
  }

  private static void assertIsTheSample(RootState state) {
    Ledger ledger = new Ledger(state);
    assertThat(ledger.view().policy().version()).isEqualTo(2);
    assertThat(ledger.history().yaml(ledger.history().version(1)).orElseThrow())
        .contains("matchmaking, ads");
    assertThat(ledger.history().policy(2).fingerprint())
        .isEqualTo(ledger.view().policy().fingerprint());
    var labels = RegistryRequest.newBuilder().setLabels(Empty.getDefaultInstance()).build();
    assertThat(ledger.read(labels).getLabelsOrThrow("table/profiles").toByteArray())
        .isEqualTo(ledger.view().policy().label(List.of("religion")).encode());
  }

  private static Command swap(long id, String key, int bytes) {
    RegistryRequest.Builder request = RegistryRequest.newBuilder().setKey(key);
    request.getSwapBuilder().setValue(ByteString.copyFrom(new byte[bytes]));
    return Ledger.command().setId(id).setRegistry(request).build();
  }
}
