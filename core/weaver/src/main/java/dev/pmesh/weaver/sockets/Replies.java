package dev.pmesh.weaver.sockets;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.weaver.files.Contents;
import java.io.Closeable;
import java.net.SocketException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What comes from a listed address, port or command has the label of all that went to it. */
public final class Replies {
  private final PerVersion<Optional<String>, RuntimeException> listing;

  /** Kept, since a peer forgets nothing when the policy stops listing it. */
  private volatile @Nullable String sink;

  private final Peer unsure;

  /** Gives all that a policy lets a peer of these names remember. */
  public record Peer(List<String> names) implements Function<Policy, Label> {
    @Override
    public Label apply(Policy policy) {
      return Label.joinAll(
          names.stream()
              .flatMap(name -> Exits.entry(policy, name).stream())
              .limit(1)
              .filter(entry -> !policy.destination(entry).stateless())
              .map(entry -> PeerMarks.admitted(policy, entry))
              .toList());
    }
  }

  public Replies(List<String> names, PerVersion<Optional<String>, RuntimeException> listing) {
    this.unsure = new Peer(names);
    this.listing = listing;
  }

  /** A connection's second name, if it has one. */
  @Nullable String address() {
    return unsure.names.size() > 1 ? unsure.names.get(1) : null;
  }

  /** This thread has read for itself. Throws a {@link FlowException} if it may not go on. */
  public void toThisThread() {
    arrived((gate, label, from) -> Contents.gain(label, from));
  }

  /** As {@link #toThisThread}, for one that may hand the bytes to any request. */
  void toAnyRequest() {
    arrived((gate, label, from) -> gate.raiseFloor(label));
  }

  /** Closes the socket if the bytes may not come in, as they are lost to its next reader. */
  public void fromSocket(Closeable socket, boolean forThisThread) throws SocketException {
    try {
      if (forThisThread) {
        toThisThread();
      } else {
        toAnyRequest();
      }
    } catch (FlowException denied) {
      Exits.shut(socket);
      throw Sockets.withCause(
          new SocketException(
              "cannot read from "
                  + Objects.requireNonNullElse(sink, unsure.names.get(0))
                  + ": "
                  + denied.getMessage()),
          denied);
    }
  }

  private interface Receiver {
    void raise(Gate gate, Label label, String from);
  }

  private Target peerOf(Gate gate, String name) {
    String address = address();
    Target named = gate.target(name);
    return address == null ? named.asPeer() : named.asPeerAt(address);
  }

  private void arrived(Receiver receiver) {
    Zone zone = Exits.zone();
    Gate gate = zone != null ? zone.gate() : Exits.lastGate();
    if (gate == null) {
      return;
    }
    boolean unleased = gate.hasLostLease();
    Policy policy = gate.lastPolicy();
    String from =
        listing.under(policy).or(() -> Exits.observed(gate, unsure.names.get(0))).orElse(sink);
    sink = from;
    Target peer = peerOf(gate, from == null ? unsure.names.get(0) : from);
    Label label;
    if (from == null || (peer.under(policy).stateless() && policy.source(from).isEmpty())) {
      if (unleased) {
        // A later version may have listed it, or taken its word of stateless away.
        gate.raiseFloorOnceLeased(unsure);
      }
      label = from == null ? gate.heldByUnlisted(peer) : Label.PUBLIC;
    } else {
      label = gate.heldBy(peer);
    }
    if (!Exits.isPublic(label)) {
      Denial denial = gate.tryCheck(label, gate.self(), peer.name(), zone == null ? "" : zone.id());
      if (denial != null) {
        throw Exits.outcome(denial);
      }
      receiver.raise(gate, label, peer.name());
    }
  }
}
