package dev.pmesh.simulation.audit;

import static dev.pmesh.simulation.world.World.MILLI;
import static dev.pmesh.simulation.world.World.SECOND;

import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.enforcer.internal.audit.AuditEnvironment;
import dev.pmesh.enforcer.internal.audit.AuditWriter;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Network;
import dev.pmesh.simulation.world.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Hosts the real {@link AuditWriter}, and gives it blocks to record. */
final class WriterProcess extends Node {
  private final List<Cell> cells;
  private final Map<Member, Site> sites;
  private final AuditChecker checker;
  private long lastConfirmedAt = -1;

  WriterProcess(
      Network network,
      String address,
      List<Cell> cells,
      Map<Member, Site> sites,
      AuditChecker checker) {
    super(network, address);
    this.cells = cells;
    this.sites = sites;
    this.checker = checker;
  }

  @Override
  protected void start() {
    AuditWriter writer = new AuditWriter(address(), world.random(), new Host());
    every(
        2 * SECOND,
        () -> {
          for (long burst = world.anyScale(1, 4); burst > 0; burst--) {
            after(world.anyScale(MILLI, SECOND), () -> block(writer));
          }
        });
  }

  long lastConfirmedAt() {
    return lastConfirmedAt;
  }

  private void block(AuditWriter writer) {
    String reference = Long.toHexString(world.random().nextLong());
    AuditEvent event =
        new AuditEvent(
            AuditEvent.Kind.BLOCK,
            Label.PUBLIC,
            address(),
            "ads",
            "rule",
            1,
            reference,
            List.of(),
            1);
    var unused =
        writer
            .append(event)
            .whenComplete(
                (id, failure) -> {
                  if (failure == null) {
                    lastConfirmedAt = world.now();
                    checker.confirmed(this, id, reference);
                  } else {
                    mark(Mark.RECORD_REFUSED);
                  }
                });
  }

  private final class Host implements AuditEnvironment {
    private final HolderClock clock =
        new HolderClock(
            WriterProcess.this::nanos, WriterProcess.this::bootNanos, WriterProcess.this::millis);

    @Override
    public long nanos() {
      return clock.read();
    }

    @Override
    public long millis() {
      return WriterProcess.this.millis();
    }

    @Override
    public List<Cell> cells() {
      return cells;
    }

    @Override
    public Runnable schedule(Runnable task, long delayNanos) {
      List<Runnable> pending = new ArrayList<>(List.of(task));
      after(delayNanos, () -> List.copyOf(pending).forEach(Runnable::run));
      return pending::clear;
    }

    @Override
    public CompletableFuture<?> send(Member member, AppendRequest request) {
      StoreProcess warden = sites.get(member).post.node();
      if (!cells.get(0).wardens().contains(member)) {
        mark(Mark.RECORD_IN_OTHER_CELL);
      }
      List<CheckedBatch> batch = List.of(new CheckedBatch(request.getBatch()));
      return Calls.<Boolean>future(
          answer ->
              network.call(
                  WriterProcess.this, warden, reply -> warden.append(batch, reply), answer));
    }
  }
}
