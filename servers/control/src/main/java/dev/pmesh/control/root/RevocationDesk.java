package dev.pmesh.control.root;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Memory;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.DiskCount;
import dev.pmesh.protocol.wire.RegistryRequest;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RevokeProgress;
import dev.pmesh.protocol.wire.RevokeRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Commits revocations, and follows their fence. For those who hold leases it is an edition like any
 * other. Stores hold none, and a control node answers some calls without one. So each must say that
 * it obeys.
 */
record RevocationDesk(Consensus consensus, Survey survey, Channels channels) {
  private static final String OBEYS = "obeys/";
  private static final Duration SURVEY_PATIENCE = Duration.ofSeconds(2);

  RevokeProgress revoke(RevokeRequest request, String admin) throws IOException {
    if (request.hasAdded()) {
      RevokeRequest.Builder signed = request.toBuilder();
      signed
          .getAddedBuilder()
          .getCertificatesBuilderList()
          .forEach(entry -> entry.setAdmin(admin).setMillis(System.currentTimeMillis()));
      consensus.write(Ledger.command().setRevoke(signed));
    }
    Ledger ledger = consensus.read();
    // Where members choose all the time, the newest edition may never be the fenced one.
    long newest = ledger.inForce().edition();
    long edition = request.getEdition() == 0 ? newest : Math.min(request.getEdition(), newest);
    RevokeProgress.Builder progress = RevokeProgress.newBuilder().setEdition(edition);
    new FenceWatch(edition, ledger, survey, channels)
        .follow(progress::setFence)
        .ifPresent(last -> progress.setFence(last.setFenced(true)));
    long digest = RevocationLists.digest(ledger.view().directory().getRevoked());
    survey.take(ledger.view().directory(), SURVEY_PATIENCE).join().stream()
        .filter(node -> node.getObeys() != digest)
        .forEach(node -> progress.addStores(node.getNode().getName()));
    ledger.valueKeys(WitnessService.DISKS).stream()
        .map(key -> key.substring(WitnessService.DISKS.length()))
        .filter(store -> obeyedBy(store, ledger) != digest)
        .sorted()
        .forEach(progress::addStores);
    return progress.build();
  }

  /**
   * Takes back from a store what the roots have lost. A stolen store's key must not shut everybody
   * out, so its bare word counts only while the roots are suspended.
   */
  static void recall(Revocations shown, Consensus consensus, Credentials own) throws IOException {
    Ledger.View view = consensus.local().orElseThrow(Consensus::notMember).view();
    Revocations believed =
        view.suspended()
            ? shown
            : RevocationLists.proved(shown, List.of(own.trustManager().getAcceptedIssuers()));
    if (!RevocationLists.covers(view.directory().getRevoked(), believed)) {
      consensus.write(Memory.recalling(believed));
    }
  }

  /** Records what a store obeys, and gives what it lacks. */
  static Optional<Revocations> hear(DiskCount store, Consensus consensus) throws IOException {
    Ledger ledger = consensus.local().orElseThrow(Consensus::notMember);
    Revocations all = ledger.view().directory().getRevoked();
    if (store.getObeys() != RevocationLists.digest(all)) {
      return Optional.of(all);
    }
    long recorded = obeyedBy(store.getDisk(), ledger);
    if (store.getObeys() != 0 && recorded != store.getObeys() && !ledger.view().suspended()) {
      consensus.registry(WitnessService.swap(OBEYS + store.getDisk(), recorded, store.getObeys()));
    }
    return Optional.empty();
  }

  private static long obeyedBy(String store, Ledger ledger) {
    return WitnessService.number(
        ledger.read(RegistryRequest.newBuilder().setKey(OBEYS + store).build()));
  }
}
