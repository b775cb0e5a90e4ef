package dev.pmesh.exits;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Subjects;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection, for adapters. A peer with an enforcer exchanges labels. A plain
 * one is an exit for what it is sent, and what it sends has the label of its entry in {@code
 * sources} and of all that it was ever sent.
 *
 * <p>No method waits for the audit. Each gives null if the transfer is allowed.
 */
public final class Peer {
  private final Gate gate;
  private final Target target;
  private final boolean plain;
  private final boolean remembers;
  private final @Nullable Memory memory;
  private volatile boolean hidesAService;

  /** Those of the one request that this object stands for, if that has named its member. */
  private @Nullable Subjects subjects;

  /** What a sidecar knows its program to hold, even if the policy calls that stateless. */
  public interface Memory {
    /** Called before a hand-over is checked. It may wait, and gives null to let that go on. */
    default @Nullable Denial admit(Zone zone, Label label) {
      return null;
    }

    /** Called before any of the data leaves. */
    void add(Label label);

    Label label();
  }

  public Peer(Gate gate, String name, boolean plain) {
    this(gate, name, plain, plain, null);
  }

  private Peer(Gate gate, String name, boolean plain, boolean remembers, @Nullable Memory memory) {
    this(
        gate, remembers ? gate.target(name).asPeer() : gate.target(name), plain, remembers, memory);
  }

  private Peer(
      Gate gate, Target target, boolean plain, boolean remembers, @Nullable Memory memory) {
    this.gate = gate;
    this.target = target;
    this.plain = plain;
    this.remembers = remembers;
    this.memory = memory;
  }

  /** A plain peer that is not taken to give back what it was sent: the public, or a log. */
  public static Peer end(Gate gate, String name) {
    return new Peer(gate, name, true, false, null);
  }

  /** A plain peer at {@code HOST:PORT}, which others may know under another name. */
  public static Peer at(Gate gate, String name, String authority) {
    return new Peer(gate, gate.target(name).asPeerAt("net:" + authority), true, true, null);
  }

  /** The program behind a sidecar: a plain peer with this service's name, which needs no source. */
  public static Peer program(Gate gate, Memory memory) {
    return new Peer(gate, gate.self().name(), true, true, memory);
  }

  /** The peer that holds a certificate, or null if its role takes no part in calls. */
  public static @Nullable Peer of(Gate gate, Identity identity) {
    return identity.role() == Role.SERVICE || identity.role() == Role.PLAIN
        ? new Peer(gate, identity.name(), identity.role() == Role.PLAIN)
        : null;
  }

  /**
   * The zone whose label goes on something that this thread adds to an exchange. That is the
   * thread's own if it derives from the exchange's, so a reply can be declassified. A foreign zone
   * joins the exchange's, and never stands in for it.
   *
   * @return null if the thread is in no zone, when nobody knows what it holds and it must be
   *     refused
   */
  public static @Nullable Zone sendingZone(Zone exchange) {
    Zone current = exchange.gate().zoneOrNull();
    if (current == null || current.within(exchange)) {
      return current;
    }
    exchange.join(current.label(), "another request");
    return exchange;
  }

  /**
   * The outcome that a peer reported, if any. Its text is rebuilt here, so it can carry no data.
   *
   * @param auditId the id of a block
   * @param reason the name of a refusal's reason
   */
  public static @Nullable FlowException outcome(@Nullable String auditId, @Nullable String reason) {
    try {
      if (auditId != null) {
        return new BlockedException(AuditId.parse(auditId));
      }
      return reason == null ? null : new RefusedException(RefusedException.Reason.valueOf(reason));
    } catch (IllegalArgumentException unknown) {
      return new RefusedException(RefusedException.Reason.PEER);
    }
  }

  /** What a peer is told of an outcome: a block's audit id, or the name of a refusal's reason. */
  public static String token(FlowException outcome) {
    return outcome instanceof BlockedException blocked
        ? blocked.auditId().toString()
        : ((RefusedException) outcome).reason().name();
  }

  /**
   * This caller for one request. If the policy's {@code subjects} give a plain caller a header,
   * what it sends is the data of the member who is named there.
   *
   * @param headers gives the values of a header
   */
  public Peer sending(Function<String, List<String>> headers) {
    Consent consent = gate.lastPolicy().consent();
    String header = plain ? consent.subject(name()).orElse(Consent.NONE) : Consent.NONE;
    if (header.equals(Consent.NONE)) {
      return this;
    }
    List<String> ids = headers.apply(Consent.header(header));
    if (ids.size() != 1) {
      return this;
    }
    Peer once = new Peer(gate, name(), plain, remembers, memory);
    // Servers give a header's bytes as one character each.
    once.subjects = consent.of(new String(ids.get(0).getBytes(ISO_8859_1), UTF_8));
    return once;
  }

  public Gate gate() {
    return gate;
  }

  public String name() {
    return target.name();
  }

  public boolean plain() {
    return plain;
  }

  /** Checks a label on its way to the peer. For a plain peer use {@link #handOver}. */
  @CheckReturnValue
  public @Nullable Denial send(Zone zone, Label label) {
    return gate.trySend(zone, label, target);
  }

  /** See {@link HandOver#begin}. */
  @CheckReturnValue
  public HandOver handOver(Zone zone, Label label, Consumer<HandOver> abort) {
    Denial denial = admit(zone, label);
    return denial != null
        ? HandOver.denied(gate, zone, target, denial)
        : remembered(HandOver.begin(gate, zone, label, target, abort));
  }

  /** See {@link HandOver#resting}. */
  @CheckReturnValue
  public HandOver restingHandOver(Zone zone, Label label, Consumer<HandOver> abort) {
    Denial denial = admit(zone, label);
    return denial != null
        ? HandOver.denied(gate, zone, target, denial)
        : remembered(HandOver.resting(gate, zone, label, target, abort));
  }

  /** See {@link HandOver#widen}. */
  @CheckReturnValue
  public @Nullable Denial widen(HandOver handOver, Zone zone, Label label) {
    Denial denial = admit(zone, label);
    denial = denial != null ? denial : handOver.widen(zone, label).denial();
    remember(label, denial);
    return denial;
  }

  private @Nullable Denial admit(Zone zone, Label label) {
    return memory == null ? null : memory.admit(zone, label);
  }

  private HandOver remembered(HandOver handOver) {
    remember(handOver.label(), handOver.denial());
    return handOver;
  }

  private void remember(Label label, @Nullable Denial denial) {
    if (denial == null) {
      remember(label);
    }
  }

  /** Notes more of what a hand-over under way holds, such as the members of its rows. */
  public void remember(Label label) {
    if (memory != null) {
      memory.add(label);
    }
  }

  /**
   * Checks what the peer sent against this service, and raises the zone if it may come in.
   *
   * @param sealed reads the label that came with it, or gives null if none did; not asked if the
   *     peer is plain
   * @param reference the method or route, for the audit
   */
  @CheckReturnValue
  public @Nullable Denial receive(Zone zone, String reference, Supplier<@Nullable Label> sealed) {
    String lack = plain ? AuditEvent.NO_SOURCE : "missing label";
    Label label;
    try {
      label = plain ? ofPlain() : sealed.get();
      if (label == null) {
        label = gate.observeUnlabelled(name(), lack, reference);
      }
    } catch (LabelFormatException e) {
      return reject("damaged label", reference);
    } catch (RefusedException e) {
      return gate.refuse(e.reason());
    }
    if (label == null) {
      return reject(lack, reference);
    }
    Denial denial = gate.tryCheck(label, gate.self(), name(), reference);
    if (denial == null) {
      zone.join(label, name());
    }
    return denial;
  }

  /**
   * Refuses a plain peer, from the first reply that an enforcer has marked. It is a proxy, behind
   * which a service takes this one for someone else, so neither would get the other's label.
   */
  @CheckReturnValue
  public @Nullable Denial refuseIfProxy(boolean replyIsMarked) {
    if (plain && replyIsMarked) {
      hidesAService = true;
    }
    return hidesAService ? Denial.of(proxyRefusal(gate)) : null;
  }

  /** For a call between two enforcers that one of them took for a plain peer's. */
  public static RefusedException proxyRefusal(Gate gate) {
    return gate.refusal(
        RefusedException.Reason.UNTRACEABLE,
        "a guarded client has called a service without its certificate, as through a proxy that ends TLS. Declare that service with service(...) or pmesh.services, at an address that passes TLS on");
  }

  private Label attributed(Label label) {
    String by = gate.lastPolicy().consent().subject(name()).orElse(null);
    if (by == null) {
      return label;
    }
    return by.equals(Consent.NONE)
        ? gate.lastPolicy().consent().ofSource(name(), label)
        : label.about(Objects.requireNonNullElse(subjects, Subjects.UNKNOWN));
  }

  private @Nullable Label ofPlain() {
    if (memory != null) {
      // No entry in subjects clears the members of what the program is known to hold.
      return attributed(gate.heldBy(target)).join(memory.label());
    }
    Label source = gate.policy().source(name()).orElse(null);
    return source == null ? null : attributed(remembers ? gate.heldBy(target) : source);
  }

  /** Blocks something from the peer whose label cannot be known. */
  @CheckReturnValue
  public Denial reject(String rule, String reference) {
    return gate.reject(name(), gate.self().name(), rule, reference);
  }
}
