package dev.pmesh.enforcer;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The checks that adapters are built on. Application code has no need of them.
 *
 * <p>A method whose name starts with {@code try} never blocks, but {@linkplain #tryEntrust once for
 * a peer}, and gives null if the transfer is allowed. The others wait for a block's record and then
 * throw a {@link FlowException}. Error Prone fails the build of code that ignores a verdict.
 */
public final class Gate {
  private static final String NO_SOURCE = "no source";

  private final LoadingCache<String, Target> targets =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(Target::new));
  private final Target self;
  private final Lease lease;
  private final ProcessLabel process;
  private final PeerMemory peers;
  private final Tallies tallies;
  private final FlowCounter flows;
  private final Denials denials;
  private final Denials gathered;
  private final AtomicReference<Label> everHeld = new AtomicReference<>(Label.PUBLIC);

  Gate(String service, ProcessLabel process, ControlLink link, AuditSink audit) {
    this.self = target(service);
    this.lease = new Lease(self, process, () -> tallies().report(false));
    this.process = process;
    this.tallies = new Tallies(self, lease, audit);
    this.flows = tallies.flows();
    this.denials = new Denials(link, audit, lease, tallies, false);
    this.gathered = new Denials(link, audit, lease, tallies, true);
    this.peers = new PeerMemory(link, lease, denials);
  }

  /** A destination by name. Keep it, rather than ask for each transfer. */
  public Target target(String name) {
    return targets.getUnchecked(name);
  }

  /** This service, as a destination. */
  public Target self() {
    return self;
  }

  /**
   * The policy held now.
   *
   * @throws RefusedException if there is no lease on it
   */
  public Policy policy() {
    LeasedPolicy held = lease.held();
    if (!held.valid()) {
      throw denials.refusal(Reason.NO_LEASE);
    }
    return held.policy();
  }

  /**
   * The newest policy that this enforcer has held. It may have no lease, so allow nothing by it.
   */
  public Policy lastPolicy() {
    return lease.held().policy();
  }

  /** Whether it has had a lease, and has none now. */
  public boolean hasLostLease() {
    LeasedPolicy held = lease.held();
    return held.policy().version() > 0 && !held.valid();
  }

  public Registry registry() {
    return denials.link().registry();
  }

  /** This thread's zone. Unlike {@link Zone#current}, a refusal is counted. */
  public Zone zone() {
    Zone zone = Scope.boundZone();
    if (zone == null) {
      throw denials.refusal(Reason.NO_ZONE);
    }
    return zone;
  }

  /**
   * A zone for work that arrived with a label. Check the label against {@link #self} first.
   *
   * @param id the request's id, or null for a random one
   */
  public Zone open(Label label, String origin, @Nullable String id) {
    return new Zone(this, label, origin, id);
  }

  /** Checks the current zone against this service and a target, and gives the label to send. */
  public Label send(Target target) {
    Zone zone = zone();
    Label label = zone.label();
    Denial.requireNone(trySend(zone, label, target));
    return label;
  }

  /** Read the zone's label first, and send that: it may rise after the check. */
  @CheckReturnValue
  public @Nullable Denial trySend(Zone zone, Target target) {
    return trySend(zone, zone.label(), target);
  }

  /** Checks a label that a zone sends, against this service and a target. */
  @CheckReturnValue
  public @Nullable Denial trySend(Zone zone, Label label, Target target) {
    LeasedPolicy held = lease.held();
    return held.valid()
        ? leave(held.policy(), label, target, zone, "")
        : denials.refuse(Reason.NO_LEASE);
  }

  /**
   * As {@link #trySend(Zone, Label, Target)}, under what {@link #policy} has just given. The check
   * counts as made at that moment, and does not read the clock again.
   */
  @CheckReturnValue
  public @Nullable Denial trySend(Policy held, Zone zone, Label label, Target target) {
    return leave(held, label, target, zone, "");
  }

  /**
   * Checks one label against one destination.
   *
   * @param source the service, topic or table that the data comes from
   * @param reference the request id or offset, for the audit
   */
  public void check(Label label, Target target, String source, String reference) {
    Denial.requireNone(tryCheck(label, target, source, reference));
  }

  /**
   * As {@link #check(Label, Target, String, String)}, for a label that is made of several.
   *
   * @param parts where each came from, for the record of a block
   */
  public void check(
      Label label, Target target, String source, String reference, List<AuditEvent.Entry> parts) {
    Denial.requireNone(judge(policy(), label, target, source, null, reference, denials, parts));
  }

  /** See {@link #check}. */
  @CheckReturnValue
  public @Nullable Denial tryCheck(Label label, Target target, String source, String reference) {
    return tryCheck(label, target, source, reference, denials);
  }

  /**
   * As {@link #tryCheck}, for one of many records whose blocks should share a write to the audit.
   * The denial need not settle before {@link #flushBlocks}.
   */
  @CheckReturnValue
  public @Nullable Denial tryScreen(Label label, Target target, String source, String reference) {
    return tryCheck(label, target, source, reference, gathered);
  }

  /** Sends the blocks of {@link #tryScreen} to the audit, without waiting. */
  public void flushBlocks() {
    denials.audit().flush();
  }

  private @Nullable Denial tryCheck(
      Label label, Target target, String source, String reference, Denials via) {
    LeasedPolicy held = lease.held();
    return held.valid()
        ? judge(held.policy(), label, target, source, null, reference, via)
        : denials.refuse(Reason.NO_LEASE);
  }

  /** See {@link #check} and {@link #trySend(Policy, Zone, Label, Target)}. */
  @CheckReturnValue
  public @Nullable Denial tryCheck(
      Policy held, Label label, Target target, String source, String reference) {
    return judge(held, label, target, source, null, reference, denials);
  }

  /** Counts a flow that needs no check of its own, as it is part of one that was allowed. */
  public void count(Origin origin, Target target, Label label, Outcome outcome) {
    flows.count(origin, target, label, outcome);
  }

  /** Counts public data that goes to a sink unchecked, since its source may gain a category. */
  public void countPublic(Target sink) {
    flows.count(self.name(), sink, Label.PUBLIC, Outcome.ALLOWED);
  }

  /** Like {@link #send}, for a transfer that stays in flight until it is closed. */
  @CheckReturnValue
  public Transfer begin(Zone zone, Target target) {
    Transfer transfer = tryBegin(zone, zone.label(), target);
    Denial.requireNone(transfer.denial());
    return transfer;
  }

  /** See {@link #begin} and {@link Transfer#denial}. */
  @CheckReturnValue
  public Transfer tryBegin(Zone zone, Label label, Target target) {
    return new Transfer(this, target).begin(label, zone, "");
  }

  /** See {@link #begin} and {@link Transfer#denial}. */
  @CheckReturnValue
  public Transfer tryBegin(Label label, Target target, String reference) {
    return new Transfer(this, target).begin(label, null, reference);
  }

  /**
   * As {@link #tryBegin(Label, Target, String)}, for the commit of what was {@linkplain #send sent}
   * and so is counted already.
   */
  @CheckReturnValue
  public Transfer tryBeginAgain(Label label, Target target, String reference) {
    return new Transfer(this, target)
        .begin(
            label,
            policy ->
                allows(policy, label, target)
                    ? derived(label, target)
                    : leave(policy, label, target, null, reference));
  }

  /**
   * As {@link #tryBeginAgain}, for a label that arises at the target, as when a write joins a
   * stored row. This service never has such data, so only the target is checked. If the service may
   * not hold it, the transfer holds up any new policy, and cannot be renewed.
   */
  @CheckReturnValue
  public Transfer tryBeginAt(Label label, Target target, String reference) {
    return new Transfer(this, target)
        .begin(
            label,
            policy ->
                target.allows(policy, label)
                    ? derived(label, target)
                    : judge(policy, label, target, self.name(), null, reference, denials));
  }

  /**
   * Keeps a ceiling in flight, under which a server is to keep a write. It is no flow, so nothing
   * is counted or audited. It is refused unless the policy that allowed it is still the one held.
   */
  @CheckReturnValue
  public Transfer tryBeginUpTo(Policy checked, Label ceiling, Target target) {
    return new Transfer(this, target)
        .begin(
            ceiling,
            policy -> policy.version() == checked.version() ? null : refuse(Reason.STALE_POLICY));
  }

  /** Allows a whole label, and counts it as no transfer of its own. */
  private @Nullable Denial derived(Label label, Target target) {
    flows.count(self.name(), target, label, Outcome.DERIVED);
    return null;
  }

  /** Blocks data whose label is missing or damaged. */
  @CheckReturnValue
  public Denial reject(String source, String destination, String rule, String reference) {
    Outcome outcome = rule.equals(NO_SOURCE) ? Outcome.UNSOURCED : Outcome.REJECTED;
    flows.count(source, target(destination), Label.PUBLIC, outcome);
    return block(null, source, destination, rule, version(), reference, List.of());
  }

  /** Blocks a read of data that has no label, and that a source would give one. */
  @CheckReturnValue
  public Denial rejectUnsourced(Origin origin, String rule, String reference) {
    flows.count(origin, self, Label.PUBLIC, Outcome.UNSOURCED);
    return block(null, origin.name(), self.name(), rule, version(), reference, List.of());
  }

  /** Blocks a label that a zone sends, by a rule that the adapter has of its own. */
  @CheckReturnValue
  public Denial reject(Zone zone, Label label, Target target, String rule) {
    flows.count(self.name(), target, label, Outcome.BLOCKED);
    return block(label, self.name(), target.name(), rule, version(), zone.id(), zone.trail());
  }

  /** Refuses a transfer for a cause that the adapter found, and counts that. */
  @CheckReturnValue
  public Denial refuse(Reason reason) {
    return denials.refuse(reason);
  }

  /** Counts a refusal, and gives it with a detail that must hold no member's data. */
  public RefusedException refusal(Reason reason, String detail) {
    tallies.refused(reason);
    return new RefusedException(reason, detail);
  }

  /** Whether a policy lets this service send a label to a target. Counts and audits nothing. */
  public boolean allows(Policy policy, Label label, Target target) {
    return lease.allows(policy, label, target);
  }

  /**
   * Sees that all which comes from a {@linkplain Target#asPeer peer} from now on has a label that
   * is about to go there. The first time that any process sends it a category, this blocks for the
   * {@linkplain ControlLink#peerNotice notice}. Each transfer does it, so call it only to wait
   * before you take a lock. It is no check, and does nothing for other targets.
   */
  @CheckReturnValue
  public @Nullable Denial tryEntrust(Label label, Target target) {
    return peers.tryEntrust(label, target);
  }

  /**
   * The label of what a {@linkplain Target#asPeer peer} has sent: its source, and all that any
   * process ever sent to it. Ask once the bytes have arrived. It blocks if no peer was read lately.
   *
   * @throws RefusedException if that cannot be known now
   */
  public Label heldBy(Target peer) {
    return peers.heldBy(policy(), peer);
  }

  /** What all work of this process carries, in a zone or not. The same object until it rises. */
  public Label floor() {
    return process.floor();
  }

  /** Raises the {@link #floor}, for data that any work of the process may come to see. */
  public void raiseFloor(Label label) {
    if (!floor().covers(label)) {
      process.raise(label);
    }
  }

  /**
   * The same for data that came with no lease, by the first policy that has one again. Equal
   * functions are kept once.
   */
  public void raiseFloorOnceLeased(Function<Policy, Label> label) {
    lease.raiseOnceLeased(label);
  }

  /** Whether the {@link #floor} has all that the process has held. That lasts until it ends. */
  public boolean hasOneLabel() {
    return process.isOneLabel();
  }

  /** The join of the labels that any zone of this enforcer has had. */
  public Label everHeld() {
    return Objects.requireNonNull(everHeld.get()).join(floor());
  }

  void noteHeld(Label label) {
    if (!Objects.requireNonNull(everHeld.get()).covers(label)) {
      // First, as another thread that finds the label noted goes on at once.
      process.hold(label);
      everHeld.accumulateAndGet(label, Label::join);
    }
  }

  /**
   * Makes an event durable.
   *
   * @throws RefusedException if the audit cannot take it
   */
  public AuditId record(AuditEvent event) {
    return await(recordAsync(event));
  }

  CompletableFuture<AuditId> recordAsync(AuditEvent event) {
    return denials
        .audit()
        .append(denials.named(event))
        .exceptionally(
            failure -> {
              throw denials.refusal(Reason.NO_AUDIT);
            });
  }

  /** Work that began under an older policy must not leave a service that may no longer hold it. */
  @Nullable Denial leave(
      Policy policy, Label label, Target target, @Nullable Zone zone, String reference) {
    Target judged = self.allows(policy, label) ? target : self;
    return judge(policy, label, judged, self.name(), zone, reference, denials);
  }

  private @Nullable Denial judge(
      Policy policy,
      Label label,
      Target to,
      String source,
      @Nullable Zone zone,
      String reference,
      Denials via) {
    return judge(policy, label, to, source, zone, reference, via, List.of());
  }

  private @Nullable Denial judge(
      Policy policy,
      Label label,
      Target to,
      String source,
      @Nullable Zone zone,
      String reference,
      Denials via,
      List<AuditEvent.Entry> parts) {
    Destination destination = to.under(policy);
    Verdict verdict = destination.check(label);
    if (verdict == Verdict.UNKNOWN_ID) {
      return denials.refuse(Reason.STALE_POLICY);
    }
    flows.count(source, to, label, verdict == Verdict.ALLOW ? Outcome.ALLOWED : Outcome.BLOCKED);
    if (verdict == Verdict.ALLOW) {
      return null;
    }
    List<AuditEvent.Entry> trail =
        parts.isEmpty() ? List.of(new AuditEvent.Entry(source, label)) : parts;
    return via.block(
        new AuditEvent(
            AuditEvent.Kind.BLOCK,
            label,
            source,
            to.name(),
            destination.rule(label),
            policy.version(),
            zone == null ? reference : zone.id(),
            zone == null ? trail : zone.trail(),
            1));
  }

  Denial block(
      @Nullable Label label,
      String source,
      String destination,
      String rule,
      long version,
      String reference,
      List<AuditEvent.Entry> trail) {
    return denials.block(
        new AuditEvent(
            AuditEvent.Kind.BLOCK, label, source, destination, rule, version, reference, trail, 1));
  }

  Lease lease() {
    return lease;
  }

  PeerMemory peers() {
    return peers;
  }

  Tallies tallies() {
    return tallies;
  }

  private long version() {
    return lease.held().policy().version();
  }

  static <T> T await(CompletableFuture<T> outcome) {
    try {
      return outcome.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof FlowException denied ? denied : e;
    }
  }
}
