package dev.pmesh.weaver.sockets;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.enforcer.exits.TrialExits;
import dev.pmesh.enforcer.internal.carry.SharedZone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.io.Closeable;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A connection that no adapter guards. It must be listed in the policy, and each write is a
 * hand-over to that sink.
 *
 * <p>A thread that is in a zone and waits for its write sends that zone's data. Any other, such as
 * a client's I/O thread, may send what any request gave it. So it is checked against all that the
 * process has ever held, and what it reads raises the whole process.
 */
public final class Outbound extends PerVersion<Optional<String>, RuntimeException> implements Wire {
  /** By the host name that the code gave, and then by its address. */
  private final List<String> names;

  /** False for a connection older than the guard, which may go on with public data unlisted. */
  private final boolean mustBeListed;

  private final String ifUnlisted;
  private final String ifUnsure;
  private final Replies replies;

  public Outbound(SocketAddress to, boolean mustBeListed) {
    this(
        names(to),
        mustBeListed,
        "Use MeshHttpClient, MeshGrpc, GuardedKafka or GuardedDataSource, or "
            + Exits.listing("net:HOST:PORT"),
        "Use an adapter such as MeshHttpClient, or a blocking client inside the request's zone");
  }

  private Outbound(List<String> names, boolean mustBeListed, String ifUnlisted, String ifUnsure) {
    this.names = names;
    this.replies = new Replies(names, this);
    this.mustBeListed = mustBeListed;
    this.ifUnlisted = ifUnlisted;
    this.ifUnsure = ifUnsure;
  }

  /** A server's side of a connection, which may send public data unlisted. */
  public static Outbound ofServer(String exit, String cure) {
    return new Outbound(List.of(exit), false, cure + ", or " + Exits.listing(exit), cure);
  }

  private static List<String> names(SocketAddress to) {
    if (!(to instanceof InetSocketAddress inet)) {
      return List.of("net:" + to);
    }
    String byName = "net:" + inet.getHostString().toLowerCase(Locale.ROOT) + ":" + inet.getPort();
    return inet.isUnresolved()
        ? List.of(byName)
        : List.of(byName, "net:" + inet.getAddress().getHostAddress() + ":" + inet.getPort());
  }

  @Override
  protected Optional<String> lookUp(Policy policy) {
    return names.stream().filter(name -> Exits.entry(policy, name).isPresent()).findFirst();
  }

  public void beforeConnect(boolean blocking) throws ConnectException {
    try {
      HandOver handOver = begin(() -> {}, blocking);
      if (handOver != null) {
        handOver.close();
      }
    } catch (FlowException denied) {
      throw Sockets.withCause(new ConnectException(explain(denied)), denied);
    }
  }

  @Override
  public @Nullable Runnable beforeWrite(Closeable socket, boolean blocking) throws SocketException {
    try {
      HandOver handOver = begin(socket, blocking);
      return handOver == null ? null : handOver::close;
    } catch (FlowException denied) {
      Exits.shut(socket);
      throw Sockets.withCause(new SocketException(explain(denied)), denied);
    }
  }

  @Override
  public void afterRead(Closeable socket, boolean blocking) throws SocketException {
    Zone zone = blocking ? Exits.zone() : null;
    replies.fromSocket(socket, zone != null && !SharedZone.is(zone));
  }

  private String explain(FlowException denied) {
    return "cannot send to "
        + names.get(0)
        + ": "
        + denied.getMessage()
        + (Exits.anyOpen() ? "" : ". The enforcer has closed, so close this client before it");
  }

  private @Nullable HandOver begin(Closeable socket, boolean blocking) {
    Zone own = blocking ? Exits.zone() : null;
    Zone sender = own != null ? Backlog.writer(this, withEvent(own)) : wholeProcess();
    if (sender == null) {
      if (blocking) {
        TrialExits.wrote(names);
      }
      return null;
    }
    Gate gate = sender.gate();
    if (Exits.isPublic(sender.label()) && !(mustBeListed && Exits.anyOpen())) {
      // An address that is not listed may itself be data.
      String unlisted = names.get(0).startsWith("port:") ? names.get(0) : "net:(unlisted)";
      Exits.countPublic(gate, under(gate.lastPolicy()).orElse(unlisted));
      return null;
    }
    Policy policy = gate.policy();
    String sink = under(policy).or(() -> Exits.observed(gate, names.get(0))).orElse(null);
    if (sink == null) {
      throw gate.refusal(
          RefusedException.Reason.UNTRACEABLE, "no adapter guards this connection. " + ifUnlisted);
    }
    // Nobody knows that these bytes are forbidden, and an I/O thread cannot wait for the audit.
    if (own == null && !gate.letsThrough(policy, sender.label(), gate.target(sink).asExit())) {
      throw gate.refusal(
          RefusedException.Reason.UNTRACEABLE,
          "this thread may write for any request, and the process has held "
              + policy.describe(sender.label())
              + ", which may not go there. "
              + ifUnsure);
    }
    return Exits.begin(sender, sink, replies.address(), socket);
  }

  /** A logger's event may hold more than its zone, and has been checked only for the log. */
  private static Zone withEvent(Zone own) {
    Pass pass = Pass.current();
    HandOver event = pass == null ? null : pass.handOver();
    return event == null || !event.sink().startsWith("log:") || own.label().covers(event.label())
        ? own
        : own.gate().open(own.label().join(event.label()), "a logger's event", own.id());
  }

  /** A zone with all that the process has held, or null if no enforcer has guarded it. */
  private static @Nullable Zone wholeProcess() {
    Gate last = Exits.lastGate();
    if (last == null) {
      return Exits.holder();
    }
    Label held = last.everHeld().join(Custody.current().label());
    for (Gate gate : Exits.gates()) {
      held = held.join(gate.everHeld());
    }
    return last.open(held, "any request of this process", null);
  }
}
