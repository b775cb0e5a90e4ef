package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.Cosigner;
import dev.pmesh.protocol.internal.lease.Holder;
import dev.pmesh.protocol.internal.lease.Notary;
import dev.pmesh.protocol.internal.lease.Panels;
import dev.pmesh.protocol.internal.lease.PolicyShelf;
import dev.pmesh.protocol.internal.lease.Warden;
import dev.pmesh.protocol.internal.link.CertificateNotary;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.SignedNotice;
import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.protocol.wire.SliceReply;
import dev.pmesh.protocol.wire.SliceRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an enforcer believes of the editions that its peers hand over. */
class HandOverTest implements Holder.User, Cosigner.Peers {
  private static final long LINEAGE = 7;
  private static final long HOLDER = 20;
  private static final Policy TIGHT = Policy.EMPTY.next(Policies.TIGHT);
  private static final Policy LOOSE = TIGHT.next(Policies.LOOSE);

  @TempDir Path dir;
  private final Holder holder = new Holder(HOLDER, () -> 0, Holder.Quorum.ANY_WARDEN, this);
  private Cosigner cosigner;
  private Notary warden;
  private Notary service;

  @BeforeEach
  void holdTheTightPolicy() {
    warden = notary("ca", Role.CONTROL);
    service = notary("ca", Role.SERVICE);
    cosigner = holder.cosign(Signer.getDefaultInstance(), () -> 0, service, this);
    holder.receive("warden", update(TIGHT, LINEAGE));
  }

  @Test
  void onlyWhatAControlNodeOfItsMeshHasSignedIsInstalled() {
    ByteString loosening = update(LOOSE, LINEAGE).toByteString();
    SignedNotice genuine = warden.sign(loosening);
    handOver(service.sign(loosening));
    handOver(notary("another-ca", Role.CONTROL).sign(loosening));
    handOver(warden.sign(ByteString.EMPTY).toBuilder().setNotice(loosening).build());
    handOver(genuine.toBuilder().clearCertificates().build());
    handOver(genuine.toBuilder().setCertificates(0, loosening).build());
    handOver(genuine.toBuilder().clearSignature().build());
    handOver(genuine.toBuilder().setNotice(loosening.substring(0, 20)).build());
    handOver(warden.sign(update(LOOSE, LINEAGE + 1).toByteString()));
    assertThat(holder.policy().version()).isEqualTo(TIGHT.version());
    handOver(genuine);
    assertThat(holder.policy().version()).isEqualTo(LOOSE.version());
  }

  @Test
  void aBuildThatLacksARequiredFormatTakesNoLaterEdition() {
    LeaseNotice.Builder directory = LeaseNotice.newBuilder().setLineage(LINEAGE);
    directory.getDirectoryBuilder().setRevision(5).getFormatsBuilder().putRequired("label", 99);
    SignedNotice next =
        warden.sign(update(LOOSE, LINEAGE).toBuilder().setNeedsRevision(5).build().toByteString());
    handOver(warden.sign(directory.build().toByteString()));
    handOver(next);
    assertThat(holder.policy().version()).isEqualTo(TIGHT.version());
    directory.getDirectoryBuilder().clearFormats();
    handOver(warden.sign(directory.build().toByteString()));
    handOver(next);
    assertThat(holder.policy().version()).isEqualTo(LOOSE.version());
  }

  @Test
  void aSignerHandsItsLeaseBackOnlyOnceItsSignaturesHaveRunOut() {
    long[] now = {0};
    cosigner = holder.cosign(Signer.getDefaultInstance(), () -> now[0], warden, this);
    var ask = SliceRequest.newBuilder().setLineage(LINEAGE).setSigner(HOLDER).setSentNanos(0);
    assertThat(cosigner.answer(ask.clone().setSigner(HOLDER + 1).build())).isEmpty();
    assertThat(cosigner.answer(ask.build())).isPresent();
    now[0] = 2_999_999_999L;
    assertThat(holder.release()).isFalse();
    assertThat(cosigner.answer(ask.build())).isEmpty();
    now[0]++;
    assertThat(holder.release()).isTrue();
  }

  /** Without it, the asker reads what an observer has sent to an unlisted peer as public. */
  @Test
  void anEditionThatFirstHasAnObserverComesWithTheDirectoryThatSaysSo() {
    Warden grantor = new Warden(1, () -> 0, () -> 0, (filing, answer) -> {});
    grantor.signWith(warden);
    grantor.holder().receive("root", update(TIGHT, LINEAGE));
    Holder peer = new Holder(HOLDER + 1, () -> 0, Holder.Quorum.ANY_WARDEN, this);
    Cosigner signer = peer.cosign(Signer.getDefaultInstance(), () -> 0, service, this);
    var line = grantor.open("peer", notice -> peer.receive("warden", notice));
    peer.connect("warden", request -> grantor.receive(line, request));
    LeaseNotice.Builder commit = update(LOOSE, LINEAGE).toBuilder();
    commit.getDirectoryBuilder().setRevision(5).setObserved(true);
    grantor.holder().receive("root", commit.build());
    assertThat(peer.directory().getObserved()).isTrue();

    var ask = SliceRequest.newBuilder().setLineage(LINEAGE).setHolder(HOLDER).setSigner(HOLDER + 1);
    ask.setHeld(holder.policy().edition()).setSentNanos(0);
    cosigner.receive(signer.answer(ask.build()).orElseThrow());
    assertThat(holder.policy().version()).isEqualTo(LOOSE.version());
    assertThat(holder.directory().getObserved()).as("the asker knows of observers").isTrue();
  }

  @Test
  void aSignerLetsAnAskerLagBehindALargeEditionOnlyUntilItHasSaidThatItIsClear() {
    long[] now = {0};
    List<LeaseRequest> reports = new ArrayList<>();
    Holder peer = new Holder(HOLDER + 1, () -> now[0], Holder.Quorum.ANY_WARDEN, this);
    Cosigner signer = peer.cosign(Signer.getDefaultInstance(), () -> now[0], service, this);
    peer.connect("warden", reports::add);
    LeaseNotice.Builder first = update(TIGHT, LINEAGE).toBuilder();
    first.getDirectoryBuilder().setRevision(1).getFormatsBuilder().putWritten("leases", 2);
    peer.receive("warden", first.build());
    peer.receive("warden", update(LOOSE, LINEAGE));
    peer.drained(LOOSE.edition());
    var ask = SliceRequest.newBuilder().setLineage(LINEAGE).setSigner(HOLDER + 1).setSentNanos(0);
    ask.setHeld(TIGHT.edition());
    SliceRequest fetching = ask.clone().setInTouch(true).build();
    SliceRequest cutOff = ask.clone().setInTouch(false).build();

    assertThat(signer.answer(cutOff).orElseThrow().hasLowerFloor()).isFalse();
    for (int second = 0; second < 10; second++, now[0] += 1_000_000_000) {
      peer.tick();
      if (second >= 3) {
        assertThat(signer.answer(fetching).orElseThrow().getLowerFloor())
            .isEqualTo(TIGHT.edition());
      }
      assertThat(Iterables.getLast(reports).getClear()).isEqualTo(TIGHT.edition());
    }

    now[0] += 2_000_000_000;
    peer.tick();
    assertThat(Iterables.getLast(reports).getClear()).isEqualTo(LOOSE.edition());
    assertThat(signer.answer(fetching).orElseThrow().hasLowerFloor()).isFalse();
  }

  @Test
  void aSignerRenouncesASilentPanelOnlyOnceNoSignatureRunsAndThenSignsOnlyForALaterOne() {
    long[] now = {0};
    List<LeaseRequest> reports = new ArrayList<>();
    Holder peer = new Holder(HOLDER + 1, () -> now[0], Holder.Quorum.ANY_WARDEN, this);
    Cosigner signer = peer.cosign(Signer.getDefaultInstance(), () -> now[0], service, this);
    peer.connect("warden", reports::add);
    LeaseNotice.Builder news = update(TIGHT, LINEAGE).toBuilder();
    Directory.Builder directory =
        news.getDirectoryBuilder().setRevision(1).setReserveMillis(90_000);
    directory.getFormatsBuilder().putWritten("leases", 3);
    directory
        .addSilentPanelsBuilder()
        .setHolder(HOLDER)
        .getPanelBuilder()
        .setNumber(4)
        .addSigners(HOLDER + 1);
    peer.receive("warden", news.build());
    var ask = SliceRequest.newBuilder().setLineage(LINEAGE).setSigner(HOLDER + 1).setSentNanos(0);
    ask.setHolder(HOLDER).setPanel(4);

    for (int i = 0; i < 3; i++) {
      assertThat(signer.answer(ask.build()).orElseThrow().hasSentNanos()).isTrue();
      now[0] += Panels.SLICE_NANOS;
      peer.tick();
    }
    assertThat(reports).allMatch(report -> report.getPanel().getRenouncedCount() == 0);

    now[0] += Panels.SLICE_NANOS;
    peer.tick();
    assertThat(Iterables.getLast(reports).getPanel().getRenouncedMap())
        .isEqualTo(Map.of(HOLDER, 4L));
    directory.setRevision(2).clearSilentPanels();
    peer.receive("warden", news.build());
    peer.tick();
    assertThat(signer.answer(ask.build()).orElseThrow().hasSentNanos()).isFalse();
    assertThat(signer.answer(ask.setPanel(5).build()).orElseThrow().hasSentNanos()).isTrue();
  }

  private void handOver(SignedNotice signed) {
    cosigner.receive(SliceReply.newBuilder().setHolder(HOLDER).addHandOver(signed).build());
  }

  private static LeaseNotice update(Policy policy, long lineage) {
    return LeaseNotice.newBuilder().setLineage(lineage).setUpdate(PolicyShelf.pack(policy)).build();
  }

  private Notary notary(String authority, Role role) {
    return new CertificateNotary(
        Authority.open(dir.resolve(authority))
            .issue(new Identity(role, "some"), dir.resolve(authority + "-" + role)));
  }

  @Override
  public void hold(Policy policy, long deadlineNanos) {}

  @Override
  public void drain(long version) {}

  @Override
  public void directory(Directory directory) {}

  @Override
  public void send(Signer to, SliceRequest request) {}

  @Override
  public void keepOnly(Set<Long> signers) {}
}
