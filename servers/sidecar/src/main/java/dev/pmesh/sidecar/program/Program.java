package dev.pmesh.sidecar.program;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Longs;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.PeerMarks;
import java.io.Closeable;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The sidecar's rule. The program is a peer with no enforcer under its service's name: it gets only
 * what that service's purposes allow, and the roots keep the label of all that it has got.
 *
 * <p>A stateless service's label is what this run has got, or with a request's token, what that
 * request has got and all that came with no token.
 */
public final class Program implements Closeable {
  /** The header in which a stateless program passes a request's token on. */
  public static final String TOKEN = "pmesh-token";

  private final Gate gate;
  private final Intake intake;
  private final Link whole;
  private final Map<String, Link> requests = new ConcurrentHashMap<>();

  /** One request to the program. Its token stands for it until it is closed. */
  public final class Request implements AutoCloseable {
    private final @Nullable String token;
    private final Link peer;
    private final Intake.View view;

    private Request(@Nullable String token, Intake.View view) {
      this.token = token;
      this.view = view;
      this.peer = gate.boundary().programLink(view);
    }

    /** Null unless the service is stateless. */
    public @Nullable String token() {
      return token;
    }

    public Link peer() {
      return peer;
    }

    /** The label of all that the program may use for it. Its answer will have at least that. */
    public Label got() {
      return view.label();
    }

    @Override
    public void close() {
      if (token != null) {
        requests.remove(token);
        view.end();
      }
    }
  }

  /**
   * The program of the enforcer's service.
   *
   * @throws IllegalArgumentException if the policy gives that service no purposes
   */
  public Program(Enforcer enforcer, Owner owner) {
    this.gate = enforcer.gate();
    Policy policy = gate.policy();
    Destination service = gate.self().under(policy);
    Preconditions.checkArgument(
        service.kind() == Kind.SERVICE && !service.carrier(),
        "a sidecar cannot see its program's files and logs, so the policy must give %s as {kind: service, purposes: [...]}, and not as a carrier",
        service.name());
    if (!service.stateless()) {
      gate.raiseFloor(policy.lackedBy(service.name(), firstVersion(policy, service.name())));
      if (policy.consent().screen(List.of(service)).isNeeded()) {
        LoggerFactory.getLogger(Program.class)
            .warn(
                "{} needs consent and is not stateless, so it can send nothing once it has had a member's data",
                service.name());
      }
    }
    this.intake = new Intake(gate, pastOf(owner, policy));
    this.whole = gate.boundary().programLink(intake.whole);
  }

  private @Nullable Past pastOf(Owner owner, Policy policy) {
    String run = owner.run();
    if (run == null) {
      return null;
    }
    Past past = new Past(gate, run);
    if (owner.hasYetToStart()) {
      past.clear();
    } else {
      past.inherit(owner.formerRuns());
      past.assumeLost();
    }
    gate.raiseFloor(policy.lackedBy(gate.self().name(), past.read().firstVersion()));
    return past;
  }

  /** A restart does not end the copies that a source's new category has missed. Emptying does. */
  private long firstVersion(Policy policy, String service) {
    String key = "sidecars/" + PeerMarks.SENT.key(policy, service);
    Registry registry = gate.registry();
    registry.compareAndSet(key, null, Longs.toByteArray(policy.version()));
    return Longs.fromByteArray(registry.get(key).orElseThrow());
  }

  /** Blocks a call to a name that the sidecar was not given, and waits for the audit. */
  public FlowException unknownDestination(String name, Zone zone) {
    return gate.boundary().rejectUnknown(zone, name).await();
  }

  public Boundary boundary() {
    return gate.boundary();
  }

  /** The program as a whole. */
  public Link peer() {
    return whole;
  }

  /** The request that a token stands for, or else the program as a whole. */
  public Link peer(@Nullable String token) {
    Link request = token == null ? null : requests.get(token);
    return request == null ? peer() : request;
  }

  public Request newRequest() {
    if (!gate.self().under(gate.lastPolicy()).stateless()) {
      return new Request(null, intake.whole);
    }
    String token = UUID.randomUUID().toString();
    Request request = new Request(token, intake.newRequest());
    requests.put(token, request.peer);
    return request;
  }

  /** The forbidden combination that a delivery with no token would complete, if any. */
  public @Nullable Label clash(Label label) {
    return intake.clash(label);
  }

  @Override
  public void close() {
    intake.close();
  }

  /**
   * A zone with the label of what has come from the program by now.
   *
   * @throws FlowException if the service may no longer hold that
   */
  public static Zone received(Link from, String reference) {
    Zone zone = from.boundary().open(Label.PUBLIC, from.name());
    from.receive(zone, reference, () -> null).orThrow();
    return zone;
  }
}
