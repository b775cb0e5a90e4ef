package dev.pmesh.pipeline;

import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.ReadLease;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.ServerClock;
import dev.pmesh.protocol.HolderClock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a guard's statements to a shard. With keepers, none goes without the primary's {@link
 * ReadLease}, and a read that is late goes to a standby too. All runs on the loop.
 */
final class Copies {
  /** Under steady use the lease is renewed before it runs out, so that nothing waits for it. */
  private static final Duration AHEAD = Duration.ofMillis(100);

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Held(Request request, Schema schema, ReadLease lease, long since) {}

  private final Primary primary;
  private final ServerClock clock;
  private final Hedging hedging;
  private List<Held> held = new ArrayList<>();
  private boolean renewing;
  private boolean sampling;

  Copies(Primary primary, ServerClock clock) {
    this.clock = clock;
    this.primary = primary;
    this.hedging = new Hedging(primary);
  }

  void lookUp(Request request, Schema schema, ReadLease lease, Hedging.Repeat repeat) {
    send(hedging.cover(request, schema, repeat), schema, lease);
  }

  void send(Request request, Schema schema, @Nullable ReadLease lease) {
    if (request.writes() && !sampling && clock.isDue()) {
      sampleClock(schema);
    }
    if (lease == null) {
      primary.send(request);
      return;
    }
    if (lease.endsWithin(Duration.ZERO)) {
      held.add(new Held(request, schema, lease, HolderClock.nanos()));
    } else {
      primary.send(request);
    }
    if (!renewing && lease.endsWithin(AHEAD)) {
      renew(lease, schema);
    }
  }

  /** On any thread. It completes once the primary has answered under its lease. */
  Future<?> ping(Database.Current current) {
    CompletableFuture<Object> answer = new CompletableFuture<>();
    Request ping =
        Request.own("SELECT 1", PATIENCE, answer::complete, answer::completeExceptionally);
    Loop.run(() -> send(ping, current.schema(), current.lease()));
    return answer;
  }

  /** Otherwise each writer would keep one of the pool's connections open just for this. */
  private void sampleClock(Schema schema) {
    sampling = true;
    primary.sendAhead(
        Request.own(
            ServerClock.NOW + " WHERE pmesh.at(?) IS NULL",
            PATIENCE,
            rows -> {
              sampling = false;
              rows.forEach(
                  row -> clock.note(new ServerClock.Time(row.getDouble(0), row.getDouble(1))));
            },
            failure -> sampling = false,
            schema.stamp()));
  }

  private void renew(ReadLease lease, Schema schema) {
    renewing = true;
    ReadLease.Question question = lease.asking();
    Request renewal =
        Request.own(
            ReadLease.REMAINING,
            PATIENCE,
            rows -> {
              for (var row : rows) {
                question.answer(row.getLong(0), row.getLong(1));
                hedging.noteHorizon(schema, row.getLong(2));
              }
              release(this::sendUnlessLate);
              if (!held.isEmpty() && !renewing) {
                renew(held.get(0).lease, held.get(0).schema);
              }
            },
            failure -> {
              primary.heed(failure);
              SQLException unsent = new Request.Unleased(failure);
              release(one -> one.request.onFailure().accept(unsent));
            },
            schema.stamp());
    primary.sendAhead(renewal);
  }

  private void release(Consumer<Held> each) {
    List<Held> all = held;
    held = new ArrayList<>();
    renewing = false;
    all.forEach(each);
  }

  private void sendUnlessLate(Held one) {
    if (one.request.isLate(System.nanoTime())) {
      one.request.giveUp(Failures.late());
    } else if (one.lease.lastedBeyond(one.since)) {
      // As if it had been sent in time, and delayed. Else a slow primary would get nothing.
      primary.send(one.request);
    } else {
      held.add(one);
    }
  }
}
