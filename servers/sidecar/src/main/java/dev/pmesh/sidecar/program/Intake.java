package dev.pmesh.sidecar.program;

import static dev.pmesh.protocol.internal.link.Combinations.kindOf;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.protocol.internal.link.Combinations;
import dev.pmesh.protocol.internal.link.PeerMarks;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the program has got, as a whole and for each request. A delivery is judged together with
 * that, and no label ends before the data can: not with a request, and not with the sidecar.
 */
final class Intake implements AutoCloseable {
  private static final int RENEWAL_SECONDS = 30;
  private static final Label OF_MEMBERS = Label.PUBLIC.about(Subjects.UNKNOWN);

  private final Gate gate;
  private final Target program;
  private final @Nullable Past past;
  private final Held all = new Held();
  private final Held withNoToken = new Held();
  private final ScheduledExecutorService renewals =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("pmesh-sidecar-past").setDaemon(true).build());
  private volatile boolean knowsThePast;

  final View whole = new View(null);

  private static final class Held {
    /** Keeps two parts of a combination from passing side by side. Its holder may wait long. */
    private final Object admitting = new Object();

    private volatile Label label = Label.PUBLIC;

    /** All that was cleared for delivery, as nobody's. */
    private volatile Label admitted = Label.PUBLIC;

    /** The policy's version under which the roots were told that it has members' data. */
    private volatile long membersToldUnder;

    void add(Label more) {
      if (!label.covers(more)) {
        synchronized (this) {
          label = label.join(more);
        }
      }
    }

    Label toKeep() {
      return admitted.join(label.anonymous());
    }

    synchronized void admit(Label kind) {
      admitted = admitted.join(kind);
    }
  }

  /** One request's part of the program's work. Once that has ended, it stands for the whole. */
  final class View implements Link.Memory {
    private volatile @Nullable Held request;

    private View(@Nullable Held request) {
      this.request = request;
    }

    void end() {
      request = null;
    }

    private Held own() {
      Held open = request;
      return open == null || gate.hasOneLabel() ? withNoToken : open;
    }

    @Override
    public @Nullable Denial admit(Zone zone, Label label) {
      Held own = own();
      try {
        if (past != null && !past.isCurrent()) {
          past.raise(all.toKeep(), withNoToken.toKeep());
        }
        if (!own.admitted.covers(kindOf(label))) {
          synchronized (own.admitting) {
            Denial denial = admitNew(own, zone, label);
            if (denial != null) {
              return denial;
            }
          }
        }
        tellOfMembers(own, label);
        return null;
      } catch (RefusedException e) {
        return gate.refuse(e.reason());
      }
    }

    @Override
    public void add(Label label) {
      tellOfMembers(own(), label);
      all.add(label);
      own().add(label);
    }

    @Override
    public Label label() {
      recall();
      Held open = request;
      return open == null || gate.hasOneLabel() ? all.label : open.label.join(withNoToken.label);
    }
  }

  /** Takes null for a program that begins and ends with this sidecar. */
  Intake(Gate gate, @Nullable Past past) {
    this.gate = gate;
    this.program = gate.self().asPeer();
    this.past = past;
    recallMembers();
    var unused = renewals.scheduleWithFixedDelay(this::renew, 0, RENEWAL_SECONDS, TimeUnit.SECONDS);
  }

  View newRequest() {
    return new View(new Held());
  }

  /** Neither a run's categories nor a peer's mark say that data with no category is members'. */
  private void tellOfMembers(Held own, Label label) {
    if (label.subjects().equals(Subjects.NOBODY)) {
      return;
    }
    Policy policy = gate.lastPolicy();
    Held kept = own == withNoToken ? withNoToken : all;
    if (kept.membersToldUnder == policy.version() || !policy.consent().isUsed()) {
      return;
    }
    if (past != null) {
      past.raise(OF_MEMBERS, kept == withNoToken ? OF_MEMBERS : Label.PUBLIC);
    }
    if (!isStateless()) {
      gate.registry().raise(membersKey(policy), OF_MEMBERS);
    }
    kept.membersToldUnder = policy.version();
  }

  /** A service that is not stateless has what any of its instances has had. */
  private void recallMembers() {
    Policy policy = gate.lastPolicy();
    String key = membersKey(policy);
    if (!isStateless()
        && policy.consent().isUsed()
        && gate.registry().labels(key).containsKey(key)) {
      all.add(OF_MEMBERS);
      withNoToken.add(OF_MEMBERS);
    }
  }

  private String membersKey(Policy policy) {
    return "sidecars/members/" + PeerMarks.SENT.key(policy, gate.self().name());
  }

  private void recall() {
    if (past != null && !knowsThePast && isStateless()) {
      Past.Entry earlier = past.read();
      all.add(earlier.all());
      all.admit(kindOf(earlier.all()));
      withNoToken.add(earlier.withNoToken());
      withNoToken.admit(kindOf(earlier.withNoToken()));
      knowsThePast = true;
    }
  }

  private @Nullable Denial admitNew(Held own, Zone zone, Label label) {
    Label judged = gate.letsThrough(gate.policy(), label, program) ? clash(own, label) : label;
    Denial denial = judged == null ? null : gate.trySend(zone, judged, program);
    // Another instance may just have been cleared for the other part.
    denial = denial != null ? denial : gate.tryEntrust(label, program);
    if (denial != null) {
      return denial;
    }
    Label kind = kindOf(label);
    if (past != null && (own == withNoToken || !all.admitted.covers(kind))) {
      past.raise(kind, own == withNoToken ? kind : Label.PUBLIC);
    }
    all.admit(kind);
    own.admit(kind);
    return null;
  }

  /** The peers' marks have the label of any other service. */
  private boolean isStateless() {
    return gate.self().under(gate.lastPolicy()).stateless();
  }

  /** The forbidden combination that a delivery with no token would complete, if any. */
  @Nullable Label clash(Label label) {
    return clash(withNoToken, label);
  }

  private @Nullable Label clash(Held own, Label label) {
    Label kind = kindOf(label);
    if (own.admitted.covers(kind)) {
      return null;
    }
    recall();
    Destination service = gate.self().under(gate.policy());
    Label held =
        own.admitted.join(withNoToken.admitted).join(gate.heldBy(program)).join(gate.floor());
    return Combinations.completed(service, held, label);
  }

  /** Keeps the program's entry from being pushed out, and writes it again after a restore. */
  private void renew() {
    try {
      recall();
      recallMembers();
      if (past != null) {
        past.raise(all.toKeep(), withNoToken.toKeep());
      }
    } catch (RefusedException leftToTheNextTime) {
      // The roots are away.
    }
  }

  @Override
  public void close() {
    renewals.shutdownNow();
  }
}
