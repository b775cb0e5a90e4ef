package dev.pmesh.control.root;

import com.google.common.util.concurrent.Monitor;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.control.raft.Replica;
import dev.pmesh.control.rpc.LeaseEndpoint;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.Root;
import dev.pmesh.protocol.internal.link.LeaseThread;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Roster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the lease side of a root on its own thread, and keeps it up to date with the ledger. */
final class Granting implements EditionPace.Holders {
  private static final Logger LOG = LoggerFactory.getLogger(Granting.class);

  private final LeaseThread thread = new LeaseThread();
  private final Monitor clearing = new Monitor();
  private final Root root = new Root(System::nanoTime, this::setClear);
  private final LeaseEndpoint endpoint = new LeaseEndpoint(root, thread);
  private final AtomicBoolean stale = new AtomicBoolean();
  private volatile long clear;
  private volatile Roster roster = Roster.getDefaultInstance();
  private @Nullable Replica replica;
  private Ledger.@Nullable View published;
  private long incarnation;
  private boolean serving;

  LeaseEndpoint endpoint() {
    return endpoint;
  }

  @Override
  public long clear() {
    return clear;
  }

  Position stray() {
    return root.stray();
  }

  long witnessedRevision() {
    return root.witnessedRevision();
  }

  /** The roster that grants name from now on. */
  Roster roster() {
    return roster;
  }

  @Override
  public void awaitClear(long version, Duration patience) {
    if (clearing.enterWhenUninterruptibly(clearing.newGuard(() -> clear >= version), patience)) {
      clearing.leave();
    }
  }

  void start(long incarnation, Replica replica) {
    thread.await(
        () -> {
          this.incarnation = incarnation;
          this.replica = replica;
          publish();
        });
  }

  /** No grant is given after this returns. */
  void stop() {
    thread.await(
        () -> {
          replica = null;
          serving = false;
          root.stop();
        });
  }

  void ledgerChanged() {
    if (!stale.getAndSet(true)) {
      thread.execute(
          () -> {
            stale.set(false);
            publish();
          });
    }
  }

  private void publish() {
    if (replica == null) {
      return;
    }
    Ledger ledger = replica.ledger().orElseThrow();
    Ledger.View view;
    Policy inForce;
    // Of one moment: an edition must not go out with an older directory than its own.
    synchronized (ledger) {
      view = ledger.view();
      inForce = ledger.inForce();
    }
    root.reservesClear(ledger.reservesClear());
    if (serving && view.equals(published) && inForce.edition() <= root.version()) {
      return;
    }
    if (view.suspended() && (published == null || !published.suspended())) {
      LOG.error(
          "No leases are given, since {} (the roots have version {}, and holders have had {})",
          Seeds.suspended().getStatus().getDescription(),
          inForce.edition(),
          root.stray().getEdition());
    }
    List<String> awaited = view.directory().getAwaitedWardensList();
    if (!view.suspended() && !awaited.isEmpty() && !view.equals(published)) {
      LOG.warn(
          "No leases are given until most wardens of each cell have called. Awaited: {}", awaited);
    }
    published = view;
    Revoked.obey(view.directory().getRevoked());
    root.sealWith(ledger.sealKey());
    if (!view.grants()) {
      serving = false;
      root.suspend(view.lineage(), view.directory());
    } else {
      root.applied(view.lineage(), inForce, view.directory());
      if (!serving) {
        serving = true;
        // Also before the first policy: empty roots may stand where others granted until just now.
        root.serve(incarnation, TimeUnit.MILLISECONDS.toNanos(view.longestTermMillis()));
      }
    }
    roster = view.directory().getRoster();
  }

  private void setClear(long version) {
    clearing.enter();
    try {
      clear = version;
    } finally {
      clearing.leave();
    }
  }
}
