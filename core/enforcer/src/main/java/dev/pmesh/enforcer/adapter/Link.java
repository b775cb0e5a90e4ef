package dev.pmesh.enforcer.adapter;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditId;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection. A peer with an enforcer exchanges labels. A plain one is an {@link
 * #exit} for what it is sent, and what it sends has the label of its entry in {@code sources} and
 * of all that it was ever sent.
 *
 * <p>No method waits for the record of a block.
 */
@CheckReturnValue
public interface Link {
  /** What a sidecar knows its program to hold, even if the policy calls that stateless. */
  interface Memory {
    /** Called before a hand-over is checked. It may wait, and gives null to let that go on. */
    @Nullable Denial admit(Zone zone, Label label);

    /** Called before any of the data leaves. */
    void add(Label label);

    Label label();
  }

  Boundary boundary();

  String name();

  /** Whether it has no enforcer. */
  boolean plain();

  /**
   * Checks a label on its way to the peer, which checks it again. Read the zone's label first, and
   * send that, since it may rise. It is refused for a plain peer, whose bytes go through its {@link
   * #exit}.
   */
  Decision<Void> send(Zone zone, Label label);

  /**
   * Whether the policy held now forbids the peer a label, so that long work for it can stop early.
   * It audits nothing, and is false while there is no lease.
   */
  boolean forbids(Label label);

  /** The peer as a place that checks nothing. */
  Exit exit();

  /**
   * Checks what the peer sent against this service, and raises the zone if it may come in.
   *
   * @param reference the method or route, for the audit
   * @param sealed {@linkplain dev.pmesh.enforcer.Seal#open opens} the label that came with it, or
   *     gives null if none did; not asked if the peer is plain
   */
  Decision<Void> receive(Zone zone, String reference, Supplier<@Nullable Label> sealed);

  /**
   * Blocks something from the peer whose label cannot be known. A service that only observes takes
   * it for anything, once that is in the audit.
   *
   * @param rule says what is lacking, and must hold no member's data
   */
  Decision<Void> receiveUnlabelled(Zone zone, String rule, String reference);

  /** Blocks something from the peer by a rule of the adapter's, also at an observer. */
  Denial reject(String rule, String reference);

  /**
   * This caller for one request. If the policy's {@code subjects} give a plain caller a header,
   * what it sends is the data of the member who is named there.
   *
   * @param headers gives the values of a header, with one character for each byte
   */
  Link sending(Function<String, List<String>> headers);

  /**
   * Refuses a plain peer, from the first reply that an enforcer has marked. It is a proxy, behind
   * which a service takes this one for someone else, so neither would get the other's label.
   */
  Decision<Void> refuseIfProxy(boolean replyIsMarked);

  /** Notes more of what a hand-over under way holds, such as the members of its rows. */
  void remember(Label label);

  /** Says that the zone's reply will go to this peer, so that its work can tell what would fit. */
  void awaitsReplyOf(Zone zone);

  /**
   * The zone whose label goes on something that this thread adds to an exchange. That is the
   * thread's own if it derives from the exchange's, so a reply can be declassified. A foreign zone
   * joins the exchange's, and never stands in for it.
   *
   * @return null if the thread is in no zone, when nobody knows what it holds and it must be
   *     refused
   */
  static @Nullable Zone sendingZone(Zone exchange) {
    Zone current = exchange.boundary().zoneOrNull();
    if (current == null || current.within(exchange)) {
      return current;
    }
    exchange.join(current.label(), "another request");
    return exchange;
  }

  /** For a call between two enforcers that one of them took for a plain peer's. */
  static RefusedException proxyRefusal(Boundary boundary) {
    return boundary.refusal(
        RefusedException.Reason.UNTRACEABLE,
        "a guarded client has called a service without its certificate, as through a proxy that ends TLS. Declare that service with service(...) or pmesh.services, at an address that passes TLS on");
  }

  /** What a peer is told of an outcome: a block's audit id, or the name of a refusal's reason. */
  static String token(FlowException outcome) {
    return outcome instanceof BlockedException blocked
        ? blocked.auditId().toString()
        : ((RefusedException) outcome).reason().name();
  }

  /**
   * The outcome that a peer reported, if any. Its text is rebuilt here, so it can carry no data.
   *
   * @param auditId the {@link #token} of a block
   * @param reason that of a refusal
   */
  static @Nullable FlowException outcome(@Nullable String auditId, @Nullable String reason) {
    try {
      if (auditId != null) {
        return new BlockedException(AuditId.parse(auditId));
      }
      return reason == null ? null : new RefusedException(RefusedException.Reason.valueOf(reason));
    } catch (IllegalArgumentException unknown) {
      return new RefusedException(RefusedException.Reason.PEER);
    }
  }
}
