package dev.pmesh.simulation.fence;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.HeldReserve;
import dev.pmesh.protocol.internal.lease.Holder;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.Revocation;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.simulation.world.Mark;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Hosts the real {@link Holder}, under a model of the gate and its transfers in flight. */
final class EnforcerProcess extends HolderProcess implements Holder.User {
  private static final class Flight {
    final int flow;
    long version;
    long deadline;
    long bootDeadline;

    Flight(int flow) {
      this.flow = flow;
    }
  }

  private final long incarnation = world.random().nextLong();
  private final Holder holder =
      new Holder(incarnation, clock::read, Holder.Quorum.ANY_WARDEN, this);
  private final List<Flight> flights = new ArrayList<>();
  private final Set<Revocation> obeyed = new HashSet<>();
  private final @Nullable PeerLinks links;
  private Policy policy = Policy.EMPTY;
  private long deadline;
  private long deliveredUnder;
  private long copy;
  private @Nullable Long copiedAt;
  private @Nullable Runnable exit;

  EnforcerProcess(Mesh mesh, String address) {
    super(mesh, address);
    links = mesh.hasPanels() ? new PeerLinks(this, holder) : null;
  }

  @Override
  protected void start() {
    for (int i = 0; i < 2; i++) {
      new Line(network, this, holder, () -> world.pick(mesh.wardens).node().end())
          .start(mesh.term / 4);
    }
    every(mesh.term / 3, () -> begin(world.random().nextInt(Policies.FLOWS)));
    if (mesh.reserving.isOn()) {
      mesh.reserving.born(this);
      every(HeldReserve.SLICE_NANOS / 6, this::tick);
      every(3 * mesh.term, this::copy);
    }
  }

  private void tick() {
    holder.tick();
    if (exit != null && links != null) {
      report();
    }
  }

  boolean isFetching() {
    return mesh.fetching.contains(address());
  }

  boolean hasLease() {
    return deadline - clock.read() > 0;
  }

  long incarnation() {
    return incarnation;
  }

  PeerLinks links() {
    return links;
  }

  /** Whether it is still in its reserve's time, and lacks an edition. */
  boolean isPassed(long edition) {
    return alive()
        && policy.edition() < edition
        && copiedAt != null
        && holder.reserve().covers(Reserving.KEY, copiedAt);
  }

  void died() {
    if (links != null) {
      links.hangUp(incarnation);
    }
  }

  Filing will() {
    return Filing.newBuilder().setLineage(holder.lineage()).addDeparted(incarnation).build();
  }

  /** While a host is suspended, only its boot clock tells the time. */
  void deliverFlights() {
    for (Flight flight : flights) {
      if (!suspended()) {
        deliver(flight);
      } else if (bootNanos() < flight.bootDeadline) {
        mesh.checker.delivered(this, flight.flow, flight.version);
      }
    }
  }

  /** Reads a value of the registry, which stands for the last announcement. */
  private void copy() {
    holder.reserve().follow(Reserving.KEY);
    copiedAt = clock.read();
    copy = Long.MAX_VALUE;
    // A pause may have put the reading of the clock into the future.
    after(0, () -> copy = mesh.reserving.announced);
  }

  void useCopy() {
    if (alive()
        && !suspended()
        && copiedAt != null
        && holder.reserve().covers(Reserving.KEY, copiedAt)) {
      mark(Mark.COPY_ON_RESERVE);
      if (copy < mesh.reserving.heard) {
        world.fail("stale copy: " + address() + " uses one from before an announcement");
      }
    }
  }

  /** The newest version under which a transfer has got through. */
  long deliveredUnder() {
    return deliveredUnder;
  }

  /** The worst schedule: all that the process could deliver right now, it does. */
  void deliverAll() {
    if (alive() && !suspended()) {
      deliverFlights();
      for (int flow = 0; flow < Policies.FLOWS; flow++) {
        Flight flight = new Flight(flow);
        if (check(flight)) {
          deliver(flight);
        }
      }
    }
  }

  @Override
  public void hold(Policy held, long deadlineNanos) {
    policy = held;
    deadline = deadlineNanos;
    if (links != null && policy.edition() < mesh.checker.acknowledged()) {
      after(0, this::deliverAll);
    }
  }

  @Override
  public void drain(long version) {
    if (!isDrained()) {
      mark(Mark.DRAIN_WAITED);
    }
    after(0, this::report);
  }

  @Override
  public void directory(Directory directory) {
    obeyed.addAll(directory.getRevoked().getCertificatesList());
  }

  boolean obeys(Revocations all) {
    return obeyed.containsAll(all.getCertificatesList());
  }

  @Override
  void leave(Runnable exit) {
    this.exit = exit;
    report();
  }

  private void begin(int flow) {
    Flight flight = new Flight(flow);
    if (check(flight)) {
      flights.add(flight);
      proceed(flight);
    }
  }

  private boolean check(Flight flight) {
    if (exit != null || policy.edition() == 0) {
      return false;
    }
    long left = deadline - clock.read();
    if (left <= 0) {
      mark(Mark.LEASE_EXPIRY);
      return false;
    }
    if (!Policies.allows(policy, flight.flow)) {
      return false;
    }
    flight.version = policy.edition();
    flight.deadline = deadline;
    flight.bootDeadline = bootNanos() + left;
    return true;
  }

  /** A long transfer delivers piece by piece, and checks again to extend its deadline. */
  private void proceed(Flight flight) {
    after(
        world.anyScale(mesh.term / 50, mesh.term),
        () -> {
          if (deliver(flight) && world.chance(0.4) && check(flight)) {
            proceed(flight);
          } else {
            flights.remove(flight);
            report();
          }
        });
  }

  /** Past its deadline a transfer has no effect: it gives up, or the kernel ends the process. */
  private boolean deliver(Flight flight) {
    if (clock.read() - flight.deadline >= 0) {
      mark(Mark.TRANSFER_DEADLINE);
      return false;
    }
    mesh.checker.delivered(this, flight.flow, flight.version);
    if (alive()) {
      mesh.undertakings.delivered(this, obeyed);
    }
    if (holder.reserve().isDrawnOn()) {
      mark(links == null ? Mark.DELIVERY_ON_RESERVE : Mark.DELIVERY_ON_SLICE);
    }
    deliveredUnder = Math.max(deliveredUnder, flight.version);
    return true;
  }

  private boolean isDrained() {
    return flights.stream().allMatch(flight -> Policies.allows(policy, flight.flow));
  }

  private void report() {
    if (isDrained()) {
      holder.drained(policy.edition());
    }
    if (exit != null && flights.isEmpty() && holder.release()) {
      mark(Mark.ENFORCER_LEFT);
      exit.run();
    }
  }
}
