package dev.pmesh.enforcer;

import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Exit;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A link with a trial at either end. It carries labels only between two trials, and then takes what
 * comes even if it cannot read the label.
 */
record TrialLink(Gate gate, Link link) implements Link {
  @Override
  public Decision<Void> receive(Zone zone, String reference, Supplier<@Nullable Label> sealed) {
    return link.receive(
        zone,
        reference,
        () -> {
          try {
            Label label = sealed.get();
            return label == null || gate.lastPolicy().knows(label) ? label : Label.PUBLIC;
          } catch (LabelFormatException | RefusedException unreadable) {
            return null;
          }
        });
  }

  /** A trial and an enforcer are plain peers to each other, and both mark their replies. */
  @Override
  public Decision<Void> refuseIfProxy(boolean replyIsMarked) {
    return link.refuseIfProxy(false);
  }

  @Override
  public Link sending(Function<String, List<String>> headers) {
    return new TrialLink(gate, link.sending(headers));
  }

  @Override
  public Boundary boundary() {
    return link.boundary();
  }

  @Override
  public String name() {
    return link.name();
  }

  @Override
  public boolean plain() {
    return link.plain();
  }

  @Override
  public Decision<Void> send(Zone zone, Label label) {
    return link.send(zone, label);
  }

  @Override
  public boolean forbids(Label label) {
    return link.forbids(label);
  }

  @Override
  public Exit exit() {
    return link.exit();
  }

  @Override
  public Decision<Void> receiveUnlabelled(Zone zone, String rule, String reference) {
    return link.receiveUnlabelled(zone, rule, reference);
  }

  @Override
  public Denial reject(String rule, String reference) {
    return link.reject(rule, reference);
  }

  @Override
  public void remember(Label label) {
    link.remember(label);
  }

  @Override
  public void awaitsReplyOf(Zone zone) {
    link.awaitsReplyOf(zone);
  }

  @Override
  public String toString() {
    return name();
  }
}
