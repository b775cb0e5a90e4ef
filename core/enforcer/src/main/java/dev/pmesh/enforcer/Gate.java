package dev.pmesh.enforcer;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Divisible;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The checks under the adapters' {@link Boundary}, which the agent and the SQL guard make directly.
 * Other code has no need of them.
 *
 * <p>A method whose name starts with {@code try} gives null if the transfer may go ahead. It never
 * blocks, but {@linkplain #tryPrepare once for a peer or an observed flow}. The others wait for a
 * block's record and then throw a {@link FlowException}. Error Prone fails the build of code that
 * ignores a verdict.
 */
public final class Gate {
  public static final String MIXING_RULE =
      "a member's row or record would hold other members' data";

  /** That of a block after which a batch's records come again. */
  public static final String DIVIDING_RULE =
      "a batch that stores under its members is done again member by member";

  private final LoadingCache<String, Target> targets;
  private final Target self;
  private final Lease lease;
  private final ProcessLabel process;
  private final PeerMemory peers;
  private final Tallies tallies;
  private final FlowCounter flows;
  private final Denials denials;
  private final Denials gathered;
  private final Judge judge;
  private final Zoneless zoneless;
  private final Boundary boundary = new GateBoundary(this);

  Gate(String service, ProcessLabel process, ControlLink link, AuditSink audit) {
    this.targets =
        CacheBuilder.newBuilder()
            .weakValues()
            .build(CacheLoader.from(name -> new Target(service, name)));
    this.self = target(service);
    this.lease = new Lease(self, process, () -> tallies().report(false));
    this.process = process;
    this.tallies = new Tallies(self, lease, audit);
    this.flows = tallies.flows();
    this.denials = new Denials(link, audit, lease, tallies, false);
    this.gathered = new Denials(link, audit, lease, tallies, true);
    this.peers = new PeerMemory(link, lease, denials);
    this.judge = new Judge(self, denials);
    this.zoneless = new Zoneless(this, process);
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
    Zone zone = findZone();
    if (zone == null) {
      throw denials.refusal(Reason.NO_ZONE);
    }
    return zone;
  }

  /**
   * This thread's zone, if it has one. A service that only observes gives one to all work.
   *
   * @throws RefusedException if it cannot audit that
   */
  @Nullable Zone findZone() {
    Zone zone = Scope.boundZone();
    return zone == null || zoneless.isShared(zone) ? zoneless.observed(zone) : zone;
  }

  /** As {@link #zone}, for a caller that must not throw. It is to refuse if this gives null. */
  public @Nullable Zone zoneOrNull() {
    try {
      return findZone();
    } catch (RefusedException unobserved) {
      return null;
    }
  }

  /** Whether this service only observes, by its {@link #lastPolicy}. */
  public boolean observes() {
    return self.under(lastPolicy()).observesUntraced();
  }

  /**
   * Whether something that cannot be traced may go ahead, as this service only observes. It is then
   * in the audit, and the caller must give it the label.
   *
   * @param label all that it could have read
   * @param rule why it cannot be traced, which must hold no member's data
   * @throws RefusedException if the service observes, and has no lease or no audit
   */
  @CheckReturnValue
  public boolean observeUntraced(Label label, String source, String rule, String reference) {
    return judge.observeUntraced(label, source, rule, reference);
  }

  /**
   * The same for data with no valid label. Gives the one to check it under, or null to reject it.
   */
  public @Nullable Label observeUnlabelled(String source, String rule, String reference) {
    Label anything = lastPolicy().anything();
    return observeUntraced(anything, source, rule, reference) ? anything : null;
  }

  /** The same for a value that code in no zone gave to a zone, which then has all ever held. */
  @CheckReturnValue
  public boolean observeZoneless(Zone zone, String what) {
    if (!zoneless.isShared(zone)
        && !observeUntraced(Label.PUBLIC, what, AuditEvent.NO_ZONE, zone.id())) {
      return false;
    }
    zone.join(everHeld(), AuditEvent.WORK_IN_NO_ZONE);
    return true;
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
        ? judge.leave(held.policy(), label, target, zone, "")
        : denials.refuse(Reason.NO_LEASE);
  }

  /**
   * As {@link #trySend(Zone, Label, Target)}, under what {@link #policy} has just given. The check
   * counts as made at that moment, and does not read the clock again.
   */
  @CheckReturnValue
  @Nullable Denial trySend(Policy held, Zone zone, Label label, Target target) {
    return judge.leave(held, label, target, zone, "");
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
   * As {@link #check(Label, Target, String, String)}, for a label that is made of several. If it is
   * only observed, the caller counts the transfer.
   *
   * @param parts where each came from, for the record of a block
   */
  public void check(
      Label label, Target target, String source, String reference, List<AuditEvent.Entry> parts) {
    Denial.requireNone(
        judge.check(policy(), label, target, source, null, reference, denials, parts));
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
  @Nullable Denial tryScreen(Label label, Target target, String source, String reference) {
    return tryCheck(label, target, source, reference, gathered);
  }

  /** Sends the blocks of {@link #tryScreen} to the audit, without waiting. */
  void flushBlocks() {
    denials.audit().flush();
  }

  private @Nullable Denial tryCheck(
      Label label, Target target, String source, String reference, Denials via) {
    LeasedPolicy held = lease.held();
    return held.valid()
        ? judge.check(held.policy(), label, target, source, null, reference, via, List.of())
        : denials.refuse(Reason.NO_LEASE);
  }

  /** See {@link #check} and {@link #trySend(Policy, Zone, Label, Target)}. */
  @CheckReturnValue
  @Nullable Denial tryCheck(
      Policy held, Label label, Target target, String source, String reference) {
    return judge.check(held, label, target, source, null, reference, denials, List.of());
  }

  /** Counts a flow that needs no check of its own, as it is part of one that went ahead. */
  public void count(Origin origin, Target target, Label label, Outcome outcome) {
    flows.count(origin, target, label, outcome(target, label, outcome), 1);
  }

  private Outcome outcome(Target target, Label label, Outcome outcome) {
    Destination to = target.under(lastPolicy());
    boolean observed =
        to.observes() && outcome == Outcome.ALLOWED && to.check(label) != Verdict.ALLOW;
    return observed ? Outcome.OBSERVED : outcome;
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
                letsThrough(policy, label, target)
                    ? derived(policy, label, target, reference, true)
                    : judge.leave(policy, label, target, null, reference));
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
                target.letsThrough(policy, label)
                    ? derived(policy, label, target, reference, false)
                    : tryCheck(policy, label, target, self.name(), reference));
  }

  /**
   * Keeps a ceiling in flight, under which a server is to keep a write. It is no flow, so no
   * verdict is counted or audited.
   *
   * @param basis the policy by which the caller worked the ceiling out
   * @return null unless that version is still held, and allows the whole label, members included
   */
  @CheckReturnValue
  public @Nullable Transfer tryBeginUpTo(Policy basis, Label ceiling, Target target) {
    Transfer transfer = new Transfer(this, target).begin(ceiling, policy -> null);
    Policy held = transfer.held().policy();
    if (transfer.denial() == null
        && held.version() == basis.version()
        && allows(held, ceiling, target)) {
      return transfer;
    }
    transfer.close();
    return null;
  }

  /** Lets a whole label through, maybe only observed, and counts it as no transfer of its own. */
  private @Nullable Denial derived(
      Policy policy, Label label, Target target, String reference, boolean heldHere) {
    if (heldHere && !self.allows(policy, label)) {
      Denial own = judge.checkAgain(policy, label, self, reference);
      return own != null ? own : derived(lastPolicy(), label, target, reference, false);
    }
    Denial denial = judge.checkAgain(policy, label, target, reference);
    if (denial == null) {
      flows.count(self.name(), target, label, Outcome.DERIVED);
    }
    return denial;
  }

  /** Blocks data whose label is missing or damaged. */
  @CheckReturnValue
  public Denial reject(String source, String destination, String rule, String reference) {
    Outcome outcome = rule.equals(AuditEvent.NO_SOURCE) ? Outcome.UNSOURCED : Outcome.REJECTED;
    flows.count(source, target(destination), Label.PUBLIC, outcome);
    return denials.block(null, source, destination, rule, version(), reference, List.of());
  }

  /** Blocks a read of data that has no label, and that a source would give one. */
  @CheckReturnValue
  public Denial rejectUnsourced(Origin origin, String rule, String reference) {
    flows.count(origin, self, Label.PUBLIC, Outcome.UNSOURCED, 1);
    return denials.block(null, origin.name(), self.name(), rule, version(), reference, List.of());
  }

  /** Blocks a label that a zone sends, by a rule that the adapter has of its own. */
  @CheckReturnValue
  public Denial reject(Zone zone, Label label, Target target, String rule) {
    flows.count(self.name(), target, label, Outcome.BLOCKED);
    return denials.block(
        label, self.name(), target.name(), rule, version(), zone.id(), zone.trail());
  }

  /**
   * Call before one member's data is stored under another. It blocks that for work which can be
   * done again member by member.
   */
  @CheckReturnValue
  public @Nullable Denial tryMix(Zone zone, Label label, Target store) {
    return zone.owner() instanceof Divisible batch && batch.divide()
        ? reject(zone, label, store, DIVIDING_RULE)
        : null;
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

  /** Whether the rules let this service send a label to a target. Counts and audits nothing. */
  public boolean allows(Policy policy, Label label, Target target) {
    return self.allows(policy, label) && target.allows(policy, label);
  }

  /** Whether a check would let it through, maybe only observed. That check must still be made. */
  public boolean letsThrough(Policy policy, Label label, Target target) {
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

  /** As {@link #tryEntrust}, and also waits for the record of a flow that is only observed. */
  @CheckReturnValue
  public @Nullable Denial tryPrepare(Zone zone, Label label, Target target) {
    Denial untold = tryEntrust(label, target);
    return untold != null ? untold : judge.observeAhead(zone, label, target);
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

  /**
   * The same for a peer that the policy does not list, which only an observer can have sent
   * anything. With no lease, it gives what was last known.
   */
  public Label heldByUnlisted(Target peer) {
    return peers.heldByUnlisted(peer);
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

  /** Runs a short step as soon as the process {@link #hasOneLabel}. It may hold a lock. */
  public void whenOneLabel(Runnable step) {
    process.whenOneLabel(step);
  }

  /** The join of the labels that any zone of this enforcer has had. */
  public Label everHeld() {
    return zoneless.everHeld();
  }

  void noteHeld(Label label) {
    zoneless.noteHeld(label);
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

  /** The same checks, as adapters see them. */
  public Boundary boundary() {
    return boundary;
  }

  /** Checks a read whose label is made of several. The caller counts it if it goes ahead. */
  @Nullable Denial tryCheck(
      Policy held, Label label, String source, String reference, List<AuditEvent.Entry> parts) {
    return judge.check(held, label, self, source, null, reference, denials, parts);
  }

  void countRead(Origin origin, Label label, int items) {
    flows.count(origin, self, label, outcome(self, label, Outcome.ALLOWED), items);
  }

  Judge judge() {
    return judge;
  }

  Denials denials() {
    return denials;
  }

  Zoneless zoneless() {
    return zoneless;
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
