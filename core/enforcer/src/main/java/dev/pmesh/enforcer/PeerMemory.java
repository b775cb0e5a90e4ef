package dev.pmesh.enforcer;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.protocol.internal.lease.Drift;
import dev.pmesh.protocol.internal.link.Combinations;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.protocol.internal.link.RandomIds;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What peers with no enforcer have been sent, by any process, and so may give back.
 *
 * <p>A reader uses its copy of the {@link PeerMarks} for the {@linkplain ControlLink#peerNotice
 * notice}, counted from before it asked, and renews it in the background. A sender raises the mark,
 * and sends only when the notice has passed, so no copy without the rise is in use by then. A copy
 * that the reader's reserve covers lasts longer, so the sender also waits to be heard. Any method
 * that must ask the registry blocks, and throws a {@link RefusedException} if that fails.
 */
final class PeerMemory {
  private static final int RENEWALS_A_NOTICE = 5;
  private static final int IDLE_RENEWALS = 750;

  /** Before the key of a peer's mark: all that senders have been cleared to send it. */
  private static final String CLEARED = "cleared/";

  private final ControlLink link;
  private final Lease lease;
  private final Denials denials;
  private final Striped<Lock> announcing = Striped.lazyWeakLock(1024);
  private final Map<List<?>, BooleanSupplier> unheard = new ConcurrentHashMap<>();
  private final AtomicBoolean renewing = new AtomicBoolean();
  private volatile Marks marks = new Marks(Map.of(), Policy.EMPTY);
  private volatile long deadlineNanos = HolderClock.nanos();
  private volatile long copiedNanos = deadlineNanos;
  private volatile boolean read;
  private byte @Nullable [] change;

  private static final class Marks {
    final Map<String, Label> labels;

    /** Tells a copy from before a restore, whose marks the roots may have lost. */
    final long idsSetAside;

    /** A later version may have brought marks with it, or a second entry for an address. */
    final long version;

    private final PerVersion<Long, RuntimeException> restores =
        new PerVersion<>() {
          @Override
          protected Long lookUp(Policy policy) {
            return policy.idsSetAside();
          }
        };

    Marks(Map<String, Label> labels, Policy heldBefore) {
      this.labels = labels;
      this.idsSetAside = heldBefore.idsSetAside();
      this.version = heldBefore.version();
    }

    boolean isOfSameRoots(Policy policy) {
      return idsSetAside == restores.under(policy);
    }
  }

  /** A mark that is no peer's: the keys of what it has, and of what every reader knows of that. */
  record Mark(String sent, String known) {}

  /** One peer's labels under some marks and a version of the policy. Its target keeps them. */
  static final class Holdings {
    private final Marks marks;
    private final Label givesBack;
    private final Label entrusted;
    private final Label entrustedByName;

    boolean entrusts(Label label) {
      return entrusted.covers(label) && entrustedByName.covers(label);
    }

    private Holdings(Marks marks, Policy policy, Target peer) {
      Map<String, Label> labels = peer.under(policy).stateless() ? Map.of() : marks.labels;
      this.marks = marks;
      Map<String, Label> trusted = marks.isOfSameRoots(policy) ? labels : Map.of();
      String address = peer.address;
      this.entrustedByName = PeerMarks.KNOWN.of(trusted, policy, peer.name());
      this.entrusted =
          address == null
              ? entrustedByName
              : trusted.getOrDefault(
                  PeerMarks.KNOWN.keyAt(policy, peer.name(), address), Label.PUBLIC);
      this.givesBack =
          policy
              .consent()
              .ofSource(
                  peer.name(),
                  PeerMarks.SENT
                      .of(labels, policy, peer.name(), address)
                      .join(policy.source(peer.name()).orElse(Label.PUBLIC)));
    }
  }

  PeerMemory(ControlLink link, Lease lease, Denials denials) {
    this.link = link;
    this.lease = lease;
    this.denials = denials;
  }

  /** The label of what has arrived from a peer by now. */
  Label heldBy(Policy policy, Target peer) {
    if (!peer.under(policy).stateless()) {
      requireFreshCopy(policy);
    }
    return holdings(policy, peer).givesBack;
  }

  private void requireFreshCopy(Policy policy) {
    if (!read) {
      read = true;
    }
    long arrived = HolderClock.nanos();
    if (marks.version < policy.version()
        || (deadlineNanos - arrived <= 0
            && !link.registry().isReserved(PeerMarks.CHANGE, copiedNanos))) {
      try {
        renewPast(arrived);
      } catch (RefusedException e) {
        throw denials.refusal(e.reason());
      }
      keepRenewing();
    }
  }

  /** All marks, as they were when the caller's data arrived, or later. */
  Map<String, Label> freshCopy(Policy policy) {
    requireFreshCopy(policy);
    return marks.labels;
  }

  /**
   * Returns once every {@link #freshCopy} will cover the label, and says whether that took time.
   */
  boolean raise(Policy policy, Mark mark, Label label) {
    if (isKnown(policy, mark, label)) {
      return false;
    }
    Lock lock = announcing.get(List.of(mark, label));
    lock.lock();
    try {
      if (!isKnown(policy, mark, label)) {
        load();
      }
      if (!isKnown(policy, mark, label)) {
        announce(policy, label, List.of(mark.sent), List.of(mark.known));
        load();
      }
      if (!isKnown(policy, mark, label)) {
        throw new RefusedException(RefusedException.Reason.STALE_POLICY); // The roots went back.
      }
      return true;
    } catch (RefusedException e) {
      throw denials.refusal(e.reason());
    } finally {
      lock.unlock();
    }
  }

  private boolean isKnown(Policy policy, Mark mark, Label label) {
    Marks now = marks;
    Map<String, Label> trusted = now.isOfSameRoots(policy) ? now.labels : Map.of();
    return trusted.getOrDefault(mark.known, Label.PUBLIC).covers(label);
  }

  /** See {@link Gate#heldByUnlisted}. */
  Label heldByUnlisted(Target peer) {
    if (!link.everObserved()) {
      return Label.PUBLIC;
    }
    LeasedPolicy held = lease.held();
    return held.valid() ? heldBy(held.policy(), peer) : holdings(held.policy(), peer).givesBack;
  }

  /** Whether the label can go to the peer without anybody being told. Does not block. */
  boolean isEntrusted(Policy policy, Label label, Target peer) {
    return peer.role != Target.Role.PEER
        || peer.under(policy).stateless()
        || holdings(policy, peer).entrusts(label.anonymous());
  }

  /** See {@link Gate#tryEntrust}. */
  @Nullable Denial tryEntrust(Label label, Target peer) {
    Policy policy = lease.held().policy();
    try {
      if (!isEntrusted(policy, label, peer) && lease.allows(policy, label, peer)) {
        Label whole = completed(policy, label, peer);
        if (whole != null) {
          return block(policy, whole, peer);
        }
        entrust(policy, label.anonymous(), peer);
      }
      return null;
    } catch (RefusedException e) {
      return denials.refuse(e.reason());
    }
  }

  /**
   * The forbidden combination that a label would complete at a peer, if any. Otherwise the label is
   * noted in one step, so that of two senders with one part each, only the first goes on.
   */
  private @Nullable Label completed(Policy policy, Label label, Target peer) {
    if (policy.rules().combinations().names().isEmpty()) {
      return null;
    }
    Destination place = peer.under(policy);
    Label whole = Combinations.completed(place, holdings(policy, peer).givesBack, label);
    if (whole != null) {
      return whole;
    }
    load();
    String sent = PeerMarks.SENT.key(policy, peer.name());
    String key = CLEARED + policy.idsSetAside() + "/" + sent;
    while (true) {
      byte[] stored = registry().get(key).orElse(null);
      Label cleared = stored == null ? Label.PUBLIC : Label.decode(stored);
      if (!policy.knows(cleared)) {
        throw new RefusedException(RefusedException.Reason.STALE_POLICY);
      }
      whole = Combinations.completed(place, cleared.join(holdings(policy, peer).givesBack), label);
      if (whole != null) {
        // Its sender may have died since. With the mark, the next block needs no roots.
        registry().raise(sent, cleared.anonymous());
        load();
        return whole;
      }
      Label more = cleared.join(label).withoutSubjects();
      if (more.equals(cleared) || registry().compareAndSet(key, stored, more.encode())) {
        return null;
      }
    }
  }

  private Denial block(Policy policy, Label whole, Target peer) {
    denials.tallies().flows().count(peer.service, peer, whole, Outcome.BLOCKED);
    var earlier =
        new AuditEvent.Entry(peer.name(), holdings(policy, peer).givesBack.withoutSubjects());
    String rule = peer.under(policy).rule(whole);
    return denials.block(
        whole, peer.service, peer.name(), rule, policy.version(), "", List.of(earlier));
  }

  /** Returns once all that comes from the peer has the label, in every process and for good. */
  private void entrust(Policy policy, Label label, Target peer) {
    Lock lock = announcing.get(List.of(peer.name(), label));
    lock.lock();
    try {
      if (!isEntrusted(policy, label, peer)) {
        load();
      }
      if (!isEntrusted(policy, label, peer)) {
        if (needsNotice(policy, label, peer)) {
          announce(
              policy,
              label,
              keys(PeerMarks.SENT, policy, peer),
              keys(PeerMarks.KNOWN, policy, peer));
        } else {
          raise(PeerMarks.SENT, policy, label, peer);
          raise(PeerMarks.KNOWN, policy, label, peer);
        }
        load();
      }
    } finally {
      lock.unlock();
    }
  }

  /** A new address of a known peer is news only to those who can reach it under another entry. */
  private boolean needsNotice(Policy policy, Label label, Target peer) {
    return peer.address == null
        || !holdings(policy, peer).entrustedByName.covers(label)
        || PeerMarks.mayShare(policy, peer.name(), peer.address);
  }

  private static List<String> keys(PeerMarks mark, Policy policy, Target peer) {
    String byName = mark.key(policy, peer.name());
    return peer.address == null
        ? List.of(byName)
        : List.of(byName, mark.keyAt(policy, peer.name(), peer.address));
  }

  private void raise(PeerMarks mark, Policy policy, Label label, Target peer) {
    keys(mark, policy, peer).forEach(key -> registry().raise(key, label));
  }

  private void announce(Policy policy, Label label, List<String> sent, List<String> known) {
    List<?> rise = List.of(known, label, policy.idsSetAside());
    BooleanSupplier heard = unheard.get(rise);
    if (heard == null) {
      heard = giveNotice(label, sent);
      unheard.put(rise, heard);
    }
    if (!heard.getAsBoolean()) {
      throw new RefusedException(RefusedException.Reason.NO_CONTROL);
    }
    known.forEach(key -> registry().raise(key, label));
    unheard.remove(rise);
  }

  private BooleanSupplier giveNotice(Label label, List<String> sent) {
    Registry registry = registry();
    sent.forEach(key -> registry.raise(key, label));
    // If this fails, another sender has changed the value since the rise, which does as well.
    registry.compareAndSet(
        PeerMarks.CHANGE,
        registry.get(PeerMarks.CHANGE).orElse(null),
        Longs.toByteArray(RandomIds.draw()));
    BooleanSupplier heard = registry.announce(PeerMarks.CHANGE);
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofNanos(Drift.lengthen(link.peerNotice().toNanos())));
    return heard;
  }

  private Holdings holdings(Policy policy, Target peer) {
    Marks now = marks;
    PerVersion<Holdings, RuntimeException> cache = peer.holdings;
    Holdings known = cache == null ? null : cache.under(policy);
    if (known == null || known.marks != now) {
      cache =
          new PerVersion<>() {
            @Override
            protected Holdings lookUp(Policy version) {
              return new Holdings(now, version, peer);
            }
          };
      known = cache.under(policy);
      peer.holdings = cache;
    }
    return known;
  }

  private synchronized void load() {
    Policy before = lease.held().policy();
    marks = new Marks(registry().labels(PeerMarks.PREFIX), before);
  }

  private synchronized void renewPast(long nanos) {
    if (deadlineNanos - nanos <= 0 || isOfOlderVersion()) {
      renew();
    }
  }

  private boolean isOfOlderVersion() {
    return marks.version < lease.held().policy().version();
  }

  private synchronized void renew() {
    Duration notice = link.peerNotice();
    Duration age = notice.dividedBy(2 * RENEWALS_A_NOTICE);
    long asked = HolderClock.nanos();
    byte[] latest = registry().get(PeerMarks.CHANGE, age).orElse(null);
    if (!Arrays.equals(latest, change) || isOfOlderVersion()) {
      load();
      change = latest;
    }
    copiedNanos = asked - age.toNanos();
    deadlineNanos = asked + notice.minus(age).toNanos();
  }

  private void keepRenewing() {
    if (!link.peerNotice().isZero() && renewing.compareAndSet(false, true)) {
      // Not from the caller, whose zone a thread would inherit.
      Ticker.THREAD.execute(
          () -> {
            Thread renewer = new Thread(this::renewWhileRead, "pmesh-peer-marks");
            renewer.setDaemon(true);
            renewer.start();
          });
    }
  }

  private void renewWhileRead() {
    try {
      for (int idle = 0; idle < IDLE_RENEWALS; idle = read ? 0 : idle + 1) {
        read = false;
        Uninterruptibles.sleepUninterruptibly(link.peerNotice().dividedBy(RENEWALS_A_NOTICE));
        renew();
      }
    } catch (RefusedException e) {
      // The next reader whose copy has run out asks for itself, and starts this again.
    } finally {
      renewing.set(false);
    }
  }

  /** Threads wait in line here, and must not each try for seconds once the roots are gone. */
  private Registry registry() {
    if (!lease.held().valid()) {
      throw new RefusedException(RefusedException.Reason.NO_LEASE);
    }
    return link.registry();
  }
}
