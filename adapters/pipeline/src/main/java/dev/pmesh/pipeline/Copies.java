package dev.pmesh.pipeline;

import dev.pmesh.jdbc.internal.store.ReadLease;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.ServerClock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a guard's statements to a shard. With keepers, none goes without the primary's {@link
 * ReadLease}, and reads go to the copy that answers fastest. All runs on the loop.
 */
final class Copies {
  /** Under steady use the lease is renewed before it runs out, so that nothing waits for it. */
  private static final Duration AHEAD = Duration.ofMillis(100);

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Held(Request request, Schema schema, ReadLease lease) {}

  private final Primary primary;
  private final ServerClock clock;
  private final Steering steering = new Steering(System.nanoTime());
  private List<Held> held = new ArrayList<>();
  private boolean renewing;
  private boolean sampling;
  private @Nullable Standbys standbys;

  Copies(Primary primary, ServerClock clock) {
    this.clock = clock;
    this.primary = primary;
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
      held.add(new Held(request, schema, lease));
    } else if (request.writes()) {
      primary.send(request);
    } else {
      read(request, schema);
    }
    if (!renewing && lease.endsWithin(AHEAD)) {
      renew(lease, schema);
    }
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

  private void read(Request request, Schema schema) {
    Primary.Route route = primary.route();
    if (route != null && route.others().size() == 2 && steering.prefersStandby(System.nanoTime())) {
      if (standbys == null || !standbys.areFor(schema)) {
        close();
        standbys = new Standbys(primary, schema, steering);
        standbys.open(route);
      }
      if (standbys.areReady()) {
        standbys.send(request, () -> primary.send(timed(request)));
        return;
      }
    }
    primary.send(timed(request));
  }

  private Request timed(Request read) {
    long asked = System.nanoTime();
    return read.answeredBy(
        rows -> {
          long now = System.nanoTime();
          steering.primaryTook(now - asked, now);
          read.onAnswer().accept(rows);
        });
  }

  /** While reads go elsewhere, this is also what shows that the primary is fast again. */
  private void renew(ReadLease lease, Schema schema) {
    renewing = true;
    ReadLease.Question question = lease.asking();
    Request renewal =
        Request.own(
            ReadLease.REMAINING,
            PATIENCE,
            rows -> {
              rows.forEach(row -> question.answer(row.getLong(0), row.getLong(1)));
              release(this::sendUnlessLate);
            },
            failure -> {
              primary.heed(failure);
              SQLException unsent = new SQLException("the primary gave no lease", Request.UNSENT);
              release(one -> one.request.onFailure().accept(unsent));
            },
            schema.stamp());
    primary.sendAhead(timed(renewal));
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
    } else {
      send(one.request, one.schema, one.lease);
    }
  }

  void close() {
    if (standbys != null) {
      standbys.close();
    }
  }
}
