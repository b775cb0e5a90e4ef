package dev.pmesh.protocol.internal.lease;

import com.google.common.primitives.Longs;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.PanelRequest;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Reader;
import dev.pmesh.protocol.wire.Reserve;
import dev.pmesh.protocol.wire.SignedNotice;
import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.protocol.wire.SilentPanel;
import dev.pmesh.protocol.wire.SliceReply;
import dev.pmesh.protocol.wire.SliceRequest;
import dev.pmesh.protocol.wire.Stretches;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Rule 10: an enforcer among its peers. When its grants run low it asks its panel for slices, and
 * it signs those of whoever asks. A signature is a grant whose floor is the signer's edition.
 */
public final class Cosigner {
  /** The way to other enforcers. Neither method may call back before it returns. */
  public interface Peers {
    /** Connects if need be. A failure leads to {@link Cosigner#lost}. */
    void send(Signer to, SliceRequest request);

    /** Hangs up on all other signers. */
    void keepOnly(Set<Long> signers);
  }

  private final Holder holder;
  private final Signer self;
  private final LongSupplier clock;
  private final LongSupplier grantorClock;
  private final Notary notary;
  private final Peers peers;
  private final HeldPanel panel;
  private final PanelSearch search;
  private final GrantBook signatures = new GrantBook();
  private final KeptNotices notices = new KeptNotices();
  private final Gaps gaps = new Gaps();
  private final Renunciations renunciations = new Renunciations();

  /** The newest edition that it has said it is clear for. */
  private long promised;

  private boolean hasDirectory;
  private boolean allowed;
  private boolean leaving;

  Cosigner(
      Holder holder,
      Signer self,
      LongSupplier clock,
      LongSupplier grantorClock,
      Notary notary,
      Peers peers) {
    this.holder = holder;
    this.self = self;
    this.clock = clock;
    this.grantorClock = grantorClock;
    this.notary = notary;
    this.peers = peers;
    panel = holder.reserve().panel();
    search = new PanelSearch(panel, to -> peers.send(to, request(to).build()), clock.getAsLong());
  }

  /** Empty if it is not the signer that the asker means, or signs no more. */
  public Optional<SliceReply> answer(SliceRequest request) {
    if (leaving
        || request.getSigner() != self.getHolder()
        || request.getLineage() != holder.lineage()) {
      return Optional.empty();
    }
    SliceReply.Builder reply =
        SliceReply.newBuilder().setHolder(request.getHolder()).setSigner(self.getHolder());
    if (request.hasSentNanos() && renunciations.admit(request, grantorClock.getAsLong())) {
      Position floor = holder.position();
      long lowest = floor.getEdition();
      if (mayLag(request)) {
        lowest = request.getHeld();
        reply.setLowerFloor(lowest);
      }
      long expiry = grantorClock.getAsLong() + Panels.SLICE_NANOS;
      signatures.record(new GrantBook.Entry(0, Reader.getDefaultInstance(), lowest, expiry));
      reply.setSentNanos(request.getSentNanos()).addAllHandOver(notices.lackedBy(request));
      reply.setStretch(floor.getStretch()).setFloor(floor.getEdition());
    }
    return Optional.of(reply.build());
  }

  /**
   * An asker that must get a large edition from a warden goes on with the one that it has, and
   * fences wait for it. One that alone has no warden would keep them waiting in vain.
   */
  private boolean mayLag(SliceRequest asker) {
    return asker.hasInTouch()
        && asker.getHeld() >= promised
        && gaps.haveOneAfter(asker.getHeld(), grantorClock.getAsLong())
        && (asker.getInTouch() || isShortOfGrants());
  }

  /** Call it before the edition is reported. */
  void installed(long before, long edition) {
    if (before > 0 && !notices.leadsTo(edition)) {
      gaps.add(before, edition, grantorClock.getAsLong());
    }
  }

  /** Takes a reply from the very signer that it names. */
  public void receive(SliceReply reply) {
    if (leaving || reply.getHolder() != self.getHolder()) {
      return;
    }
    search.answered(reply.getSigner());
    reply.getHandOverList().forEach(this::takeOver);
    if (reply.hasSentNanos() && hasReached(reply)) {
      panel.signed(reply.getSigner(), reply.getSentNanos());
      holder.extend();
    }
    holder.report();
  }

  /** Call it when a signature has run out. Fences otherwise hear of that with the next tick. */
  public void signatureEnded() {
    holder.report();
  }

  /** The connection to a signer has ended, or could not be made. */
  public void lost(long signer) {
    search.lost(signer, clock.getAsLong());
  }

  void tick() {
    if (leaving || !allowed) {
      return;
    }
    long now = clock.getAsLong();
    panel.retire(now);
    if (renunciations.tick(grantorClock.getAsLong())) {
      panel.askAgain();
    }
    search.tick(now);
    peers.keepOnly(search.known().keySet());
    if (isShortOfGrants() && holder.reserve().remaining(now) > 0) {
      for (Signer signer : search.known().values()) {
        if (panel.current().getSignersList().contains(signer.getHolder())) {
          peers.send(
              signer, request(signer).setSentNanos(now).setInTouch(holder.isInTouch()).build());
        }
      }
    }
  }

  /** Rule 5 for a signer: none of its signatures allows anything older than this edition. */
  private long promiseClear(long drained) {
    long now = grantorClock.getAsLong();
    long clear = Longs.min(drained, signatures.lowestFloor(now), gaps.heldBack(now));
    promised = Math.max(promised, clear);
    return clear;
  }

  /** Signs no more, and says whether all its signatures have run out. */
  boolean leave() {
    leaving = true;
    return signatures.lowestFloor(grantorClock.getAsLong()) == Long.MAX_VALUE;
  }

  void keep(SignedNotice signed, LeaseNotice notice) {
    notices.keep(signed, notice);
  }

  void hear(Directory directory) {
    allowed |= FormatsInUse.mayWrite(directory.getFormats(), Format.LEASES, Panels.FORMAT);
    if (allowed && !hasDirectory) {
      panel.beginPending();
    }
    hasDirectory = true;
    List<SilentPanel> silent = directory.getSilentPanelsList();
    renunciations.consider(
        silent.stream()
            .filter(one -> one.getPanel().getSignersList().contains(self.getHolder()))
            .toList());
    if (silent.stream()
        .anyMatch(
            one -> one.getHolder() == self.getHolder() && one.getPanel().equals(panel.wanted()))) {
      panel.renumber();
    }
  }

  void hear(Reserve reserve) {
    if (reserve.getPanel() != panel.wanted().getNumber() || leaving) {
      return;
    }
    if (reserve.hasOffer()) {
      search.offered(reserve.getOffer(), clock.getAsLong());
    } else {
      search.unopposed();
    }
  }

  void addTo(LeaseRequest.Builder request) {
    request.setListens(true);
    if (allowed) {
      request.setClear(promiseClear(request.getDrained())).setSerial(panel.serial());
      if (request.hasReserveNanos()) {
        request.setPanel(
            PanelRequest.newBuilder()
                .setSelf(self)
                .setWanted(panel.wanted())
                .addAllKept(panel.kept())
                .addAllUnreached(search.unreached()));
        renunciations.addTo(request.getPanelBuilder());
      }
    }
  }

  /** With renewals on time, more than half a term is always left. */
  private boolean isShortOfGrants() {
    long term = TimeUnit.MILLISECONDS.toNanos(holder.directory().getTermMillis());
    return holder.remainingNanos(holder.policy().edition()) < term / 2;
  }

  /** Rule 9: editions compare only within one history. */
  private boolean hasReached(SliceReply reply) {
    Position signer = Histories.at(reply.getStretch(), reply.getFloor());
    long floor = reply.hasLowerFloor() ? reply.getLowerFloor() : reply.getFloor();
    Stretches history = holder.directory().getStretches();
    return holder.policy().edition() >= floor
        && Histories.contains(history, signer)
        && Histories.contains(history, holder.position());
  }

  private void takeOver(SignedNotice signed) {
    LeaseNotice notice = KeptNotices.open(signed);
    Directory directory = notice.getDirectory();
    boolean isNews =
        directory.getRevision() > holder.directory().getRevision()
            || (notice.hasUpdate() && PolicyShelf.fits(notice.getUpdate(), holder.policy()));
    // As from a warden, a build that lacks a required format gets no later edition.
    if (isNews
        && notice.getLineage() == holder.lineage()
        && FormatsRead.THIS_BUILD.refusal(Role.SERVICE, directory.getFormats()).isEmpty()
        && notary.isGenuine(signed)) {
      keep(signed, notice);
      holder.learn(notice);
    }
  }

  private SliceRequest.Builder request(Signer to) {
    return SliceRequest.newBuilder()
        .setLineage(holder.lineage())
        .setHolder(self.getHolder())
        .setSigner(to.getHolder())
        .setPanel(panel.current().getNumber())
        .setHeld(holder.policy().edition())
        .setRevision(holder.directory().getRevision())
        .setStretch(holder.directory().getStretches().getCurrent());
  }
}
