package dev.pmesh.exits;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Identity;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Link} together with its gate, for the query engine, which checks on both. */
@CheckReturnValue
public record Peer(Gate gate, Link link) {
  public Peer(Gate gate, String name, boolean plain) {
    this(gate, plain ? gate.boundary().plainLink(name) : gate.boundary().link(name));
  }

  public static @Nullable Peer of(Gate gate, Identity identity) {
    Link link = gate.boundary().link(identity);
    return link == null ? null : new Peer(gate, link);
  }

  public static @Nullable FlowException outcome(@Nullable String auditId, @Nullable String reason) {
    return Link.outcome(auditId, reason);
  }

  public String name() {
    return link.name();
  }

  public boolean plain() {
    return link.plain();
  }

  public @Nullable Denial send(Zone zone, Label label) {
    return link.send(zone, label).denial();
  }

  public HandOver handOver(Zone zone, Label label, Consumer<HandOver> abort) {
    return link.exit().begin(zone, label, abort).orThrow();
  }

  public void remember(Label label) {
    link.remember(label);
  }

  public @Nullable Denial receive(Zone zone, String reference, Supplier<@Nullable Label> sealed) {
    return link.receive(zone, reference, sealed).denial();
  }

  public Denial reject(String rule, String reference) {
    return link.reject(rule, reference);
  }
}
