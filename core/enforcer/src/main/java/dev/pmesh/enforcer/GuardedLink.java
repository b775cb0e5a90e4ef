package dev.pmesh.enforcer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Exit;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Subjects;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks what goes to and comes from one peer. */
final class GuardedLink implements Link {
  private final Gate gate;
  private final Target target;
  private final boolean plain;
  private final @Nullable Memory memory;

  /** Those of the one request that this object stands for, if that has named its member. */
  private final Subjects subjects;

  private volatile boolean hidesAService;

  /** A plain peer gives back what it was sent if its target is {@linkplain Target#asPeer one}. */
  GuardedLink(Gate gate, Target target, boolean plain, @Nullable Memory memory) {
    this(gate, target, plain, memory, Subjects.UNKNOWN);
  }

  private GuardedLink(
      Gate gate, Target target, boolean plain, @Nullable Memory memory, Subjects subjects) {
    this.gate = gate;
    this.target = target;
    this.plain = plain;
    this.memory = memory;
    this.subjects = subjects;
  }

  @Override
  public Boundary boundary() {
    return gate.boundary();
  }

  @Override
  public String name() {
    return target.name();
  }

  @Override
  public boolean plain() {
    return plain;
  }

  @Override
  public Decision<Void> send(Zone zone, Label label) {
    if (plain) {
      return new Decision.Refused<>(
          gate.refusal(
              RefusedException.Reason.UNTRACEABLE,
              "the peer has no enforcer, so its adapter must write through Link.exit"));
    }
    return Decision.of(gate.trySend(zone, label, target));
  }

  @Override
  public boolean forbids(Label label) {
    LeasedPolicy held = gate.lease().held();
    return held.valid() && held.policy().knows(label) && !target.letsThrough(held.policy(), label);
  }

  @Override
  public Exit exit() {
    return new GuardedExit(gate, target, memory);
  }

  @Override
  public void remember(Label label) {
    if (memory != null) {
      memory.add(label);
    }
  }

  @Override
  public void awaitsReplyOf(Zone zone) {
    zone.repliesTo(target.named);
  }

  @Override
  public Link sending(Function<String, List<String>> headers) {
    Consent consent = gate.lastPolicy().consent();
    String header = plain ? consent.subject(name()).orElse(Consent.NONE) : Consent.NONE;
    if (header.equals(Consent.NONE)) {
      return this;
    }
    List<String> ids = headers.apply(Consent.header(header));
    if (ids.size() != 1) {
      return this;
    }
    Subjects member = consent.of(new String(ids.get(0).getBytes(ISO_8859_1), UTF_8));
    return new GuardedLink(gate, target, plain, memory, member);
  }

  @Override
  public Decision<Void> receive(Zone zone, String reference, Supplier<@Nullable Label> sealed) {
    Label label;
    try {
      label = plain ? ofPlain() : sealed.get();
    } catch (LabelFormatException e) {
      return Decision.denied(reject("damaged label", reference));
    } catch (RefusedException e) {
      return Decision.denied(gate.refuse(e.reason()));
    }
    return label != null
        ? admit(zone, label, reference)
        : receiveUnlabelled(zone, plain ? AuditEvent.NO_SOURCE : "missing label", reference);
  }

  @Override
  public Decision<Void> receiveUnlabelled(Zone zone, String rule, String reference) {
    Label label;
    try {
      label = gate.observeUnlabelled(name(), rule, reference);
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
    return label == null ? Decision.denied(reject(rule, reference)) : admit(zone, label, reference);
  }

  private Decision<Void> admit(Zone zone, Label label, String reference) {
    Denial denial = gate.tryCheck(label, gate.self(), name(), reference);
    if (denial == null) {
      zone.join(label, name());
    }
    return Decision.of(denial);
  }

  private @Nullable Label ofPlain() {
    if (memory != null) {
      // No entry in subjects clears the members of what the program is known to hold.
      return attributed(gate.heldBy(target)).join(memory.label());
    }
    Label source = gate.policy().source(name()).orElse(null);
    return source == null
        ? null
        : attributed(target.role == Target.Role.PEER ? gate.heldBy(target) : source);
  }

  private Label attributed(Label label) {
    Consent consent = gate.lastPolicy().consent();
    String by = consent.subject(name()).orElse(null);
    if (by == null) {
      return label;
    }
    return by.equals(Consent.NONE) ? consent.ofSource(name(), label) : label.about(subjects);
  }

  @Override
  public Decision<Void> refuseIfProxy(boolean replyIsMarked) {
    if (plain && replyIsMarked) {
      hidesAService = true;
    }
    return Decision.of(hidesAService ? Denial.of(Link.proxyRefusal(boundary())) : null);
  }

  @Override
  public Denial reject(String rule, String reference) {
    return gate.reject(name(), gate.self().name(), rule, reference);
  }

  @Override
  public String toString() {
    return name();
  }
}
