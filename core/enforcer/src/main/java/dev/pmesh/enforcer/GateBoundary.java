package dev.pmesh.enforcer;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Exit;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.enforcer.internal.trial.TrialControl;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Identity;
import org.jspecify.annotations.Nullable;

/** The gate as adapters see it. */
record GateBoundary(Gate gate) implements Boundary {
  @Override
  public String service() {
    return gate.self().name();
  }

  @Override
  public Link link(String service) {
    return own(new GuardedLink(gate, gate.target(service), false, null));
  }

  @Override
  public @Nullable Link link(Identity peer) {
    // Labels pass between two enforcers or two trials, and never from one kind to the other.
    return switch (peer.role()) {
      case SERVICE -> isOnTrial() ? toEnforcer(peer.name()) : link(peer.name());
      case TRIAL ->
          isOnTrial() ? link(peer.name()) : new TrialLink(gate, plainLink(peer.toString()));
      case PLAIN -> plainLink(peer.name());
      default -> null;
    };
  }

  /** The enforcer checks what arrives by itself, so a trial has nothing to add. */
  private Link toEnforcer(String service) {
    return own(new GuardedLink(gate, gate.target(service), true, null));
  }

  private Link own(Link link) {
    return isOnTrial() ? new TrialLink(gate, link) : link;
  }

  @Override
  public boolean isOnTrial() {
    return gate.denials().link() instanceof TrialControl;
  }

  /** A store's readers trust its seals. */
  private Store guardedStore(String name, boolean appendOnly) {
    Preconditions.checkState(
        !isOnTrial(),
        "an instance on trial writes no store that enforcers read: give it the stock client of %s",
        name);
    return new GuardedStore(gate, name, appendOnly);
  }

  @Override
  public Link plainLink(String name) {
    return own(new GuardedLink(gate, gate.target(name).asPeer(), true, null));
  }

  @Override
  public Link plainLink(String name, String authority) {
    return own(new GuardedLink(gate, gate.target(name).asPeerAt("net:" + authority), true, null));
  }

  @Override
  public Link publicLink(String name) {
    return own(new GuardedLink(gate, gate.target(name), true, null));
  }

  @Override
  public @Nullable Link observedLink(Zone zone, String name, String cure) {
    return gate.observeUntraced(Label.PUBLIC, name, cure, zone.id()) ? plainLink(name) : null;
  }

  @Override
  public Denial rejectUnknown(Zone zone, String destination) {
    return gate.reject(service(), destination, "unknown destination", zone.id());
  }

  @Override
  public Link programLink(Link.Memory memory) {
    return new GuardedLink(gate, gate.self().asPeer(), true, memory);
  }

  @Override
  public Store store(String name) {
    return guardedStore(name, false);
  }

  @Override
  public Store appendOnlyStore(String name) {
    return guardedStore(name, true);
  }

  @Override
  public ReadBatch newReadBatch() {
    return new Screening(gate);
  }

  @Override
  public Exit exit(String sink) {
    return new GuardedExit(gate, gate.target(sink), null);
  }

  @Override
  public Zone zone() {
    return gate.zone();
  }

  @Override
  public @Nullable Zone zoneOrNull() {
    return gate.zoneOrNull();
  }

  @Override
  public @Nullable Zone observedZone(String what) {
    try {
      Zone zone = gate.open(Custody.ofResults(), AuditEvent.WORK_IN_NO_ZONE, null);
      return gate.observeZoneless(zone, what) ? zone : null;
    } catch (FlowException unaudited) {
      return null;
    }
  }

  @Override
  public Decision<Void> admit(Label label, String reference) {
    return Decision.of(gate.tryCheck(label, gate.self(), service(), reference));
  }

  @Override
  public Zone open(Label label, String origin) {
    return gate.open(label, origin, null);
  }

  @Override
  public Denial refuse(RefusedException.Reason reason) {
    return gate.refuse(reason);
  }

  @Override
  public RefusedException refusal(RefusedException.Reason reason, String detail) {
    return gate.refusal(reason, detail);
  }

  @Override
  public boolean observes() {
    return gate.observes();
  }

  @Override
  public Policy policy() {
    return gate.policy();
  }

  @Override
  public Policy lastPolicy() {
    return gate.lastPolicy();
  }

  @Override
  public boolean keepsMeaning(Label label, int meaning) {
    Policy policy = gate.lastPolicy();
    if (!policy.knows(label)) {
      throw gate.denials().refusal(RefusedException.Reason.STALE_POLICY);
    }
    return policy.keepsMeaning(label, meaning);
  }

  @Override
  public Registry registry() {
    return gate.registry();
  }
}
